//! One thread's connections, from their first byte to their close.

use std::io;
use std::rc::Rc;

use tokio::net::TcpStream;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{MissedTickBehavior, interval};

use crate::admission::accept_queue::{AcceptQueue, Accepted};
use crate::admission::arrival::{Socket, TimedSocket};
use crate::admission::connections::{Connection, Connections};
use crate::admission::refusal::{linger, refuse};
use crate::admission::timers::read_timeout;
use crate::admission::tuning::{HANDSHAKE_TIMEOUT, MEMORY_CHECK_INTERVAL};
use crate::gateway::Gateway;
use crate::protocols::Protocols;
use crate::{calling_function, relays};

const TLS_HANDSHAKE_RECORD: u8 = 0x16;
/// A front-end that is cut off keeps a worker waiting this long, by when that has tried another. If none is better, it still serves.
const DELAY_WHILE_CUT_OFF: std::time::Duration = std::time::Duration::from_millis(500);

/// Returns when no more connections can arrive, and the last has had its answers.
pub async fn serve(gateway: Rc<Gateway>, mut arrivals: AcceptQueue, max_connections: usize) {
    spawn_local(crate::key_uses::report(gateway.clone()));
    let http = Rc::new(Protocols::new(gateway.clone()));
    let mut connections = Connections::new(max_connections);
    let open = metrics::gauge!("lanternfish_frontend_connections");
    let (mut in_this_iteration, mut lacked_owners) = (0, true);
    let mut memory_check = interval(MEMORY_CHECK_INTERVAL);
    memory_check.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let holder_of = |key_id: &str| gateway.directory.catalog().keys.get(key_id).map(|key| key.holder);
    loop {
        let accepted = tokio::select! {
            biased;
            _ = memory_check.tick() => {
                connections.evict_hoarders(&gateway.memory);
                // An invoke would wait here for its whole timeout. Connections that come all the same have found no better front-end.
                let lacks_owners = gateway.steering.lacks_owners();
                if !std::mem::replace(&mut lacked_owners, lacks_owners) && lacks_owners {
                    connections.dismiss_functions();
                }
                continue;
            }
            arrival = arrivals.next(holder_of) => match arrival {
                Some(accepted) => accepted,
                None => break,
            },
        };
        let is_refused = accepted.is_overdue() && refuse(&accepted.socket);
        let Accepted { socket, peer, load, .. } = accepted;
        let Some(connection) = connections.admit(peer) else { continue };
        let (gateway, http, open) = (gateway.clone(), http.clone(), open.clone());
        spawn_local(async move {
            open.increment(1);
            let served = async {
                if is_refused {
                    linger(tokio::net::TcpStream::from_std(socket)?).await
                } else {
                    greet(socket, &http, &gateway, &connection).await
                }
            };
            tokio::select! {
                biased;
                () = connection.evicted() => {}
                ended = served => {
                    tracing::debug!(peer = %connection.peer, ?ended, "a connection ended");
                }
            }
            connection.close();
            open.decrement(1);
            drop(load);
        });
        in_this_iteration += usize::from(!is_refused);
        if in_this_iteration >= connections.max_new_per_iteration() {
            in_this_iteration = 0;
            yield_now().await;
        }
    }
    connections.drain().await;
}

/// One port serves TLS, plain HTTP, and workers that relay their functions' calls. The first byte tells which it is.
async fn greet(
    socket: std::net::TcpStream,
    http: &Protocols,
    gateway: &Rc<Gateway>,
    connection: &Rc<Connection>,
) -> io::Result<()> {
    let socket = TcpStream::from_std(socket)?;
    socket.set_nodelay(true)?;
    connection.socket.set(Some(Socket::new(&socket)));
    connection.is_local.set(socket.local_addr()?.ip() == connection.peer);
    connection.is_trusted_proxy.set(gateway.trusts(connection.peer));
    let mut first = [0];
    read_timeout(HANDSHAKE_TIMEOUT, socket.peek(&mut first)).await?;
    if first == [wire::SHARED_PORT_MARK] {
        return Box::pin(async {
            if gateway.steering.is_cut_off() {
                tokio::time::sleep(DELAY_WHILE_CUT_OFF).await;
            }
            let handshake = connection.handshake(calling_function::accept(gateway.identity.clone(), socket));
            let (function, stream) = read_timeout(HANDSHAKE_TIMEOUT, handshake).await?;
            let Some(function) = function else { return relays::send_heartbeats(stream, connection).await };
            if let Some(watch) = function.watch {
                connection.relay_lease.get_or_init(|| relays::lease_of(watch));
            }
            connection.uses_tls.set(stream.is_encrypted());
            connection.function.get_or_init(|| function.into());
            http.converse(TimedSocket::new(stream, connection, &gateway.stalls), connection).await
        })
        .await;
    }
    let socket = TimedSocket::new(socket, connection, &gateway.stalls);
    if first != [TLS_HANDSHAKE_RECORD] {
        return http.converse(socket, connection).await;
    }
    // Boxed, so that plain connections don't carry room for TLS.
    Box::pin(async {
        let handshake = connection.handshake(gateway.tls.accept(socket));
        let socket = read_timeout(HANDSHAKE_TIMEOUT, handshake).await?;
        connection.uses_tls.set(true);
        connection.note_handshake();
        http.converse(socket, connection).await
    })
    .await
}
