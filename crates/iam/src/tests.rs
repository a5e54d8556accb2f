use model::{Account, Tenant, TenantId};
use serde_json::{Value, json};

use crate::*;

const ROLE: &str = "arn:aws:iam::000000000007:role/Till";
const CARD: &str = "arn:aws:secretsmanager:us-east-1:000000000007:secret:shop/card-Ab12Cd";
const MAIL: &str = "arn:aws:lambda:us-east-1:000000000007:function:mail";

const TILL: Assumed =
    Assumed { role_arn: ROLE, source_arn: "arn:aws:lambda:local-1:000000000007:function:till" };

fn call(account: &mut Account, name: &str, fields: &[(&str, &str)]) -> Result<Value, &'static str> {
    let fields = [("RoleName", "Till"), ("PolicyName", "p")].iter().chain(fields);
    let form = Form {
        fields: fields.map(|(name, value)| (name.to_string(), value.to_string())).collect(),
        now_unix_ms: 0,
    };
    let Some(Operation::Change(change)) = operation(name) else { panic!("{name} changes nothing") };
    change(account, &form).map_err(|error| error.kind)
}

fn trust(service: &str, action: &str) -> String {
    json!({ "Statement": { "Effect": "Allow", "Action": action, "Principal": { "Service": service } } })
        .to_string()
}

fn with_role(statements: Value) -> Result<Account, &'static str> {
    let mut account =
        Account { tenant: Tenant { id: TenantId(7), ..Tenant::default() }, ..Account::default() };
    call(&mut account, "CreateRole", &[("AssumeRolePolicyDocument", &trust(LAMBDA, "sts:AssumeRole"))])?;
    call(
        &mut account,
        "PutRolePolicy",
        &[("PolicyDocument", &json!({ "Statement": statements }).to_string())],
    )?;
    Ok(account)
}

fn rights(account: &Account) -> [bool; 2] {
    [role_allows(account, TILL, GET_SECRET, CARD), role_allows(account, TILL, INVOKE, MAIL)]
}

#[test]
fn it_takes_an_allow_and_no_deny() {
    let all = json!({ "Effect": "Allow", "Action": "*", "Resource": "*" });
    for (statements, expected) in [
        (json!([]), [false, false]),
        (all.clone(), [true, true]),
        (
            json!({ "Effect": "Allow", "Action": "SecretsManager:get*", "Resource": "arn:aws:secretsmanager:*:*:secret:shop/card-??????" }),
            [true, false],
        ),
        (
            json!({ "Effect": "Allow", "Action": "*", "Resource": "arn:aws:secretsmanager:*:*:secret:shop/card" }),
            [false, false],
        ),
        (
            json!([all, { "Effect": "Deny", "Action": "*", "Resource": "arn:aws:secretsmanager:us-east-1" }]),
            [false, true],
        ),
        (json!({ "Effect": "Allow", "NotAction": "secretsmanager:*", "Resource": "*" }), [false, true]),
        (json!([all, { "Effect": "Deny", "Action": "lambda:*", "Resource": MAIL }]), [true, false]),
        (
            json!([all, { "Effect": "Deny", "Action": ["lambda:*", "secretsmanager:*"], "NotResource": MAIL }]),
            [false, true],
        ),
        (
            json!([all, { "Effect": "Deny", "Action": "*", "Resource": "arn:aws:s3:::*", "Condition": { "Bool": {} } }]),
            [true, true],
        ),
    ] {
        assert_eq!(rights(&with_role(statements.clone()).unwrap()), expected, "{statements}");
    }
}

#[test]
fn what_would_be_ignored_is_refused() {
    let condition = json!({ "IpAddress": { "aws:SourceIp": "10.0.0.0/8" } });
    for statement in [
        json!({ "Effect": "Allow", "Action": GET_SECRET, "Resource": "*", "Condition": condition }),
        json!({ "Effect": "Deny", "Action": "lambda:Invoke*", "Resource": "*", "Condition": condition }),
        json!({ "Effect": "Deny", "Action": "logs:*", "Resource": "arn:aws:logs:*:*:*" }),
        json!({ "Effect": "Deny", "Action": "kms:*", "Resource": "*" }),
        json!({ "Effect": "Deny", "NotAction": "s3:*", "Resource": "*" }),
        json!({ "Effect": "Deny", "Action": INVOKE, "Resource": "arn:aws:lambda:*:*:function:${aws:username}" }),
    ] {
        assert_eq!(with_role(statement.clone()).err(), Some("UnsupportedOperationException"), "{statement}");
    }
    let misspelt = json!({ "Effect": "Allow", "Action": "*", "Resource": "*", "Conditions": condition });
    assert_eq!(with_role(misspelt).err(), Some("MalformedPolicyDocument"));
}

#[test]
fn a_boundary_limits_attached_policies() {
    let mut account = with_role(json!([])).unwrap();
    let of_aws = |name| format!("arn:aws:iam::aws:policy/{name}");

    call(&mut account, "AttachRolePolicy", &[("PolicyArn", &of_aws("AdministratorAccess"))]).unwrap();
    assert_eq!(rights(&account), [true, true]);

    call(
        &mut account,
        "PutRolePermissionsBoundary",
        &[("PermissionsBoundary", &of_aws("SecretsManagerReadWrite"))],
    )
    .unwrap();
    assert_eq!(rights(&account), [true, false]);
}

#[test]
fn deleting_a_functions_role_gives_it_no_rights() {
    let mut account = with_role(json!([])).unwrap();
    let latest = model::Version { role: ROLE.into(), ..Default::default() }.into();
    account.functions.insert("till".into(), model::Function { latest, ..Default::default() }.into());

    call(&mut account, "DeleteRolePolicy", &[]).unwrap();
    call(&mut account, "DeleteRole", &[]).unwrap();

    assert_eq!(rights(&account), [false, false]);
    assert_eq!(rights(&Account::default()), [false, true], "a role that was never created");
}

#[test]
fn a_role_serves_only_the_services_that_may_assume_it() {
    let mut account = with_role(json!({ "Effect": "Allow", "Action": "*", "Resource": "*" })).unwrap();
    for (service, action, expected) in [
        (LAMBDA, "sts:*", (true, false)),
        (LAMBDA, "sts:TagSession", (false, false)),
        (SCHEDULER, "sts:AssumeRole", (false, true)),
    ] {
        call(&mut account, "UpdateAssumeRolePolicy", &[("PolicyDocument", &trust(service, action))]).unwrap();
        assert_eq!((rights(&account)[1], schedule_may_invoke(&account, TILL, MAIL)), expected);
    }
}

#[test]
fn a_stored_trust_policy_counts_only_if_its_conditions_are_known_to_be_met() {
    let mut account = with_role(json!({ "Effect": "Allow", "Action": "*", "Resource": "*" })).unwrap();
    for (condition, is_met) in [
        (json!({ "ArnLike": { "aws:SourceArn": "arn:aws:lambda:*:function:t*" } }), true),
        (json!({ "ArnLike": { "aws:SourceArn": "arn:aws:lambda:*:function:other" } }), false),
        (json!({ "StringEquals": { "aws:SourceArn": "*" } }), false),
        (json!({ "StringEquals": { "sts:ExternalId": "word" } }), false),
        (json!({ "Bool": true }), false),
    ] {
        let mut policy: Value = serde_json::from_str(&trust(LAMBDA, "sts:AssumeRole")).unwrap();
        policy["Statement"]["Condition"] = condition;
        let role = account.resource::<IamRole>("till").unwrap().clone();
        account.put_resource("till", IamRole { trust_policy: policy.to_string(), ..role });
        assert_eq!(rights(&account), [is_met; 2], "{policy}");
    }
}
