//! Errors for the clients of AWS services other than Lambda. All our errors are made in Lambda's format, which those
//! clients can't parse, so they would hide the reason from their users.

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Response};
use serde_json::{Value, json};
use sigv4::NormalizedRequest;

#[derive(Clone, Copy)]
enum Protocol {
    /// CloudWatch Logs, DynamoDB and others, which name the operation in `X-Amz-Target`.
    Json,
    /// STS, IAM, CloudFormation and others, which take a form and answer in XML.
    Query,
    S3,
}

impl Protocol {
    fn of(request: &NormalizedRequest) -> Option<Self> {
        let header =
            |name| request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        if header(AUTHORIZATION).contains("/s3/aws4_request") {
            Some(Self::S3)
        } else if request.path() != "/" {
            None
        } else if request.headers().contains_key("x-amz-target") {
            Some(Self::Json)
        } else {
            header(CONTENT_TYPE).starts_with("application/x-www-form-urlencoded").then_some(Self::Query)
        }
    }

    fn code(self, lambdas: &str) -> &str {
        match (self, lambdas) {
            (Self::Json, "ServiceException") => "ServiceUnavailableException",
            (Self::Json, "TooManyRequestsException") => "ThrottlingException",
            (Self::Json, _) => lambdas,
            (Self::Query, "UnrecognizedClientException") => "InvalidClientTokenId",
            (Self::S3, "UnrecognizedClientException") => "InvalidAccessKeyId",
            (_, "InvalidSignatureException") => "SignatureDoesNotMatch",
            (_, "ServiceException") => "ServiceUnavailable",
            (_, "TooManyRequestsException") => "Throttling",
            _ => lambdas.trim_end_matches("Exception"),
        }
    }
}

/// Rewrites a response that is one of Lambda's errors in the protocol of its request. Any other is left as it is.
pub fn translate(request: &NormalizedRequest, mut response: Response<Bytes>) -> Response<Bytes> {
    let Some(protocol) = Protocol::of(request) else { return response };
    let Some(kind) = response.headers_mut().remove("x-amzn-errortype") else { return response };
    let code = protocol.code(kind.to_str().unwrap_or_default());
    let error: Value = serde_json::from_slice(response.body()).unwrap_or_default();
    let message = error["message"].as_str().or(error["Message"].as_str()).unwrap_or_default();
    let fields = || format!("<Code>{code}</Code><Message>{}</Message>", escape_xml(message));
    let (content_type, body) = match protocol {
        Protocol::Json => {
            ("application/x-amz-json-1.1", json!({ "__type": code, "message": message }).to_string())
        }
        Protocol::Query => {
            let fault = if response.status().is_server_error() { "Receiver" } else { "Sender" };
            (
                "text/xml",
                format!("<ErrorResponse><Error><Type>{fault}</Type>{}</Error></ErrorResponse>", fields()),
            )
        }
        Protocol::S3 => ("application/xml", format!("<Error>{}</Error>", fields())),
    };
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.map(|_| body.into())
}

fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace(char::is_control, " ")
}
