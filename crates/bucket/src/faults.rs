//! Fault injection, for the tests of whatever writes to a bucket.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::Bucket;

const DELAY: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The call fails, and has no effect.
    Refuse,
    /// The call takes effect, and then fails.
    LoseAnswer,
    /// The call fails, and takes effect later.
    LandLate,
    Delay,
    /// The call succeeds, and takes effect again later.
    Repeat,
    /// The call succeeds after this long.
    Latency(Duration),
}

/// Is given the name of each call's operation, such as `put`.
pub(crate) type Schedule = Arc<dyn Fn(&str) -> Option<Fault> + Send + Sync>;

impl Bucket {
    /// Each call that is given a [`Fault`] stays on its caller's thread, as a paused clock needs.
    pub fn in_memory() -> Self {
        Self::new(Arc::new([Arc::new(object_store::memory::InMemory::new()) as _]), None, "memory".into())
    }

    pub fn with_faults(self, schedule: impl Fn(&str) -> Option<Fault> + Send + Sync + 'static) -> Self {
        Self { faults: Some(Arc::new(schedule)), ..self }
    }
}

impl Fault {
    pub const ALL: [Self; 5] = [Self::Refuse, Self::LoseAnswer, Self::LandLate, Self::Delay, Self::Repeat];

    pub(crate) async fn apply<T, F>(self, attempt: impl Fn() -> F) -> crate::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, String>> + Send + 'static,
    {
        if matches!(self, Self::LandLate | Self::Repeat) {
            let late = attempt();
            tokio::spawn(async move {
                sleep(DELAY).await;
                late.await
            });
        }
        let injected = Err("an injected fault".to_owned());
        let outcome = match self {
            Self::Refuse | Self::LandLate => injected,
            Self::LoseAnswer => attempt().await.and(injected),
            Self::Repeat => attempt().await,
            Self::Latency(time) => {
                sleep(time).await;
                attempt().await
            }
            Self::Delay => {
                sleep(DELAY).await;
                attempt().await
            }
        };
        outcome.map_err(crate::Error::Failed)
    }
}
