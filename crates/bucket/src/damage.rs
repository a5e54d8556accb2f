//! Objects that were found damaged or missing, for the node's log and for `lanternfish status`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use bytes::Bytes;

use crate::{Bucket, Result};

/// Beneath it is an object for each report, so that every control node can name them all. That of a missing object is empty.
const PREFIX: &str = "damage";
/// Any object is named for this long, and again if it is still found damaged.
const MIN_LIFETIME: Duration = Duration::from_hours(1);
/// A corrupt one is then named until it is replaced or deleted, or else until well after the next scrub must have found it again.
const CORRUPT_LIFETIME: Duration = Duration::from_hours(72);
const MAX_REPORTS: usize = 32;

/// Each with whether it is corrupt.
static UNPUBLISHED: Mutex<BTreeMap<String, bool>> = Mutex::new(BTreeMap::new());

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
    let Some(damage @ (Damage::Corrupt(key) | Damage::Missing(key))) = error.downcast_ref() else {
        return false;
    };
    let mut unpublished = UNPUBLISHED.lock().expect("nothing panics while it is held");
    if unpublished.len() < MAX_REPORTS
        && unpublished.insert(key.clone(), matches!(damage, Damage::Corrupt(_))).is_none()
    {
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
        let key = report.location.as_ref().splitn(3, '/').nth(2).unwrap_or_default();
        let age = SystemTime::from(report.last_modified).elapsed().unwrap_or_default();
        let stands = age <= MIN_LIFETIME
            || report.size > 0
                && age <= CORRUPT_LIFETIME
                && bucket.head(key).await?.is_some_and(|object| object.last_modified <= report.last_modified);
        if stands {
            keys.insert(key.to_owned());
        } else {
            bucket.delete(report.location.as_ref()).await?;
        }
    }
    let own = std::mem::take(&mut *UNPUBLISHED.lock().expect("nothing panics while it is held"));
    for (key, is_corrupt) in own {
        if keys.len() < MAX_REPORTS && keys.insert(key.clone()) {
            let contents = Bytes::from(if is_corrupt { "corrupt" } else { "" });
            bucket.put_unique(move |attempt| format!("{PREFIX}/{attempt}/{key}"), contents).await?;
        }
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    #[tokio::test]
    async fn a_corrupt_object_is_named_until_it_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = Bucket::folder(folder.path()).unwrap();
        for damage in [Damage::Corrupt("rotten".into()), Damage::Missing("returned".into())] {
            report(&damage.into());
        }
        for key in ["rotten", "returned"] {
            bucket.put(key, Bytes::new()).await.unwrap();
        }
        exchange(&bucket).await.unwrap();
        let earlier = SystemTime::now() - 20 * MIN_LIFETIME;
        for object in bucket.list("").await.unwrap() {
            File::open(folder.path().join(object.location.as_ref())).unwrap().set_modified(earlier).unwrap();
        }

        assert_eq!(exchange(&bucket).await.unwrap(), ["rotten".into()].into());
        bucket.put("rotten", Bytes::new()).await.unwrap();
        assert!(exchange(&bucket).await.unwrap().is_empty());
    }
}
