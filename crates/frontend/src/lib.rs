//! The front-end: Lambda's API over HTTP/1.1 and HTTP/2.
//!
//! It checks each request's signature, runs invokes through the [`invoker`], and passes every other call
//! to a control node. It keeps nothing that it can't load again.
//!
//! One thread accepts connections and deals them out. Each serving thread has its own [`Gateway`], with its
//! own links, caches and budget, so that a request never crosses threads or takes a lock.

mod admission;
mod auth;
mod body;
mod calling_function;
mod console;
mod descriptors;
mod directory;
mod error;
mod foreign_errors;
mod function_rights;
mod function_secrets;
mod gateway;
mod invoke;
mod key_uses;
mod links;
mod protocols;
pub mod proxy;
mod relays;
pub mod route;
mod server;
mod steering;
mod streaming;
mod timing;
mod tls;
pub mod url;

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use catalog::Mirror;
use event_log::EventQueue;
use model::NodeConfig;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::admission::accept_queue::{self, AcceptSender, Accepted};
use crate::descriptors::Shares;
use crate::gateway::Gateway;

pub async fn run(config: NodeConfig) -> anyhow::Result<()> {
    let shares @ Shares { threads: count, connections: max_connections, calls } = Shares::of(&config);
    let mirror = Mirror::start_or_resume(&config).await?;
    mirror.until_version_is_spoken(&config).await?;
    let events = EventQueue::connect(&config)?;
    let listener = wire::listen(config.node.address)?;

    let mut link_threads = links::spawn_link_threads(&config)?.into_iter().cycle();
    let (report, mut reports) = mpsc::channel(count);
    let mut threads = Vec::new();
    for index in 0..count {
        let (handover, arrivals) = accept_queue::channel(shares.waiting());
        threads.push(Thread { handover, load: Arc::default() });
        let (config, mirror, events, report) =
            (config.clone(), mirror.clone(), events.clone(), report.clone());
        let link_thread = link_threads.next();
        std::thread::Builder::new().name(format!("serve-{index}")).spawn(move || {
            let serve = || {
                wire::event_loop()?.block_on(async {
                    let gateway = Rc::new(Gateway::new(&config, mirror, events, link_thread, calls)?);
                    let _ = report.try_send(Ok(()));
                    // As a task, it waits for the thread's other tasks whenever it yields.
                    tokio::task::spawn_local(server::serve(gateway, arrivals, max_connections)).await?;
                    anyhow::Ok(())
                })
            };
            if let Err(error) = serve() {
                let _ = report.try_send(Err(error));
            }
        })?;
    }
    drop(report);
    let mut terminate = signal(SignalKind::terminate())?;
    for _ in 0..count {
        reports.recv().await.context("a serving thread died as it started")??;
    }
    metrics::gauge!(model::READY_GAUGE).set(1);
    tracing::info!(address = %config.node.address, threads = count, max_connections, "serving");
    let stopping = async {
        terminate.recv().await;
        usage::hurry();
        metrics::gauge!(model::READY_GAUGE).set(0);
    };
    deal(listener, threads, stopping).await?;
    tracing::info!("stopping, once every request has its answer");
    // Each thread holds a sender until it has finished.
    reports.recv().await;
    Ok(())
}

struct Thread {
    handover: AcceptSender,
    /// Each of the thread's connections holds a clone.
    load: Arc<()>,
}

/// Gives each connection to the thread that has fewest. The kernel's `SO_REUSEPORT` would go by a hash,
/// which is uneven when a few HTTP/2 connections carry all the load.
async fn deal(listener: TcpListener, threads: Vec<Thread>, until: impl Future) -> anyhow::Result<()> {
    let hand_over = async |socket, peer: SocketAddr| {
        let thread = threads.iter().min_by_key(|thread| Arc::strong_count(&thread.load));
        let thread = thread.context("there is no serving thread")?;
        let accepted = Accepted { socket, peer: peer.ip(), at: Instant::now(), load: thread.load.clone() };
        thread.handover.send(accepted).await
    };
    let mut until = std::pin::pin!(until);
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            _ = &mut until => break,
        };
        match accepted.and_then(|(socket, peer)| Ok((socket.into_std()?, peer))) {
            Ok((socket, peer)) => hand_over(socket, peer).await?,
            Err(error) => {
                tracing::warn!(%error, "can't accept connections");
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    }
    // Closing the listener resets its backlog. Only the kernel knows whether that is empty: after a pause, the event
    // loop may see the signal before it sees the connections.
    let listener = listener.into_std()?;
    while let Ok((socket, peer)) = listener.accept() {
        socket.set_nonblocking(true)?;
        hand_over(socket, peer).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connections_that_the_event_loop_has_not_noticed_are_still_accepted_on_stopping() {
        let listener = wire::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let (handover, mut arrivals) = accept_queue::channel(10);
        let mut clients = Vec::new();
        let connect_and_stop =
            async { clients.extend([address; 3].map(|it| std::net::TcpStream::connect(it).unwrap())) };

        deal(listener, vec![Thread { handover, load: Arc::default() }], connect_and_stop).await.unwrap();

        for expected in [true, true, true, false] {
            assert_eq!(arrivals.next(|_| None).await.is_some(), expected);
        }
    }
}
