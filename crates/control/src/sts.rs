//! STS's GetCallerIdentity, which Terraform and others call first, to learn the account's number.

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};

use crate::caller::Caller;
use crate::error::{Error, Result};

/// STS takes a form and answers in XML. Nothing that the caller sent goes into it. Front-ends put errors into XML.
pub fn serve(caller: &Caller, headers: &HeaderMap, form: &[u8]) -> Result<Response> {
    let form: Vec<(String, String)> = serde_urlencoded::from_bytes(form).unwrap_or_default();
    if !form.iter().any(|(name, value)| name == "Action" && value == "GetCallerIdentity") {
        let message = "Of STS, Lanternfish Functions supports only GetCallerIdentity.";
        return Err(Error::new(StatusCode::BAD_REQUEST, "InvalidAction", message));
    }
    let request_id = headers.get("x-amzn-requestid").and_then(|id| id.to_str().ok()).unwrap_or_default();
    let account = caller.id;
    let xml = format!(
        r#"<GetCallerIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/">
  <GetCallerIdentityResult>
    <Arn>arn:aws:iam::{account}:root</Arn><UserId>{account}</UserId><Account>{account}</Account>
  </GetCallerIdentityResult>
  <ResponseMetadata><RequestId>{request_id}</RequestId></ResponseMetadata>
</GetCallerIdentityResponse>"#
    );
    Ok(([(CONTENT_TYPE, "text/xml")], xml).into_response())
}
