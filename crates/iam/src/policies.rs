//! The operations on managed policies.

use model::{Account, ApiError, IamPolicy, IamRole};
use serde_json::{Value, json};

use crate::api::Operation::{Change, Read};
use crate::api::{
    self, Form, Operation, Result, already_exists, date, delete_conflict, encoded, no_such, within_limit,
};
use crate::{document, managed, policy_with_arn, roles};

const MAX_POLICIES: usize = 1500;
const MAX_VERSIONS: usize = 5;

pub fn operation(name: &str) -> Option<Operation> {
    Some(match name {
        "CreatePolicy" => Change(create),
        "DeletePolicy" => Change(delete),
        "GetPolicy" => Read(|account, form| {
            Ok(json!({ "Policy": describe(account, named(account, form)?, form.require("PolicyArn")?) }))
        }),
        "ListPolicies" => Read(list),
        "TagPolicy" => Change(|account, form| edit(account, form, |it| form.tag(&mut it.entity))),
        "UntagPolicy" => Change(|account, form| edit(account, form, |it| form.untag(&mut it.entity))),
        "ListPolicyTags" => Read(|account, form| form.page("Tags", api::tags(&named(account, form)?.entity))),
        "CreatePolicyVersion" => Change(|account, form| {
            edit(account, form, |policy| add_version(policy, form))?;
            let policy = named(account, form)?;
            Ok(json!({ "PolicyVersion": describe_version(policy, policy.last_version) }))
        }),
        "GetPolicyVersion" => Read(|account, form| {
            let policy = named(account, form)?;
            let number = named_version(policy, form)?;
            let mut version = describe_version(policy, number);
            version["Document"] = json!(encoded(&policy.versions[&number].0.text));
            Ok(json!({ "PolicyVersion": version }))
        }),
        "ListPolicyVersions" => Read(|account, form| {
            let policy = named(account, form)?;
            let versions = policy.versions.keys().rev().map(|number| describe_version(policy, *number));
            Ok(json!({ "Versions": versions.collect::<Vec<_>>(), "IsTruncated": false }))
        }),
        "SetDefaultPolicyVersion" => Change(|account, form| {
            edit(account, form, |policy| named_version(policy, form).map(|it| policy.default_version = it))
        }),
        "DeletePolicyVersion" => Change(|account, form| {
            edit(account, form, |policy| match named_version(policy, form)? {
                number if number == policy.default_version => {
                    Err(delete_conflict("Cannot delete the default version."))
                }
                number => Ok(_ = policy.versions.remove(&number)),
            })
        }),
        "ListEntitiesForPolicy" => Read(|account, form| {
            let describe = |role: &IamRole| json!({ "RoleName": role.entity.name, "RoleId": role.entity.id });
            let roles = attached_to(account, form.require("PolicyArn")?);
            form.page("PolicyRoles", roles.map(|(key, role)| (key, describe(role))))
        }),
        _ => return None,
    })
}

fn create(account: &mut Account, form: &Form) -> Result {
    let name = form.name("PolicyName", 128)?;
    let mut policy =
        IamPolicy { entity: form.new_entity(name, "ANPA")?, default_version: 1, ..IamPolicy::default() };
    add_version(&mut policy, form)?;
    let key = name.to_ascii_lowercase();
    if account.resource::<IamPolicy>(&key).is_some() {
        return Err(already_exists(format!("A policy called {name}")));
    }
    within_limit(account.resources::<IamPolicy>().count() + 1, MAX_POLICIES, "policies")?;
    let answer =
        json!({ "Policy": describe(account, &policy, &api::arn(account, "policy", &policy.entity)) });
    account.put_resource(&key, policy);
    Ok(answer)
}

fn delete(account: &mut Account, form: &Form) -> Result {
    let (key, arn) = (own(account, form)?.entity.name.to_ascii_lowercase(), form.require("PolicyArn")?);
    let uses_it = |role: &IamRole| role.attached.iter().chain(&role.boundary).any(|it| it == arn);
    if roles::all(account).any(|(_, role)| uses_it(role)) {
        return Err(delete_conflict("Cannot delete a policy attached to entities."));
    }
    account.remove_resource::<IamPolicy>(&key);
    Ok(Value::Null)
}

fn list(account: &Account, form: &Form) -> Result {
    let own = account.resources::<IamPolicy>().map(|(_, it)| (api::arn(account, "policy", &it.entity), it));
    let own = own.filter(|_| form.get("Scope") != Some("AWS"));
    let of_aws = managed::POLICIES.iter().map(|(arn, it)| (arn.clone(), it));
    let mut all: Vec<_> = own.chain(of_aws.filter(|_| form.get("Scope") != Some("Local"))).collect();
    let is_only_attached = form.get("OnlyAttached") == Some("true");
    all.retain(|(arn, it)| {
        form.is_under_path(&it.entity) && (!is_only_attached || attached_to(account, arn).count() > 0)
    });
    all.sort_by(|a, b| a.0.cmp(&b.0));
    form.page_of("Policies", all.into_iter(), |arn, policy| describe(account, policy, arn))
}

fn add_version(policy: &mut IamPolicy, form: &Form) -> Result<()> {
    policy.last_version += 1;
    policy
        .versions
        .insert(policy.last_version, (document::parse(form.require("PolicyDocument")?)?, form.now_unix_ms));
    if form.get("SetAsDefault") == Some("true") {
        policy.default_version = policy.last_version;
    }
    within_limit(policy.versions.len(), MAX_VERSIONS, "versions of a policy")
}

/// The ARN must be spelled as we give it, since roles keep it.
pub fn with_arn<'a>(account: &'a Account, arn: &str) -> Result<&'a IamPolicy> {
    let is_of_aws = arn.starts_with(managed::ARN_PREFIX);
    match policy_with_arn(account, arn) {
        Some(policy) if is_of_aws || api::arn(account, "policy", &policy.entity) == arn => Ok(policy),
        _ if is_of_aws => {
            Err(ApiError::unsupported(format!("reading {arn}, which can only be attached by its ARN")))
        }
        _ => Err(no_such(format!("Policy {arn}"))),
    }
}

fn named<'a>(account: &'a Account, form: &Form) -> Result<&'a IamPolicy> {
    with_arn(account, form.require("PolicyArn")?)
}

fn own<'a>(account: &'a Account, form: &Form) -> Result<&'a IamPolicy> {
    if form.require("PolicyArn")?.starts_with(managed::ARN_PREFIX) {
        return Err(ApiError::forbidden("AWS's managed policies can't be changed."));
    }
    named(account, form)
}

fn edit(account: &mut Account, form: &Form, edit: impl FnOnce(&mut IamPolicy) -> Result<()>) -> Result {
    let mut policy = own(account, form)?.clone();
    edit(&mut policy)?;
    account.put_resource(&policy.entity.name.to_ascii_lowercase(), policy);
    Ok(Value::Null)
}

fn named_version(policy: &IamPolicy, form: &Form) -> Result<u32> {
    let id = form.require("VersionId")?;
    let number = id.strip_prefix('v').and_then(|number| number.parse().ok());
    number
        .filter(|number| policy.versions.contains_key(number))
        .ok_or_else(|| no_such(format!("Policy version {id}")))
}

fn attached_to<'a>(account: &'a Account, arn: &'a str) -> impl Iterator<Item = (&'a str, &'a IamRole)> {
    roles::all(account).filter(move |(_, role)| role.attached.contains(arn))
}

fn describe(account: &Account, policy: &IamPolicy, arn: &str) -> Value {
    let mut described = api::describe(&policy.entity, "Policy", arn.into());
    described["DefaultVersionId"] = json!(format!("v{}", policy.default_version));
    described["AttachmentCount"] = json!(attached_to(account, arn).count());
    described["IsAttachable"] = json!(true);
    described["UpdateDate"] = json!(policy.versions.values().last().map(|(_, created)| date(*created)));
    described
}

fn describe_version(policy: &IamPolicy, number: u32) -> Value {
    json!({
        "VersionId": format!("v{number}"),
        "IsDefaultVersion": number == policy.default_version,
        "CreateDate": date(policy.versions[&number].1),
    })
}
