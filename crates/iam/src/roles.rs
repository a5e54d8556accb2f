//! The operations on roles.

use std::collections::BTreeSet;

use model::{Account, ApiError, IamRole, Schedule};
use serde_json::{Value, json};

use crate::api::Operation::{Change, Read};
use crate::api::{
    self, Form, Operation, Result, already_exists, delete_conflict, encoded, no_such, within_limit,
};
use crate::{document, managed, own_name, policies};

const MAX_ROLES: usize = 1000;
/// These also bound the work of deciding one call.
const MAX_ATTACHED: usize = 20;
const MAX_INLINE_CHARS: usize = 10_240;

pub fn operation(name: &str) -> Option<Operation> {
    Some(match name {
        "CreateRole" => Change(create),
        "DeleteRole" => Change(delete),
        "GetRole" => Read(|account, form| Ok(json!({ "Role": describe(account, named(account, form)?) }))),
        "ListRoles" => Read(|account, form| {
            let roles = all(account).filter(|(_, role)| form.is_under_path(&role.entity));
            form.page_of("Roles", roles, |_, role| describe(account, role))
        }),
        "UpdateRole" | "UpdateRoleDescription" => Change(|account, form| {
            edit(account, form, |role| configure(role, form))?;
            Ok(json!({ "Role": describe(account, named(account, form)?) }))
        }),
        "UpdateAssumeRolePolicy" => Change(|account, form| {
            edit(account, form, |role| set_trust(role, form.require("PolicyDocument")?))
        }),
        "TagRole" => Change(|account, form| edit(account, form, |role| form.tag(&mut role.entity))),
        "UntagRole" => Change(|account, form| edit(account, form, |role| form.untag(&mut role.entity))),
        "ListRoleTags" => Read(|account, form| form.page("Tags", api::tags(&named(account, form)?.entity))),
        "PutRolePolicy" => Change(|account, form| edit(account, form, |role| put_inline(role, form))),
        "GetRolePolicy" => Read(|account, form| {
            let (role, name) = (named(account, form)?, form.require("PolicyName")?);
            let document = encoded(&role.inline.get(name).ok_or_else(|| no_inline(name))?.text);
            Ok(json!({ "RoleName": role.entity.name, "PolicyName": name, "PolicyDocument": document }))
        }),
        "DeleteRolePolicy" => Change(|account, form| {
            let name = form.require("PolicyName")?;
            edit(account, form, |role| role.inline.remove(name).map(drop).ok_or_else(|| no_inline(name)))
        }),
        "ListRolePolicies" => Read(|account, form| {
            form.page("PolicyNames", named(account, form)?.inline.keys().map(|name| (name, json!(name))))
        }),
        "AttachRolePolicy" => Change(|account, form| {
            let arn = attachable(account, form.require("PolicyArn")?)?;
            edit(account, form, |role| {
                role.attached.insert(arn);
                within_limit(role.attached.len(), MAX_ATTACHED, "policies attached to a role")
            })
        }),
        "DetachRolePolicy" => Change(|account, form| {
            let arn = form.require("PolicyArn")?;
            let missing = || no_such(format!("An attachment of {arn}"));
            edit(account, form, |role| role.attached.take(arn).map(drop).ok_or_else(missing))
        }),
        "ListAttachedRolePolicies" => Read(|account, form| {
            let describe = |arn: &String| json!({ "PolicyArn": arn, "PolicyName": arn.rsplit('/').next() });
            form.page(
                "AttachedPolicies",
                named(account, form)?.attached.iter().map(|arn| (arn, describe(arn))),
            )
        }),
        "PutRolePermissionsBoundary" => Change(|account, form| {
            let arn = attachable(account, form.require("PermissionsBoundary")?)?;
            set_boundary(account, form, Some(arn))
        }),
        "DeleteRolePermissionsBoundary" => Change(|account, form| set_boundary(account, form, None)),
        "ListInstanceProfilesForRole" => Read(|account, form| {
            named(account, form).map(|_| json!({ "InstanceProfiles": [], "IsTruncated": false }))
        }),
        _ => return None,
    })
}

pub fn all(account: &Account) -> impl Iterator<Item = (&str, &IamRole)> {
    account.resources::<IamRole>().filter(|(_, role)| !role.is_deleted)
}

fn create(account: &mut Account, form: &Form) -> Result {
    let name = form.name("RoleName", 64)?;
    let boundary = form.get("PermissionsBoundary").map(|arn| attachable(account, arn)).transpose()?;
    let entity = form.new_entity(name, "AROA")?;
    let mut role = IamRole { entity, boundary, max_session_s: 3600, ..IamRole::default() };
    configure(&mut role, form)?;
    set_trust(&mut role, form.require("AssumeRolePolicyDocument")?)?;
    if named(account, form).is_ok() {
        return Err(already_exists(format!("Role with name {name}")));
    }
    within_limit(all(account).count() + 1, MAX_ROLES, "roles")?;
    let answer = json!({ "Role": describe(account, &role) });
    account.put_resource(&name.to_ascii_lowercase(), role);
    Ok(answer)
}

fn delete(account: &mut Account, form: &Form) -> Result {
    edit(account, form, |role| {
        if !role.inline.is_empty() || !role.attached.is_empty() {
            return Err(delete_conflict(
                "Cannot delete the role, must detach and delete its policies first.",
            ));
        }
        *role = IamRole { is_deleted: true, ..IamRole::default() };
        Ok(())
    })?;
    let of_schedules = account.resources::<Schedule>().map(|(_, it)| it.role.as_str());
    let named = account.versions().map(|it| it.role.as_str()).chain(of_schedules);
    let in_use: BTreeSet<_> = named.filter_map(|arn| own_name(account, arn)).collect();
    let unused =
        account.resources::<IamRole>().filter(|(key, role)| role.is_deleted && !in_use.contains(*key));
    // A few at a time, since etcd bounds a transaction.
    for key in unused.take(32).map(|(key, _)| key.to_owned()).collect::<Vec<_>>() {
        account.remove_resource::<IamRole>(&key);
    }
    Ok(Value::Null)
}

fn configure(role: &mut IamRole, form: &Form) -> Result<()> {
    if let Some(description) = form.description()? {
        role.entity.description = description;
    }
    if let Some(seconds) = form.get("MaxSessionDuration") {
        let seconds = seconds.parse().ok().filter(|seconds| (3600..=43_200).contains(seconds));
        role.max_session_s =
            seconds.ok_or_else(|| ApiError::malformed("MaxSessionDuration", "be from 3600 to 43200"))?;
    }
    Ok(())
}

fn set_trust(role: &mut IamRole, document: &str) -> Result<()> {
    document::check_trust_policy(document).map(|()| role.trust_policy = document.into())
}

fn set_boundary(account: &mut Account, form: &Form, arn: Option<String>) -> Result {
    edit(account, form, |role| {
        role.boundary = arn;
        Ok(())
    })
}

fn put_inline(role: &mut IamRole, form: &Form) -> Result<()> {
    let document = document::parse(form.require("PolicyDocument")?)?;
    role.inline.insert(form.name("PolicyName", 128)?.into(), document);
    let chars = role.inline.values().flat_map(|it| it.text.chars()).filter(|it| !it.is_whitespace());
    within_limit(chars.count(), MAX_INLINE_CHARS, "characters in a role's inline policies")
}

fn attachable(account: &Account, arn: &str) -> Result<String> {
    if arn.starts_with(managed::ARN_PREFIX) && arn.len() <= 256 {
        managed::check_attachable(arn)?;
    } else {
        policies::with_arn(account, arn)?;
    }
    Ok(arn.into())
}

fn named<'a>(account: &'a Account, form: &Form) -> Result<&'a IamRole> {
    let name = form.name("RoleName", 64)?;
    let role = account.resource::<IamRole>(&name.to_ascii_lowercase()).filter(|role| !role.is_deleted);
    role.ok_or_else(|| no_such(format!("The role with name {name}")))
}

fn edit(account: &mut Account, form: &Form, edit: impl FnOnce(&mut IamRole) -> Result<()>) -> Result {
    let mut role = named(account, form)?.clone();
    let key = role.entity.name.to_ascii_lowercase();
    edit(&mut role)?;
    account.put_resource(&key, role);
    Ok(Value::Null)
}

fn describe(account: &Account, role: &IamRole) -> Value {
    let mut described = api::describe(&role.entity, "Role", api::arn(account, "role", &role.entity));
    described["AssumeRolePolicyDocument"] = json!(encoded(&role.trust_policy));
    described["MaxSessionDuration"] = json!(role.max_session_s);
    if let Some(arn) = &role.boundary {
        described["PermissionsBoundary"] =
            json!({ "PermissionsBoundaryType": "Policy", "PermissionsBoundaryArn": arn });
    }
    described
}

fn no_inline(name: &str) -> ApiError {
    no_such(format!("The role policy with name {name}"))
}
