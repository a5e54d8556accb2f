//! The pace at which all that is stored is read, so that damage is found while a backup can still mend it.

use std::time::Duration;

use model::Settings;
use tokio::time::sleep;

const BYTES_PER_S: f64 = 1e6;
/// A smaller read counts for this much.
const MIN_BYTES: u64 = 100_000;
/// In units of the retention of unused code, so a day by default.
const PAUSE_BETWEEN_PASSES: u32 = 24;

pub fn repeat<F: Future<Output = ()>, P: Fn() -> F>(
    settings: &Settings,
    pass: P,
) -> impl Future<Output = ()> + use<F, P> {
    let retention = Duration::from_secs(settings.unused_code_retention_s.clamp(1, 3600));
    async move {
        sleep(retention).await;
        loop {
            pass().await;
            sleep(PAUSE_BETWEEN_PASSES * retention).await;
        }
    }
}

/// Call this before each read.
pub async fn pace(bytes: u64) {
    sleep(Duration::from_secs_f64(bytes.max(MIN_BYTES) as f64 / BYTES_PER_S)).await;
}
