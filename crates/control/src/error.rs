//! The failures that only control has.

use axum::http::{Method, Uri};
pub use model::ApiError as Error;

pub type Result<T, E = Error> = std::result::Result<T, E>;

pub const INTERRUPTED: &str = "The call was interrupted, and nothing was changed; retry.";
pub const IN_DOUBT: &str = "The change may or may not have been saved; read it back";

/// The cause names our machines, so it goes to the log and not to the caller.
pub fn unavailable(message: &str, cause: &anyhow::Error) -> Error {
    tracing::warn!("{message}: {cause:#}");
    Error::unavailable(message)
}

pub async fn unsupported(method: Method, uri: Uri) -> Error {
    Error::unsupported(format!("{method} {}", uri.path()))
}

/// Fails if a collection has grown beyond its quota.
pub fn within_quota(count: usize, most: usize, what: &str) -> Result<()> {
    if count > most {
        return Err(Error::invalid(format!("The limit of {most} {what} is reached; delete some first")));
    }
    Ok(())
}
