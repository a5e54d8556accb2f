//! The failures that only control has.

use axum::Json;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
pub use model::ApiError as Error;
use serde_json::json;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The cause names our machines, so it goes to the log and not to the caller.
pub fn unavailable(message: &str, cause: &anyhow::Error) -> Error {
    tracing::warn!("{message}: {cause:#}");
    Error::unavailable(message)
}

/// The same failure, as CloudWatch Logs' clients expect it.
pub fn for_cloudwatch(error: Error) -> Response {
    let kind = match error.kind {
        "ServiceException" => "ServiceUnavailableException",
        _ if error.status == StatusCode::BAD_REQUEST => "InvalidParameterException",
        kind => kind,
    };
    (error.status, Json(json!({ "__type": kind, "message": error.message }))).into_response()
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
