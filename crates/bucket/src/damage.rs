//! Objects that were found damaged or missing, for the node's log and for `lanternfish status`.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use bytes::Bytes;

use crate::{Bucket, Result};

/// Beneath it is an empty object for each report, so that every control node can name them all.
const PREFIX: &str = "damage";
/// An object is named for this long, and again if it is still found damaged.
const REPORT_LIFETIME: Duration = Duration::from_secs(3600);
const MAX_REPORTS: usize = 32;

static UNPUBLISHED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// The bucket answered, but not with what was stored under this key.
#[derive(Debug, thiserror::Error)]
pub enum Damage {
    #[error("{0} is damaged")]
    Corrupt(String),
    #[error("{0} is missing")]
    Missing(String),
}

/// Notes the object that an error is about, if it is about one. Returns whether it is.
pub fn report(error: &anyhow::Error) -> bool {
    let Some(Damage::Corrupt(key) | Damage::Missing(key)) = error.downcast_ref() else { return false };
    let mut unpublished = UNPUBLISHED.lock().expect("nothing panics while it is held");
    if unpublished.len() < MAX_REPORTS && unpublished.insert(key.clone()) {
        tracing::error!("an object in the bucket can't be read: {error:#}");
    }
    true
}

/// The same for a reader that raced with deletions, to which a missing object means nothing.
pub fn report_if_corrupt(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Damage::Corrupt(_))) && report(error)
}

/// Publishes this node's reports, and returns the keys that any node has reported lately.
pub async fn exchange(bucket: &Bucket) -> Result<BTreeSet<String>> {
    let mut keys = BTreeSet::new();
    for report in bucket.list(PREFIX).await? {
        if SystemTime::from(report.last_modified).elapsed().is_ok_and(|age| age > REPORT_LIFETIME) {
            bucket.delete(report.location.as_ref()).await?;
        } else {
            keys.extend(report.location.as_ref().splitn(3, '/').nth(2).map(String::from));
        }
    }
    let own = std::mem::take(&mut *UNPUBLISHED.lock().expect("nothing panics while it is held"));
    for key in own {
        if keys.len() < MAX_REPORTS && keys.insert(key.clone()) {
            bucket.put_unique(move |attempt| format!("{PREFIX}/{attempt}/{key}"), Bytes::new()).await?;
        }
    }
    Ok(keys)
}
