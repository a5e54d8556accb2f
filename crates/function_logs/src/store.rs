//! Serves requests from the shards that this node holds, and takes over any other that it is asked for.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::timeout;
use wire::report_failure;

use crate::batch::{Batch, Source};
use crate::heads::Receipt;
use crate::holder::Holder;
use crate::messages::{Reply, Request};
use crate::reader::Gap;
use crate::shard::{Position, Shard};
use crate::storage::Storage;
use crate::tuning::{APPEND_TIMEOUT, READ_TIMEOUT, SHARDS};
use crate::{compaction, page, streams};

pub struct Store {
    pub storage: Arc<Storage>,
    holders: [Arc<Mutex<Option<Arc<Holder>>>>; SHARDS],
}

impl Store {
    pub fn new(storage: Arc<Storage>) -> Self {
        Self { storage, holders: Default::default() }
    }

    pub async fn serve(&self, request: &Request, payload: &Bytes) -> Reply {
        if let Request::Heads(theirs) = request {
            self.storage.heads.merge(theirs);
        }
        let Some(shard) = request.shard() else { return Reply::Heads(self.storage.heads.all()) };
        let batches = match request {
            &Request::Append { source, .. } => decode(shard, source, payload),
            _ => Ok(Vec::new()),
        };
        let batches = match batches {
            Ok(batches) => batches,
            Err(error) => {
                report_failure("serve_logs", "bucket", &error);
                return Reply::Failed(error.to_string());
            }
        };
        self.storage.notice_pause();
        let mut pending = self.storage.backlogs[shard.index()].begin_append(&batches);
        let reply = self.serve_shard(shard, request, &batches).await;
        pending.iter_mut().for_each(|it| it.is_stored = matches!(reply, Reply::Stored(..)));
        reply
    }

    async fn serve_shard(&self, shard: Shard, request: &Request, batches: &[Batch]) -> Reply {
        let (limit, if_late) = match request {
            Request::Append { .. } => (APPEND_TIMEOUT, "The bucket is slow or full"),
            _ => (READ_TIMEOUT, "The log could not be read in time. Retry later, or read a shorter range"),
        };
        let attempts = async {
            loop {
                let holder = match self.holder(shard).await {
                    Ok(holder) => holder,
                    Err(error) => {
                        tracing::info!(shard = shard.index(), "can't take over a shard of logs: {error:#}");
                        return Reply::Unavailable;
                    }
                };
                match attempt(&holder, request, batches).await {
                    Ok(reply) => return reply,
                    Err(_) if holder.has_ended() => {}
                    Err(_) if *self.storage.is_cut_off.borrow() => return Reply::Unavailable,
                    Err(error) => {
                        report_failure("serve_logs", "bucket", &error);
                        let other = "Part of the log is missing, damaged or out of reach; retry later";
                        return Reply::Failed(error.downcast_ref().map_or(other.into(), Gap::to_string));
                    }
                }
            }
        };
        let mut is_cut_off = self.storage.is_cut_off.subscribe();
        tokio::select! {
            biased;
            _ = is_cut_off.wait_for(|it| *it) => Reply::Unavailable,
            reply = timeout(limit, attempts) => reply.unwrap_or_else(|_| Reply::Failed(if_late.into())),
        }
    }

    pub async fn holder(&self, shard: Shard) -> Result<Arc<Holder>> {
        let mut slot = self.holders[shard.index()].clone().lock_owned().await;
        if let Some(holder) = slot.as_ref().filter(|holder| !holder.has_ended()) {
            return Ok(holder.clone());
        }
        let takeover = Holder::take_over(self.storage.clone(), shard);
        // It goes on if the request is given up, or a slow bucket would never let one finish.
        tokio::spawn(async move { Ok(slot.insert(takeover.await.inspect(compaction::start)?).clone()) })
            .await?
    }
}

fn decode(shard: Shard, source: Source, payload: &[u8]) -> Result<Vec<Batch>> {
    let mut batches: Vec<Batch> = postcard::from_bytes(payload)?;
    for batch in &mut batches {
        ensure!(batch.is_valid() && Shard::of(batch.log) == shard, "a worker sent a malformed batch");
        batch.source = source;
    }
    Ok(batches)
}

async fn attempt(holder: &Holder, request: &Request, sent: &[Batch]) -> Result<Reply> {
    let backlog = &holder.storage.backlogs[holder.shard.index()];
    match request {
        &Request::Append { shard, source } => {
            let over_quota = holder.append(sent.to_vec(), source == Source::MIGRATION).await?;
            // A worker must not learn the ID of any other log.
            let functions = sent.iter().map(|batch| (batch.log, batch.function.clone()));
            let own = functions.filter(|function| over_quota.contains(function)).collect();
            Ok(Reply::Stored(own, Receipt::new(&holder.storage, shard)))
        }
        Request::Page(query) => {
            // A token gets late lines with a later page.
            if query.cursor.is_none() && query.arrived_since == Position::default() {
                backlog.catch_up(query.until_ms).await?;
            }
            holder.check_claim().await?;
            Ok(Reply::Page(page::read(holder, query.clone()).await?.into()))
        }
        Request::Streams(query) => {
            backlog.catch_up(query.until_ms).await?;
            holder.check_claim().await?;
            streams::read(holder, query.clone()).await.map(Reply::Streams)
        }
        _ => unreachable!("it is for no shard"),
    }
}
