//! Resource policies. A statement may open a URL to everyone, name the function's own account, whose keys need none, or let a
//! service invoke. No other account is ever given access.

use axum::Json;
use axum::http::StatusCode;
use axum::routing::{delete, get};
use model::{Action, Function, Policy, Qualifier, ServicePermission, Statement, VersionNumber};
use serde::Deserialize;
use serde_json::{Value, json};

use super::configuration::Unsupported;
use super::named::Named;
use super::{Created, Reply, check_revision_id, created, new_revision_id};
use crate::Routes;
use crate::error::{Error, Result, within_quota};
use crate::request::{Body, Path, Query, no_longer_than, plain_name};

const MAX_STATEMENTS: usize = 60;
const VIA_URL: &str = "lambda:InvokedViaFunctionUrl";

pub fn routes() -> Routes {
    Routes::new()
        .route("/2015-03-31/functions/{function}/policy", get(read).post(add_permission))
        .route("/2015-03-31/functions/{function}/policy/{statement}", delete(remove_permission))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Permission {
    statement_id: String,
    action: String,
    principal: String,
    function_url_auth_type: Option<String>,
    #[serde(default)]
    invoked_via_function_url: bool,
    revision_id: Option<String>,
    source_arn: Option<String>,
    source_account: Option<String>,
    #[serde(rename = "PrincipalOrgID")]
    principal_org_id: Option<String>,
    event_source_token: Option<String>,
    #[serde(flatten)]
    unsupported: Unsupported,
}

async fn add_permission(named: Named, Body(permission): Body<Permission>) -> Created {
    let statement = permission.statement(&named)?;
    let key = key(&named)?;
    let edit = |function: &mut Function| {
        named.version_in(function)?;
        let policy = function.policies.entry(key.clone()).or_default();
        let is_new = policy.revision_id.is_empty();
        policy.is_only_for_services = statement.service.is_some() && (is_new || policy.is_only_for_services);
        revise(policy, &permission.revision_id)?;
        if policy.statements.iter().any(|other| other.id == statement.id) {
            return Err(Error::conflict(format!(
                "The statement id ({}) provided already exists.",
                statement.id
            )));
        }
        policy.statements.push(statement.clone());
        within_quota(policy.statements.len(), MAX_STATEMENTS, "statements in a policy")?;
        created(json!({ "Statement": describe(&named, &statement).to_string() }))
    };
    named.edit(edit).await
}

async fn read(named: Named) -> Reply {
    let function = named.read().await?;
    let policy = key(&named).ok().and_then(|key| function.policies.get(&key));
    let policy = policy.filter(|policy| !policy.statements.is_empty()).ok_or_else(no_policy)?;
    let statements: Vec<_> = policy.statements.iter().map(|statement| describe(&named, statement)).collect();
    let document = json!({ "Version": "2012-10-17", "Id": "default", "Statement": statements });
    Ok(Json(json!({ "Policy": document.to_string(), "RevisionId": policy.revision_id })))
}

#[derive(Deserialize)]
struct InPath {
    statement: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct InQuery {
    revision_id: Option<String>,
}

/// An emptied policy is kept, because it is what closes the URL.
async fn remove_permission(
    named: Named,
    Path(InPath { statement: id }): Path<InPath>,
    Query(InQuery { revision_id }): Query<InQuery>,
) -> Result<StatusCode> {
    let edit = |function: &mut Function| {
        let policy =
            key(&named).ok().and_then(|key| function.policies.get_mut(&key)).ok_or_else(no_policy)?;
        revise(policy, &revision_id)?;
        let position = policy.statements.iter().position(|statement| statement.id == id);
        let missing = || Error::not_found(format!("Statement {id} is not found in resource policy."));
        policy.statements.remove(position.ok_or_else(missing)?);
        Ok(StatusCode::NO_CONTENT)
    };
    named.edit(edit).await
}

impl Permission {
    fn statement(&self, named: &Named) -> Result<Statement> {
        plain_name("statementId", &self.statement_id.replace('.', "-"), 100)?;
        self.unsupported.refuse()?;
        if self.principal.ends_with(".amazonaws.com") || self.principal.ends_with(".amazon.com") {
            return self.for_service();
        }
        let conditions =
            [&self.source_arn, &self.source_account, &self.principal_org_id, &self.event_source_token];
        if conditions.into_iter().any(Option::is_some) {
            return Err(Error::invalid(
                "SourceArn, SourceAccount, PrincipalOrgID and EventSourceToken are supported only if the Principal is a service.",
            ));
        }
        let url_is_public = match self.function_url_auth_type.as_deref() {
            None => None,
            Some("NONE") => Some(true),
            Some("AWS_IAM") => Some(false),
            Some(_) => return Err(Error::malformed("functionUrlAuthType", "be NONE or AWS_IAM")),
        };
        let account = named.caller.id.to_string();
        let is_own_role = self.principal.starts_with(&format!("arn:aws:iam::{account}:role/"));
        let role = is_own_role.then(|| no_longer_than("principal", &self.principal, 2048)).transpose()?;
        let is_own_account = is_own_role || self.principal == account || self.principal == root_arn(named);
        let action = match (self.action.as_str(), self.principal.as_str()) {
            ("lambda:InvokeFunctionUrl", _) if is_own_account => Action::InvokeUrl { url_is_public },
            ("lambda:InvokeFunctionUrl", "*") if url_is_public != Some(false) => {
                Action::InvokeUrl { url_is_public }
            }
            ("lambda:InvokeFunction", principal)
                if is_own_account || (principal == "*" && self.invoked_via_function_url) =>
            {
                Action::Invoke { only_by_url: self.invoked_via_function_url }
            }
            _ => {
                return Err(Error::invalid(
                    "Other accounts can't be given access. A permission may only let everyone call a function URL whose \
                     AuthType is NONE, or let a service or the function's own account invoke it.",
                ));
            }
        };
        Ok(Statement {
            id: self.statement_id.clone(),
            action,
            is_for_everyone: !is_own_account,
            role,
            service: None,
        })
    }

    /// No service calls us, so whatever it is permitted opens nothing.
    fn for_service(&self) -> Result<Statement> {
        if !["lambda:Invoke", "lambda:Get", "lambda:*"].iter().any(|it| self.action.starts_with(it)) {
            return Err(Error::invalid("A service can only be permitted to invoke or read a function."));
        }
        let conditions = [
            ("aws:PrincipalOrgID", self.principal_org_id.as_deref()),
            ("lambda:EventSourceToken", self.event_source_token.as_deref()),
            ("lambda:FunctionUrlAuthType", self.function_url_auth_type.as_deref()),
            (VIA_URL, self.invoked_via_function_url.then_some("true")),
        ];
        let conditions = conditions
            .into_iter()
            .filter_map(|(key, value)| Some(no_longer_than(key, value?, 256).map(|it| (key.into(), it))));
        if self.source_arn.as_ref().is_some_and(|arn| !arn.starts_with("arn:") || arn.len() > 1024) {
            return Err(Error::malformed("sourceArn", "be an ARN of up to 1024 characters"));
        }
        self.source_account.iter().try_for_each(|account| plain_name("sourceAccount", account, 12))?;
        let service = Some(ServicePermission {
            principal: no_longer_than("principal", &self.principal, 128)?,
            source_arn: self.source_arn.clone(),
            source_account: self.source_account.clone(),
            action: Some(no_longer_than("action", &self.action, 128)?).filter(|it| it != iam::INVOKE),
            conditions: conditions.collect::<Result<_>>()?,
        });
        let action = Action::Invoke { only_by_url: false };
        Ok(Statement { id: self.statement_id.clone(), action, is_for_everyone: false, role: None, service })
    }
}

fn revise(policy: &mut Policy, expected: &Option<String>) -> Result<()> {
    // A policy that is being made has no earlier revision to be compared with, but one that was emptied has.
    if !policy.revision_id.is_empty() {
        check_revision_id(expected, &policy.revision_id)?;
    }
    policy.revision_id = new_revision_id();
    Ok(())
}

fn key(named: &Named) -> Result<String> {
    match &named.qualifier {
        None => Ok(String::new()),
        Some(Qualifier::Version(VersionNumber::Latest)) => {
            Err(Error::invalid("We currently do not support adding policies for $LATEST."))
        }
        Some(qualifier) => Ok(qualifier.to_string()),
    }
}

fn no_policy() -> Error {
    Error::not_found("No policy is associated with the given resource.")
}

fn root_arn(named: &Named) -> String {
    format!("arn:aws:iam::{}:root", named.caller.id)
}

fn describe(named: &Named, statement: &Statement) -> Value {
    let (action, condition) = match statement.action {
        Action::InvokeUrl { url_is_public } => {
            let auth_type = url_is_public.map(|is_public| if is_public { "NONE" } else { "AWS_IAM" });
            let condition =
                auth_type.map(|name| json!({ "StringEquals": { "lambda:FunctionUrlAuthType": name } }));
            ("lambda:InvokeFunctionUrl", condition)
        }
        Action::Invoke { only_by_url } => {
            let condition = only_by_url.then(|| json!({ "Bool": { VIA_URL: "true" } }));
            ("lambda:InvokeFunction", condition)
        }
    };
    let own = statement.role.clone().unwrap_or_else(|| root_arn(named));
    let mut described = json!({
        "Sid": statement.id,
        "Effect": "Allow",
        "Principal": if statement.is_for_everyone { json!("*") } else { json!({ "AWS": own }) },
        "Action": action,
        "Resource": named.arn(),
    });
    if let Some(condition) = condition {
        described["Condition"] = condition;
    }
    if let Some(ServicePermission { principal, source_arn, source_account, action, conditions }) =
        &statement.service
    {
        described["Principal"] = json!({ "Service": principal });
        if let Some(arn) = source_arn {
            described["Condition"]["ArnLike"] = json!({ "AWS:SourceArn": arn });
        }
        if let Some(account) = source_account {
            described["Condition"]["StringEquals"] = json!({ "AWS:SourceAccount": account });
        }
        action.iter().for_each(|action| described["Action"] = json!(action));
        for (key, value) in conditions {
            described["Condition"][if key == VIA_URL { "Bool" } else { "StringEquals" }][key] = json!(value);
        }
    }
    described
}
