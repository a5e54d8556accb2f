//! STS's GetCallerIdentity, which Terraform and others call first, to learn the account's number.

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};

use crate::caller::Caller;

const NAMESPACE: &str = "https://sts.amazonaws.com/doc/2011-06-15/";

/// STS takes a form and answers in XML. Nothing that the caller sent goes into it.
pub fn serve(caller: &Caller, headers: &HeaderMap, form: &[u8]) -> Response {
    let form: Vec<(String, String)> = serde_urlencoded::from_bytes(form).unwrap_or_default();
    let request_id = headers.get("x-amzn-requestid").and_then(|id| id.to_str().ok()).unwrap_or_default();
    let account = caller.id;
    let (status, xml) = if form.iter().any(|(name, value)| name == "Action" && value == "GetCallerIdentity") {
        let xml = format!(
            r#"<GetCallerIdentityResponse xmlns="{NAMESPACE}">
  <GetCallerIdentityResult>
    <Arn>arn:aws:iam::{account}:root</Arn><UserId>{account}</UserId><Account>{account}</Account>
  </GetCallerIdentityResult>
  <ResponseMetadata><RequestId>{request_id}</RequestId></ResponseMetadata>
</GetCallerIdentityResponse>"#
        );
        (StatusCode::OK, xml)
    } else {
        let xml = format!(
            r#"<ErrorResponse xmlns="{NAMESPACE}">
  <Error>
    <Type>Sender</Type><Code>InvalidAction</Code>
    <Message>Of STS, Lanternfish Functions supports only GetCallerIdentity.</Message>
  </Error>
  <RequestId>{request_id}</RequestId>
</ErrorResponse>"#
        );
        (StatusCode::BAD_REQUEST, xml)
    };
    (status, [(CONTENT_TYPE, "text/xml")], xml).into_response()
}
