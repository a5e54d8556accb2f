//! STS's GetCallerIdentity, which Terraform and others call first, to learn the account's number.

use axum::response::Response;
use serde_json::json;

use crate::error::Result;
use crate::services::{Call, query};

pub fn serve(Call { caller, operation, request_id, .. }: Call) -> Result<Response> {
    let account = caller.id.to_string();
    let identity =
        json!({ "Arn": format!("arn:aws:iam::{account}:root"), "UserId": account, "Account": account });
    Ok(query::respond("https://sts.amazonaws.com/doc/2011-06-15/", &operation, &request_id, &identity))
}
