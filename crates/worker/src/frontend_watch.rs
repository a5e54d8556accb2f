//! A failure detector for the front-ends that functions' connections are relayed to.
//!
//! A front-end that is paused, or whose machine is lost, closes no socket, and a function would wait on it until its timeout.
//! A relayed connection may rightly be quiet for as long. So while there is any, a link beside it carries heartbeats.
//!
//! Each heartbeat is answered with a lease: a time before which we reset nothing. The front-end lets no call begin after that.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;

use lease::time::at_least;
use model::{Time, WatchId};
use rustc_hash::FxHashMap;
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use wire::{Identity, Limits};

const LIMITS: Limits = Limits { max_buffered_bytes: 4 << 10, silence: Duration::from_secs(2) };
const REDIAL_INTERVAL: Duration = Duration::from_millis(400);
/// Longer than a connection and its handshake may take.
const LINK_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Default)]
pub struct FrontendWatches(RefCell<FxHashMap<SocketAddr, Weak<Watch>>>);

pub struct Watch {
    pub id: WatchId,
    state: watch::Receiver<State>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unlinked,
    Linked,
    Silent,
}

impl FrontendWatches {
    pub async fn linked_to(&self, identity: &Identity, address: SocketAddr) -> io::Result<Rc<Watch>> {
        let watch = self.of(identity, address);
        watch.linked().await.map(|()| watch)
    }

    /// All connections to one front-end share one link, which closes when none is left.
    fn of(&self, identity: &Identity, address: SocketAddr) -> Rc<Watch> {
        let mut watches = self.0.borrow_mut();
        let running = watches.get(&address).and_then(Weak::upgrade);
        running.filter(|it| *it.state.borrow() != State::Silent).unwrap_or_else(|| {
            let (id, (report, state)) = (WatchId(rand::random()), watch::channel(State::Unlinked));
            spawn_local(follow(identity.clone(), address, id, report));
            let watch = Rc::new(Watch { id, state });
            watches.insert(address, Rc::downgrade(&watch));
            watch
        })
    }
}

impl Watch {
    /// No call may be relayed sooner, since a front-end that begins to stop accepts no link.
    async fn linked(&self) -> io::Result<()> {
        match timeout(LINK_TIMEOUT, self.state.clone().wait_for(|it| *it == State::Linked)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(ErrorKind::TimedOut.into()),
        }
    }

    /// By then the front-end's last lease has expired.
    pub async fn falls_silent(&self) {
        _ = self.state.clone().wait_for(|it| *it == State::Silent).await;
    }
}

/// A link that is closed or refused is no silence. A function may have yet to read the last answer of a front-end that has stopped.
async fn follow(identity: Identity, address: SocketAddr, id: WatchId, state: watch::Sender<State>) {
    let mut promised_until = Time::default();
    while !state.is_closed()
        && let Err(error) = listen(&identity, address, id, &state, &mut promised_until).await
    {
        state.send_replace(State::Unlinked);
        if let ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable = error.kind()
        {
            sleep(promised_until - wire::now()).await;
            state.send_replace(State::Silent);
            return tracing::warn!(%address, %error, "a front-end is silent; resetting functions' connections to it");
        }
        sleep(REDIAL_INTERVAL).await;
    }
}

/// Succeeds when no connection is left.
async fn listen(
    identity: &Identity,
    address: SocketAddr,
    id: WatchId,
    state: &watch::Sender<State>,
    promised_until: &mut Time,
) -> io::Result<()> {
    let mut stream = wire::connect_to_shared_port(identity, address).await?;

    // An empty greeting, which names no function.
    stream.write_all(&[&[0, 0], &id.0.to_be_bytes()[..]].concat()).await?;
    let (sender, mut receiver) = wire::link::<Time, Time>(stream, LIMITS);
    loop {
        tokio::select! {
            sent = receiver.recv() => sender.send(&(sent? + at_least(LIMITS.silence))),
            () = state.closed() => break,
        }
        *promised_until = wire::now() + LIMITS.silence;
        state.send_if_modified(|it| std::mem::replace(it, State::Linked) != State::Linked);
    }
    // Nothing was reset, so the call of a function that hung up may begin at any time, as any client's may.
    sender.send(&Time(u64::MAX));
    Ok(())
}
