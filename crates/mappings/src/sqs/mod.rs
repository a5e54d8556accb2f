//! Polls one SQS queue. Each [`Lane`] receives a batch, runs it and deletes it, and there are as many as the queue keeps busy.
//!
//! SQS itself keeps a FIFO group's order: it hands out no more of a group while some of it is in flight.

pub mod client;
mod lane;
mod visibility;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use client::endpoint;
use client::{Client, Refusal};
use lane::Lane;
use model::SqsQueue;
use serde::Deserialize;
use serde_json::json;
use visibility::Visibility;

use crate::orphans;
use crate::poller::{Backoff, Poller};
use crate::status::Part;
use crate::tuning::{
    REFRESH_INTERVAL, REVIEW_INTERVAL, SQS_DEFAULT_CONCURRENCY, SQS_RECEIVERS, SQS_SLACK_LASTS,
    SQS_SLOW_TRANSFER, TAKEOVER_TIME,
};

/// SQS's own limit.
const MAX_VISIBILITY_S: u64 = 12 * 3600;

/// What a queue's lanes share.
struct Queue {
    poller: Rc<Poller>,
    name: SqsQueue,
    arn: String,
    url: String,
    visibility_timeout: Cell<Duration>,
    orphans: Rc<Cell<u32>>,
    /// The lanes that are gathering a batch.
    receivers: Cell<u32>,
    /// How many the link to the queue can keep busy. With more, messages would become visible again while on their way.
    wanted_receivers: Cell<u32>,
    /// How long the last answer with messages took, from its first byte to its last.
    transfer_time: Cell<Duration>,
    /// When a lane was last late to hide or delete its messages.
    late_at: Cell<Option<Instant>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Found {
    queue_url: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Described {
    attributes: BTreeMap<String, String>,
}

pub async fn poll(poller: Rc<Poller>, name: SqsQueue) {
    let assumed = orphans::takeover_within(&poller, TAKEOVER_TIME).and(poller.spec().mapping.max_concurrency);
    let (mut backoff, orphans) = (Backoff::default(), Rc::new(Cell::new(assumed.unwrap_or(0))));
    let poll = async {
        while let Err(error) = open_and_watch(&poller, &name, &orphans).await {
            poller.status.broker_failed(Part::Broker, &error);
            tokio::time::sleep(backoff.next()).await;
        }
    };
    poller
        .unless_stopped(async { tokio::join!(poll, orphans::follow(&poller, Instant::now(), &orphans)) })
        .await;
}

/// Fails only before the first lane has started.
async fn open_and_watch(poller: &Rc<Poller>, name: &SqsQueue, orphans: &Rc<Cell<u32>>) -> Result<()> {
    let mut client = Client::new(poller.clone());
    let request = json!({ "QueueName": name.name, "QueueOwnerAWSAccountId": name.account });
    let url = match client.call("GetQueueUrl", &request).await {
        Ok(Found { queue_url }) => queue_url,
        // Lambda's own policy for SQS does not allow the call. The next call shows any other cause.
        Err(error) if Refusal::is_final(&error) => {
            let server = endpoint(name, &poller.access().mapping)?.0.to_string();
            format!("{}/{}/{}", server.trim_end_matches('/'), name.account, name.name)
        }
        Err(error) => return Err(error),
    };
    anyhow::ensure!(url.len() <= 2048, "the queue's URL is too long");
    let queue = Rc::new(Queue {
        poller: poller.clone(),
        name: name.clone(),
        arn: name.arn(),
        url,
        visibility_timeout: Cell::default(),
        orphans: orphans.clone(),
        receivers: Cell::new(0),
        wanted_receivers: Cell::new(1),
        transfer_time: Cell::default(),
        late_at: Cell::default(),
    });
    queue.refresh(&mut client).await?;
    // The mapping may have been disabled by a change that this dispatcher has yet to hear of.
    poller.current_spec().await;
    // Lanes start one another, but a limit may be raised, or an earlier poller's lanes end, while none is receiving.
    let keep_receiving = async {
        loop {
            if queue.receivers.get() == 0 {
                Lane::start(&queue);
            }
            tokio::time::sleep(4 * REVIEW_INTERVAL).await;
        }
    };
    let watch = async {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            if let Err(error) = queue.refresh(&mut client).await {
                poller.status.broker_failed(Part::Broker, &error);
            }
        }
    };
    tokio::select! {
        never = keep_receiving => never,
        never = watch => never,
    }
}

impl Queue {
    fn max_lanes(&self) -> u32 {
        let spec = self.poller.spec();
        spec.mapping
            .max_concurrency
            .unwrap_or(SQS_DEFAULT_CONCURRENCY)
            .saturating_sub(self.orphans.get())
            .min(spec.room)
    }

    fn visibility(&self) -> Visibility {
        Visibility {
            of_queue: self.visibility_timeout.get(),
            function_timeout: self.poller.spec().timeout,
            is_fifo: self.name.is_fifo(),
            is_late: self.late_at.get().is_some_and(|at| at.elapsed() < SQS_SLACK_LASTS),
            transfer_time: self.transfer_time.get(),
        }
    }

    /// Additive increase and multiplicative decrease, as in TCP.
    fn note_transfer(&self, time: Duration) {
        self.transfer_time.set(time);
        let adapt = |wanted: u32| if time > SQS_SLOW_TRANSFER { wanted / 2 } else { wanted + 1 };
        self.wanted_receivers.update(|wanted| adapt(wanted).clamp(1, SQS_RECEIVERS));
    }

    async fn refresh(&self, client: &mut Client) -> Result<()> {
        let names = ["VisibilityTimeout", "ApproximateNumberOfMessages"];
        let request = json!({ "QueueUrl": self.url, "AttributeNames": names });
        let Described { attributes } = client.call("GetQueueAttributes", &request).await?;
        let [visibility_s, waiting] = names.map(|name| {
            attributes
                .get(name)
                .and_then(|it| it.parse::<u64>().ok())
                .with_context(|| format!("the queue has no {name}"))
        });
        self.visibility_timeout.set(Duration::from_secs(visibility_s?.min(MAX_VISIBILITY_S)));
        self.poller.status.set_lag(waiting?);
        self.poller.status.succeeded(Part::Broker);
        Ok(())
    }
}
