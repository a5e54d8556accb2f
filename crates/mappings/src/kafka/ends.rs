//! Where a topic ends when a `LATEST` mapping is made, and whether it is still that topic when the mapping first reads it.

use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use model::{KafkaTopic, PartitionEnd, StartingPosition, TopicEnds};
use tokio::time::{Instant, timeout_at};

use super::cluster::{Cluster, partitions_of};
use super::codec::Refusal;
use super::connection::{Connection, EARLIEST, LATEST, Partition};
use super::fingerprint::Fingerprint;
use crate::poller::Poller;
use crate::tuning::{KAFKA_FINGERPRINTS_AT_ONCE, KAFKA_FINGERPRINTS_TIMEOUT};

const UNDECIDED: &str = "compaction has removed the record before LATEST, and brokers without topic IDs can't tell whether the topic \
                         was made anew; make the mapping again with AT_TIMESTAMP or TRIM_HORIZON";

/// A topic that does not exist yet has none.
pub async fn find(poller: Rc<Poller>, spec: KafkaTopic) -> Result<TopicEnds> {
    let (cluster, deadline) = (&Cluster::new(poller, &spec), Instant::now() + KAFKA_FINGERPRINTS_TIMEOUT);
    let topic = async |broker: &mut Connection| match cluster.metadata(broker).await {
        Err(error) if error.downcast_ref() == Some(&Refusal::UNKNOWN_TOPIC) => Ok((Vec::new(), None)),
        metadata => Ok((partitions_of(&metadata?)?, broker.topic_id(&spec.name).await?)),
    };
    let (partitions, topic_id) = cluster.ask_any(topic).await?;
    let offsets = cluster.offsets_at(&partitions, LATEST).await?;
    let describe = |(index, offset)| async move {
        let checksum = timeout_at(deadline, checksum_before(cluster, index, offset)).await;
        (index, PartitionEnd { offset, checksum: checksum.ok().and_then(Result::ok), topic_id })
    };
    Ok(stream::iter(offsets).map(describe).buffer_unordered(KAFKA_FINGERPRINTS_AT_ONCE).collect().await)
}

async fn checksum_before(cluster: &Cluster, index: i32, offset: i64) -> Result<u32> {
    if offset <= 0 {
        return Ok(Fingerprint::OF_NOTHING);
    }
    let (address, partition) = cluster.locate(index)?;
    let found = Fingerprint::at(&mut cluster.connect(&address).await?, partition, offset - 1).await?;
    Ok(found.map_or(Fingerprint::OF_NOTHING, |it| it.checksum))
}

/// Where to start in a partition that has no committed offset. Kafka deletes a group's offsets with their topic.
pub async fn start(
    leader: &mut Connection,
    partition: Partition<'_>,
    spec: &KafkaTopic,
    end: PartitionEnd,
) -> Result<i64> {
    if end.offset <= 0 {
        return Ok(0);
    }
    let found = Fingerprint::at(leader, partition, end.offset - 1).await?;
    let has_same_record = found.zip(end.checksum).map(|(found, stored)| found.checksum == stored);
    let has_same_id = partition.topic_id.zip(end.topic_id).map(|(found, stored)| found == stored);
    let from = match (has_same_id, has_same_record, spec.start) {
        (Some(false), ..) | (_, Some(false), _) => EARLIEST,
        (_, None, _) if is_before(leader, partition, end.offset).await? => EARLIEST,
        // With nothing to compare, only timestamps can show that records before the end are new.
        (None, None, StartingPosition::Latest(unix_ms)) => unix_ms as i64,
        _ => return Ok(end.offset),
    };
    let start =
        leader.offsets_at(&[partition], from).await?.first().map_or(end.offset, |it| it.1.min(end.offset));
    if from != EARLIEST && found.is_none() {
        ensure!(start <= oldest(leader, partition).await?, UNDECIDED);
    }
    Ok(start)
}

pub async fn oldest(leader: &mut Connection, partition: Partition<'_>) -> Result<i64> {
    Ok(leader.offsets_at(&[partition], EARLIEST).await?.first().context("the partition has no start")?.1)
}

/// Whether the partition's end is now before that offset.
pub async fn is_before(leader: &mut Connection, partition: Partition<'_>, offset: i64) -> Result<bool> {
    Ok(leader.offsets_at(&[partition], LATEST).await?.first().is_some_and(|(_, end)| *end < offset))
}
