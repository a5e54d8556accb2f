//! What `lanternfish status` and the alerts say of the bucket.

use std::collections::BTreeSet;
use std::time::Duration;

use bucket::Bucket;
use catalog::Mirror;
use model::NodeConfig;
use model::api::BucketStatus;
use tokio::sync::watch;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);

pub struct BucketHealth {
    location: String,
    error: watch::Receiver<Option<String>>,
    missing_code: watch::Receiver<usize>,
    damaged: watch::Receiver<BTreeSet<String>>,
}

impl BucketHealth {
    /// Probes the bucket, checks and collects code, and records retentions from now on.
    pub async fn watch(
        config: &NodeConfig,
        bucket: Bucket,
        mirror: Mirror,
        is_migrated: watch::Receiver<bool>,
    ) -> anyhow::Result<Self> {
        let seal = catalog::seal::Seal::load(&config.credentials_dir)?;
        tokio::spawn(blobs::backup::retentions::keep_recording(bucket.clone(), seal, mirror.clone()));
        blobs::scrub::start(bucket.clone(), mirror.clone(), &config.settings);
        let missing_code = blobs::collection::start(bucket.clone(), mirror, is_migrated, &config.settings);
        let (location, node) = (bucket.location().to_owned(), config.node.name.clone());
        let (report, error) = watch::channel(None);
        let (report_damage, damaged) = watch::channel(BTreeSet::new());
        tokio::spawn(async move {
            loop {
                let error = bucket.probe(&node).await.err().map(|error| format!("{error:#}"));
                metrics::gauge!("lanternfish_bucket_up").set(u8::from(error.is_none()));
                if let (None, Some(error)) = (report.send_replace(error.clone()), error) {
                    tracing::error!("{error}");
                }
                if report.borrow().is_none() {
                    _ = bucket::damage::exchange(&bucket).await.map(|keys| report_damage.send_replace(keys));
                }
                if let Some(key) = report_damage.borrow().first() {
                    wire::report_failure(
                        "check_objects",
                        "bucket",
                        &anyhow::anyhow!("{key} is damaged or missing"),
                    );
                }
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        });
        Ok(Self { location, error, missing_code, damaged })
    }

    pub fn status(&self) -> BucketStatus {
        let migrating = bucket::migration::remaining().into_iter();
        BucketStatus {
            location: self.location.clone(),
            error: self.error.borrow().clone(),
            missing_code: *self.missing_code.borrow(),
            damaged: self.damaged.borrow().clone(),
            migrating: migrating.map(|(what, items)| (what.to_owned(), items)).collect(),
        }
    }
}
