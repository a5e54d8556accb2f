//! What handlers print.

use serde::{Deserialize, Serialize};

use crate::RequestId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    pub unix_ms: u64,
    /// `None` for what was printed outside any invoke, and for the platform's own notices.
    pub request_id: Option<RequestId>,
    pub message: String,
}
