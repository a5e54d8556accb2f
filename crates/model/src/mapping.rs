//! Lambda's event source mappings, which feed a function from a queue or topic on the tenant's own broker.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Destination;

/// Its name is its UUID.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mapping {
    pub function: Destination,
    pub source: MappingSource,
    /// Each is a secret's ARN, but for [`BrokerAccess::VirtualHost`].
    pub access: BTreeMap<BrokerAccess, String>,
    pub is_enabled: bool,
    pub batch_size: u32,
    pub window_s: u32,
    /// EventBridge patterns. A message must match one, if there are any.
    pub filters: Vec<String>,
    pub reports_item_failures: bool,
    pub max_concurrency: Option<u32>,
    pub tags: BTreeMap<String, String>,
    pub modified_unix_ms: u64,
    /// A Kafka mapping's, until `window_s` is set.
    #[serde(default)]
    pub has_default_window: bool,
}

impl Mapping {
    /// Lambda's, which no call can ask for.
    const DEFAULT_KAFKA_WINDOW: Duration = Duration::from_millis(500);

    pub fn window(&self) -> Duration {
        if self.has_default_window {
            Self::DEFAULT_KAFKA_WINDOW
        } else {
            Duration::from_secs(self.window_s.into())
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MappingSource {
    Sqs(SqsQueue),
    Kafka(KafkaTopic),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqsQueue {
    pub region: String,
    pub account: String,
    pub name: String,
}

impl SqsQueue {
    pub fn parse(arn: &str) -> Option<Self> {
        let [region, account, name] = arn.strip_prefix("arn:aws:sqs:")?.split(':').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let is_valid = crate::is_name(region, 32)
            && crate::is_name(account, 32)
            && crate::is_name(name.strip_suffix(".fifo").unwrap_or(name), 80);
        is_valid.then(|| Self { region: region.into(), account: account.into(), name: name.into() })
    }

    pub fn arn(&self) -> String {
        format!("arn:aws:sqs:{}:{}:{}", self.region, self.account, self.name)
    }

    pub fn is_fifo(&self) -> bool {
        self.name.ends_with(".fifo")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KafkaTopic {
    /// Each is `HOST:PORT`.
    pub brokers: Vec<String>,
    pub name: String,
    /// Under which offsets are committed.
    pub group: String,
    /// For a partition that has no committed offset.
    pub start: StartingPosition,
    /// What [`StartingPosition::Latest`] stands for, from cluster version 11. Any other partition was added later.
    #[serde(default)]
    pub ends_at_creation: Option<BTreeMap<i32, i64>>,
    /// See [`PartitionEnd::checksum`].
    #[serde(default)]
    pub end_checksums: BTreeMap<i32, u32>,
    /// See [`PartitionEnd::topic_id`].
    #[serde(default)]
    pub id_at_creation: Option<Uuid>,
}

impl KafkaTopic {
    pub fn with_ends(self, ends: &TopicEnds) -> Self {
        Self {
            ends_at_creation: Some(ends.iter().map(|(index, end)| (*index, end.offset)).collect()),
            end_checksums: ends.iter().filter_map(|(index, end)| Some((*index, end.checksum?))).collect(),
            id_at_creation: ends.values().find_map(|end| end.topic_id),
            ..self
        }
    }

    pub fn end_at_creation(&self, partition: i32) -> Option<PartitionEnd> {
        let offset = *self.ends_at_creation.as_ref()?.get(&partition)?;
        Some(PartitionEnd {
            offset,
            checksum: self.end_checksums.get(&partition).copied(),
            topic_id: self.id_at_creation,
        })
    }
}

/// By partition.
pub type TopicEnds = BTreeMap<i32, PartitionEnd>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartitionEnd {
    pub offset: i64,
    /// Of what is just before the offset, if it could be read in time. It tells this log from one that has replaced it.
    pub checksum: Option<u32>,
    /// It tells this topic from a later one of the same name. Brokers before Kafka 2.8 give none.
    pub topic_id: Option<Uuid>,
}

/// One of a topic's partitions, or with 0 any one of the runs that a queue may have at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MappingLane {
    /// Names the mapping, or its consumer group.
    pub mapping: String,
    pub partition: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StartingPosition {
    TrimHorizon,
    /// With the time at which the mapping was made.
    Latest(u64),
    AtTimestamp(u64),
}

/// The types of Lambda's `SourceAccessConfiguration` that we have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum BrokerAccess {
    /// SASL/PLAIN for Kafka. For SQS, an access key's ID and secret.
    BasicAuth,
    #[serde(rename = "SASL_SCRAM_256_AUTH")]
    SaslScram256Auth,
    #[serde(rename = "SASL_SCRAM_512_AUTH")]
    SaslScram512Auth,
    ClientCertificateTlsAuth,
    ServerRootCaCertificate,
    /// The URL of an SQS server other than AWS's.
    VirtualHost,
}
