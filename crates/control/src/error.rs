//! Failures, in the form that Lambda's clients understand.

use std::fmt::Display;

use axum::Json;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use serde_json::json;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug)]
pub struct Error {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl Error {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        // Messages quote the request, which can be huge.
        Self { status, code, message: message.to_string().chars().take(1000).collect() }
    }

    /// A value that breaks the pattern or range that the API's model gives for it.
    pub fn malformed(field: &str, constraint: impl Display) -> Self {
        let message = format!(
            "1 validation error detected: Value at '{field}' failed to satisfy constraint: Member must {constraint}"
        );
        Self::new(StatusCode::BAD_REQUEST, "ValidationException", message)
    }

    /// A well-formed value that can't be used.
    pub fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "InvalidParameterValueException", message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "AccessDeniedException", message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "ResourceNotFoundException", message)
    }

    pub fn conflict(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, "ResourceConflictException", message)
    }

    pub fn too_large(most: impl Display) -> Self {
        let message = format!("Request must be smaller than {most} bytes for this operation");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "RequestEntityTooLargeException", message)
    }

    pub fn throttled() -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "TooManyRequestsException", "Rate Exceeded.")
    }

    /// The same failure, as CloudWatch Logs' clients expect it.
    pub fn for_cloudwatch(self) -> Response {
        let code = match self.code {
            "ServiceException" => "ServiceUnavailableException",
            _ if self.status == StatusCode::BAD_REQUEST => "InvalidParameterException",
            code => code,
        };
        (self.status, Json(json!({ "__type": code, "message": self.message }))).into_response()
    }

    /// The cause names our machines, so it goes to the log and not to the caller.
    pub fn unavailable(message: &str, cause: &anyhow::Error) -> Self {
        tracing::warn!("{message}: {cause:#}");
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "ServiceException", message)
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let mut body = json!({ "Type": if self.status.is_server_error() { "Service" } else { "User" } });
        // Lambda capitalizes the field in some errors, and SDKs follow it.
        let capitalized = matches!(self.code, "ResourceNotFoundException" | "ServiceException");
        body[if capitalized { "Message" } else { "message" }] = self.message.into();
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            body["Reason"] = "CallerRateLimitExceeded".into();
        }
        (self.status, [("x-amzn-errortype", self.code)], Json(body)).into_response()
    }
}

/// Not a 404, which tools take to mean that a resource is gone, nor a 501, which they retry.
pub async fn unsupported(method: Method, uri: Uri) -> Error {
    let message = format!(
        "Lanternfish Functions does not support {method} {}. docs/compatibility.md lists what it does.",
        uri.path()
    );
    Error::new(StatusCode::BAD_REQUEST, "UnsupportedOperationException", message)
}

/// Fails if a collection has grown beyond its quota.
pub fn within_quota(count: usize, most: usize, what: &str) -> Result<()> {
    if count > most {
        return Err(Error::invalid(format!("The limit of {most} {what} is reached; delete some first")));
    }
    Ok(())
}
