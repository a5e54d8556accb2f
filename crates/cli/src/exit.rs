//! What a failed command tells scripts, and what it advises people.

use crate::api::{Refusal, Unreachable};
use crate::tenant::FunctionFailed;

pub const HELP: &str = "\
Exit codes:
  0 done   1 failed   2 wrong usage   3 the function failed
  4 not found   5 not allowed   6 busy or out of reach: try again";

/// The exit code, and what to do next if the message does not say.
pub fn judge(error: &anyhow::Error) -> (u8, Option<&'static str>) {
    match error.downcast_ref().map(|Refusal { kind, .. }| kind.as_str()) {
        Some("ResourceNotFoundException") => (4, Some("`lanternfish list` shows what there is.")),
        Some("AccessDeniedException") => (5, None),
        Some("InvalidSignatureException" | "UnrecognizedClientException") => (
            5,
            Some("Check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION, or an operator's --dir."),
        ),
        Some("TooManyRequestsException") => {
            (6, Some("Try again, or see the limits with `lanternfish limit`."))
        }
        Some("ServiceException" | "OutOfCapacityException") => (6, None),
        Some("PreconditionFailedException") => (6, Some("Somebody else changed it meanwhile. Try again.")),
        _ if error.is::<Unreachable>() => (6, None),
        _ if error.is::<FunctionFailed>() => (3, None),
        _ => (1, None),
    }
}
