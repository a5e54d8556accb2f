//! Errors as Lambda's clients expect them.
//!
//! SDKs retry 429 and 5xx, so an invoke gets one of those only if it provably did not run.

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response, StatusCode};
use model::InvokeError;
use serde_json::json;
use sigv4::Rejection;

pub const JSON: HeaderValue = HeaderValue::from_static("application/json");

#[derive(Debug, PartialEq)]
pub struct ApiError {
    pub status: StatusCode,
    pub kind: &'static str,
    message: String,
    /// Which limit a 429 is about.
    reason: Option<&'static str>,
}

impl ApiError {
    pub fn new(status: StatusCode, kind: &'static str, message: impl ToString) -> Self {
        Self { status, kind, message: message.to_string(), reason: None }
    }

    /// A value does not have the form that the API's model gives it.
    pub fn validation(field: &str, constraint: &str) -> Self {
        let message = format!(
            "1 validation error detected: Value at '{field}' failed to satisfy constraint: {constraint}"
        );
        Self::new(StatusCode::BAD_REQUEST, "ValidationException", message)
    }

    pub fn bad_parameter(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "InvalidParameterValueException", message)
    }

    pub fn bad_content(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "InvalidRequestContentException", message)
    }

    pub fn bad_signature(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "InvalidSignatureException", message)
    }

    pub fn denied(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "AccessDeniedException", message)
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "ResourceNotFoundException", message)
    }

    pub fn too_large(limit: usize) -> Self {
        let message = format!("Request must be smaller than {limit} bytes for this operation");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "RequestEntityTooLargeException", message)
    }

    pub fn throttled(reason: &'static str, message: impl ToString) -> Self {
        let error = Self::new(StatusCode::TOO_MANY_REQUESTS, "TooManyRequestsException", message);
        Self { reason: Some(reason), ..error }
    }

    pub fn over_budget() -> Self {
        metrics::counter!("lanternfish_frontend_shed_total", "what" => "request").increment(1);
        let message = "Rate Exceeded: too many of your bytes are in flight at this endpoint; retry later.";
        Self::throttled("CallerRateLimitExceeded", message)
    }

    pub fn overloaded() -> Self {
        metrics::counter!("lanternfish_frontend_shed_total", "what" => "overload").increment(1);
        Self::unavailable("This endpoint has more requests than it can serve; retry later.")
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "ServiceException", message)
    }

    /// Why an invoke of the function with this ARN did not run.
    pub fn not_run(error: InvokeError, arn: impl FnOnce() -> String) -> Self {
        match error {
            InvokeError::NotFound => Self::not_found(format!("Function not found: {}", arn())),
            InvokeError::FunctionAtLimit => {
                Self::throttled("ReservedFunctionConcurrentInvocationLimitExceeded", "Rate Exceeded.")
            }
            InvokeError::TenantAtLimit => {
                Self::throttled("ConcurrentInvocationLimitExceeded", "Rate Exceeded.")
            }
            InvokeError::OutOfCapacity => Self { kind: "OutOfCapacityException", ..Self::unavailable(error) },
            _ => Self::unavailable(error),
        }
    }

    pub fn count(&self) {
        metrics::counter!("lanternfish_frontend_errors_total", "type" => self.kind).increment(1);
    }

    pub fn into_response(self) -> Response<Bytes> {
        let mut body = json!({ "Type": if self.status.is_server_error() { "Service" } else { "User" } });
        // The API's model spells it differently from one error to the next.
        let is_capitalized = matches!(self.kind, "ResourceNotFoundException" | "ServiceException");
        body[if is_capitalized { "Message" } else { "message" }] = self.message.into();
        if let Some(reason) = self.reason {
            body["Reason"] = reason.into();
        }
        let mut response = Response::new(body.to_string().into());
        *response.status_mut() = self.status;
        response.headers_mut().insert(CONTENT_TYPE, JSON);
        response.headers_mut().insert("x-amzn-errortype", HeaderValue::from_static(self.kind));
        response
    }
}

impl From<Rejection> for ApiError {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Missing => {
                Self::new(StatusCode::FORBIDDEN, "MissingAuthenticationTokenException", rejection)
            }
            Rejection::Malformed(_) => {
                Self::new(StatusCode::BAD_REQUEST, "IncompleteSignatureException", rejection)
            }
            Rejection::Expired | Rejection::NotYetCurrent | Rejection::Mismatch => {
                Self::bad_signature(rejection)
            }
        }
    }
}
