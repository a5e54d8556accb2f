//! Lambda's quotas, which tenants' tools already expect.

use std::time::Duration;

pub const SYNC_REQUEST_BYTES: usize = 6_291_456;
pub const ASYNC_REQUEST_BYTES: usize = 1_048_576;
pub const RESPONSE_BYTES: usize = 6_291_556;
pub const STREAMED_RESPONSE_BYTES: usize = 200 << 20;
/// Enough for the most unzipped code, even if it does not compress. Lambda takes over 50 MiB only from S3.
pub const ZIP_BYTES: u64 = 256 << 20;
/// A request with the largest zip in base64, and room for the rest of the call.
pub const UPLOAD_REQUEST_BYTES: usize = ZIP_BYTES as usize / 3 * 4 + (256 << 10);
pub const UNZIPPED_BYTES: u64 = 262_144_000;
/// A container image, with all its layers unpacked.
pub const IMAGE_BYTES: u64 = 10 << 30;
pub const ENVIRONMENT_BYTES: usize = 4096;
/// A longer line or record is split.
pub const LOG_EVENT_BYTES: usize = 1 << 20;
pub const LOG_TAIL_BYTES: usize = 4096;
pub const MAX_TIMEOUT: Duration = Duration::from_secs(900);
/// An init may always go on for this long, for the next invoke's sake, however short the function's timeout.
pub const INIT_TIMEOUT: Duration = Duration::from_secs(10);

/// How long an init may go on. As on Lambda, a function with a longer timeout has that long.
pub fn init_timeout(timeout_s: u32) -> Duration {
    INIT_TIMEOUT.max(Duration::from_secs(timeout_s.into()))
}
/// In one account. An owner's record of a tenant's limits has an entry for each, and must fit in one write to etcd.
pub const MAX_FUNCTIONS: usize = 10_000;
