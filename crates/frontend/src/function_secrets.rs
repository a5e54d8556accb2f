//! A function's reads of its tenant's secrets. They are served from our own catalog, so they need no control node.

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response};
use model::ApiError;
use secrets::{Call, Operation};
use sigv4::NormalizedRequest;

use crate::function_rights::Rights;

const MAX_REQUEST_BYTES: usize = 16 << 10;

/// The operation, if the request is for Secrets Manager.
pub fn operation(request: &NormalizedRequest) -> Option<&str> {
    crate::route::amz_target(request).strip_prefix("secretsmanager.").filter(|_| request.path() == "/")
}

pub async fn serve(
    rights: Rights,
    region: &str,
    operation: &str,
    body: &[u8],
) -> Result<Response<Bytes>, ApiError> {
    let ("GetSecretValue" | "BatchGetSecretValue" | "DescribeSecret", Operation::Read(read)) =
        (operation, secrets::operation(operation)?)
    else {
        return Err(ApiError::forbidden("A function may only get and describe secrets."));
    };
    if body.len() > MAX_REQUEST_BYTES {
        return Err(ApiError::too_large(MAX_REQUEST_BYTES));
    }
    let request: secrets::Request = serde_json::from_slice(body).map_err(ApiError::bad_content)?;
    let (decisions, region) = (request.decisions(), region.to_owned());
    let answer = move |rights: &Rights| {
        let may = |action: &str, arn: &str| rights.may(action, arn);
        Ok(read(&rights.account, &Call::new(request, &region, wire::unix_ms(), &may)?)?.to_string())
    };
    let mut response = Response::new(rights.judge(decisions, answer).await?.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/x-amz-json-1.1"));
    Ok(response)
}
