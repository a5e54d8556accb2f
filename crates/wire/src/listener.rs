//! Accepting peers, while strangers and the slow wait apart.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use model::Role;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::{AbortHandle, JoinSet};

use crate::Identity;
use crate::stream::{Stream, admit};

/// Beyond this many unfinished handshakes the oldest is dropped, so that idle connections can't lock peers out.
const MAX_HANDSHAKES: usize = 1024;

pub struct Listener {
    identity: Identity,
    socket: TcpListener,
    handshakes: JoinSet<io::Result<Stream>>,
    oldest_first: VecDeque<AbortHandle>,
}

impl Listener {
    /// Must be called inside a tokio runtime.
    pub fn bind(identity: &Identity, address: SocketAddr) -> io::Result<Self> {
        Ok(Self {
            identity: identity.clone(),
            socket: listen(address)?,
            handshakes: JoinSet::new(),
            oldest_first: VecDeque::new(),
        })
    }

    /// The next peer that has proved a role which may call this node. Cancelling this loses nothing.
    pub async fn accept(&mut self) -> (Role, Stream) {
        loop {
            tokio::select! {
                Some(handshake) = self.handshakes.join_next() => match handshake {
                    Ok(Ok(stream)) => return (stream.peer().role, stream),
                    Ok(Err(error)) => tracing::debug!(%error, "turned a caller away"),
                    Err(_dropped_as_oldest) => {}
                },
                accepted = self.socket.accept() => match accepted {
                    Ok((socket, _)) => {
                        self.make_room();
                        let handshake = self.handshakes.spawn(admit(self.identity.clone(), socket));
                        self.oldest_first.push_back(handshake);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "can't accept connections");
                        tokio::time::sleep(Duration::from_millis(50)).await;
                    }
                },
            }
        }
    }

    fn make_room(&mut self) {
        self.oldest_first.retain(|handshake| !handshake.is_finished());
        if self.oldest_first.len() >= MAX_HANDSHAKES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            oldest.abort();
        }
    }
}

/// A listening socket that can be bound again straight after a crash, with a backlog for a stampede.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(1 << 16));
    listener.map_err(|error| io::Error::new(error.kind(), format!("listening on {address}: {error}")))
}
