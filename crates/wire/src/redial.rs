//! Keeping a link to a peer: dialling again, less and less often, whenever it is lost.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use model::{LinkMessage, Role};
use tokio::time::{Instant, sleep};

use crate::peers::{Entry, MIN_LIFE, State};
use crate::{Identity, Limits, Receiver, Sender, connect, link};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(400);

/// Runs `session` on a link to `address`, and on a new one whenever it returns. Drop the future to stop.
pub async fn keep_linked<Out: LinkMessage, In: LinkMessage>(
    identity: &Identity,
    address: SocketAddr,
    limits: Limits,
    mut session: impl AsyncFnMut(Sender<Out>, Receiver<In>),
) -> Infallible {
    let mut pause = FIRST_PAUSE;
    let mut last_failure = None;
    let entry = Entry::new(identity.role_at(address).unwrap_or(Role::Worker));
    loop {
        match connect(identity, address).await {
            Ok(stream) => {
                last_failure = None;
                let linked = Instant::now();
                let (sender, receiver) = link(stream, limits);
                entry.set(State::Linked(linked.into_std()));
                session(sender, receiver).await;
                entry.set(if linked.elapsed() < MIN_LIFE { State::Rejected } else { State::Unanswered });
                if linked.elapsed() > MAX_PAUSE {
                    pause = FIRST_PAUSE;
                }
            }
            Err(error) => {
                entry.set(State::after(&error));
                if last_failure.replace(error.kind()) != Some(error.kind()) {
                    tracing::info!(%address, %error, "can't reach a peer; will keep trying");
                }
            }
        }
        // Jitter, so that the callers of a restarted node don't all return together.
        sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = (pause * 2).min(MAX_PAUSE);
    }
}
