//! IAM, in AWS's query protocol: a form comes in, and XML goes out.

use std::sync::Arc;
use std::time::Duration;

use axum::response::Response;
use catalog::versions::Batch;
use iam::{Form, Operation};
use model::{Account, Version, VersionId};

use super::{Call, query};
use crate::Control;
use crate::caller::Caller;
use crate::error::{Error, Result};

const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

pub async fn serve(Call { caller, operation, request_id, body }: Call) -> Result<Response> {
    let fields = serde_urlencoded::from_bytes(&body).map_err(Error::bad_content)?;
    let form = Form { fields, now_unix_ms: wire::unix_ms() };
    let answer = match iam::operation(&operation) {
        Some(Operation::Read(read)) => caller.scan(move |account| read(account, &form)).await,
        Some(Operation::Change(change)) => {
            let edit = |account: &mut Account| {
                let answer = change(account, &form)?;
                if operation == "CreateRole" {
                    note_created_roles(account);
                }
                Ok(answer)
            };
            caller.edit(edit).await
        }
        None => Err(Error::unsupported(format!("IAM's {operation}"))),
    };
    let answer = answer.map_err(|mut error| {
        if matches!(error.kind, "ValidationException" | "InvalidParameterValueException") {
            error.kind = "ValidationError";
        }
        error
    })?;
    Ok(query::respond("https://iam.amazonaws.com/doc/2010-05-08/", &operation, &request_id, &answer))
}

/// Goes on with the versions that did not fit the change which created their role. Runs until it is dropped.
pub async fn note_remaining_roles(control: Arc<Control>) {
    let mut tenants = catalog::FlaggedTenants::new(has_unnoted_role);
    loop {
        tokio::time::sleep(SEARCH_INTERVAL).await;
        for &tenant in tenants.in_catalog(&control.mirror.catalog()) {
            let note =
                |account: &mut Account| Ok(note_created_roles(account) > 0 && has_unnoted_role(account));
            while let Ok(true) = Caller::for_operator(&control, tenant).edit(note).await {}
        }
    }
}

fn has_unnoted_role(account: &Account) -> bool {
    account.has_roles() && account.versions().any(|version| is_unnoted(account, version))
}

fn is_unnoted(account: &Account, version: &Version) -> bool {
    !version.integrations.has_created_role && iam::is_created(account, &version.role)
}

/// For functions that named a role before it was created, which Lambda does not allow. Their sandboxes are replaced.
/// Returns how many versions it has changed.
fn note_created_roles(account: &mut Account) -> usize {
    let before = account.clone();
    let is_due = |it: &Version| is_unnoted(&before, it);
    let functions = account.functions.values_mut().filter(|it| it.versions().any(|it| is_due(it)));
    let versions =
        functions.map(Arc::make_mut).flat_map(|it| it.published.values_mut().chain([&mut it.latest]).rev());
    let mut batch = Batch::default();
    let fits = |it: &&mut Arc<Version>| batch.admits(&before.functions[&*it.function_name], it);
    let mut changed = 0;
    for version in versions.filter(|it| is_due(it)).filter(fits).map(Arc::make_mut) {
        version.id = VersionId(rand::random());
        Arc::make_mut(&mut version.integrations).has_created_role = true;
        version.update_provenance(|_| {});
        changed += 1;
    }
    changed
}

#[cfg(test)]
mod tests {
    use catalog::Change;
    use model::{Function, Revision, VersionNumber};

    use super::*;

    #[test]
    fn creating_a_role_fits_a_transaction_however_large_the_versions_that_name_it() {
        let mut account = Account::default();
        let version = |number: u32| {
            let role = if number.is_multiple_of(16) { "late" } else { "other" };
            Arc::new(Version {
                function_name: "f".into(),
                number: VersionNumber::Published(number),
                role: format!("arn:aws:iam::{}:role/{role}", account.tenant.id).into(),
                revision_id: (0..3000).map(|_| format!("{:x}", rand::random::<u64>())).collect(),
                ..Version::default()
            })
        };
        let published = (1..=512).map(|number| (number, version(number))).collect();
        account.functions.insert("f".into(), Arc::new(Function { published, ..Function::default() }));
        let (before, Some(Operation::Change(create))) = (account.clone(), iam::operation("CreateRole"))
        else {
            panic!()
        };
        let trust = r#"{"Statement":[{"Effect":"Allow","Principal":{"Service":"lambda.amazonaws.com"},"Action":"sts:AssumeRole"}]}"#;
        let fields = serde_urlencoded::from_str(&format!("RoleName=late&AssumeRolePolicyDocument={trust}"));
        assert!(create(&mut account, &Form { fields: fields.unwrap(), now_unix_ms: 0 }).is_ok());

        note_created_roles(&mut account);

        assert!(account.functions["f"].published[&512].integrations.has_created_role);
        assert!(Change::account(Revision(0), &before, &account).group_bytes() < 8 << 20);
    }
}
