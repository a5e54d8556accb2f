use serde_json::json;

use super::*;

fn call_on_day(
    account: &mut Account,
    day: u64,
    name: &str,
    mut request: Value,
) -> std::result::Result<Value, &'static str> {
    request["SecretId"] = json!("shop/card");
    let request = serde_json::from_value(request).unwrap();
    let call = Call::new(request, "us-east-1", day * 86_400_000, &|_, _| true).unwrap();
    let answer = match operation(name).unwrap() {
        Operation::Read(read) => read(account, &call),
        Operation::Change(change) => change(account, &call),
    };
    answer.map_err(|error| error.kind)
}

fn with_secret() -> Account {
    let mut account = Account::default();
    call_on_day(&mut account, 0, "CreateSecret", json!({ "SecretString": "first" })).unwrap();
    account
}

#[test]
fn a_late_retry_does_not_bring_an_old_value_back() {
    let mut account = with_secret();
    let second = json!({ "SecretString": "second", "ClientRequestToken": "2".repeat(32) });

    for request in [second.clone(), json!({ "SecretString": "third" }), second] {
        call_on_day(&mut account, 0, "PutSecretValue", request).unwrap();
    }

    assert_eq!(current_text(&account, "shop/card"), Some("third"));
    let previous = call_on_day(&mut account, 0, "GetSecretValue", json!({ "VersionStage": PREVIOUS }));
    assert_eq!(previous.unwrap()["SecretString"], "second");
}

#[test]
fn old_versions_make_room_after_a_day_and_staged_ones_stay() {
    let mut account = with_secret();
    let put = |account: &mut Account, day, number: u32| {
        let (value, token) = (format!("{number:1000}"), format!("{number:032}"));
        let request =
            json!({ "SecretString": value, "ClientRequestToken": token, "VersionStages": ["AWSPENDING"] });
        call_on_day(account, day, "PutSecretValue", request)
            .map(|_| find(account, "shop/card").unwrap().versions.len())
    };

    (1..900).for_each(|number| assert_eq!(put(&mut account, 0, number), Ok(number as usize + 1)));
    assert_eq!(put(&mut account, 0, 900), Err("LimitExceededException"));
    assert_eq!(put(&mut account, 1, 900), Ok(100));

    assert_eq!(put(&mut account, 1, 1), Err("ResourceExistsException"));
    assert_eq!(current_text(&account, "shop/card"), Some("first"));
    assert_eq!(account.resources.len(), 100);
    call_on_day(&mut account, 1, "DeleteSecret", json!({ "ForceDeleteWithoutRecovery": true })).unwrap();
    assert!(account.resources.is_empty());
}

#[test]
fn a_deleted_secret_can_be_restored_only_within_its_window() {
    let mut account = with_secret();
    let arn = find(&account, "shop/card").unwrap().arn.clone();
    call_on_day(&mut account, 0, "DeleteSecret", json!({ "RecoveryWindowInDays": 7 })).unwrap();

    assert_eq!(call_on_day(&mut account, 6, "GetSecretValue", json!({})), Err("InvalidRequestException"));
    assert!(call_on_day(&mut account.clone(), 6, "RestoreSecret", json!({})).is_ok());
    assert_eq!(call_on_day(&mut account, 7, "RestoreSecret", json!({})), Err("ResourceNotFoundException"));
    call_on_day(&mut account, 7, "CreateSecret", json!({})).unwrap();
    assert!(find(&account, &arn).is_none() && find(&account, &arn[..arn.len() - 7]).is_some());
}
