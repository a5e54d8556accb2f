//! A connection whose two ends have proved who they are.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use model::{ProtocolVersion, Role};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::identity::{Identity, Peer, may_call, may_report_usage};
use crate::negotiation;

/// Short, because a fresh attempt gets through a healed network sooner than the kernel's backed-off one.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Bytes that the kernel holds unsent can't be overtaken, so it gets few.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// Ends a quiet connection half a minute after its peer's machine has gone. A paused peer's kernel still answers.
const KEEPALIVE: socket2::TcpKeepalive = socket2::TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);
/// The listener's first byte. It tells the caller that it was let in, and that the listener has read the
/// last of the handshake, so that plain bytes may follow.
const ADMITTED: u8 = b'+';
/// Neither HTTP nor TLS starts with this byte.
pub const SHARED_PORT_MARK: u8 = 0xfe;
/// Sent first on a connection that carries counts of usage, which a node makes beside its other one to a control node.
const USAGE_MARK: u8 = 0xfd;
/// The same for a worker's replica of its counts. Control nodes know it from protocol version 12.
const USAGE_REPLICA_MARK: u8 = 0xfc;

/// What a connection was made for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Whatever its two roles call for.
    General,
    Usage,
    UsageReplica,
}

/// Calls the node at `address`, which must prove that it belongs there. Gives up by itself within seconds.
pub async fn connect(identity: &Identity, address: SocketAddr) -> io::Result<Stream> {
    connect_after(&[], identity, address, Role::Worker).await
}

/// As [`connect`], to a port that serves strangers too. [`SHARED_PORT_MARK`] tells the two apart.
pub async fn connect_to_shared_port(identity: &Identity, address: SocketAddr) -> io::Result<Stream> {
    connect_after(&[SHARED_PORT_MARK], identity, address, Role::Frontend).await
}

/// As [`connect`], to a control node, which finds that the stream has [`Purpose::Usage`].
pub async fn connect_for_usage(identity: &Identity, address: SocketAddr) -> io::Result<Stream> {
    connect_after(&[USAGE_MARK], identity, address, Role::Control).await
}

/// The same for [`Purpose::UsageReplica`].
pub async fn connect_for_usage_replica(identity: &Identity, address: SocketAddr) -> io::Result<Stream> {
    connect_after(&[USAGE_REPLICA_MARK], identity, address, Role::Control).await
}

/// The listener's side of [`connect_to_shared_port`], for a socket whose first unread byte is the mark.
pub async fn admit_on_shared_port(identity: Identity, mut socket: TcpStream) -> io::Result<Stream> {
    socket.read_u8().await?;
    admit(identity, socket).await
}

async fn connect_after(
    prefix: &[u8],
    identity: &Identity,
    address: SocketAddr,
    role_if_unknown: Role,
) -> io::Result<Stream> {
    let name = identity.expected_at(address, role_if_unknown)?;
    let mut socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    let (connector, _) = identity.tls(prepare(&socket)?);
    let handshake = async {
        socket.write_all(prefix).await?;
        let tls = connector
            .connect(name, socket)
            .await
            .map_err(|error| negotiation::explain(error, identity.role(), address))?;
        let mut stream = Stream::after_handshake(tls.into())?;
        if !identity.may_answer_at(address, &stream.peer) {
            return Err(denied(format!("{} answers at {address}, which is not its own", stream.peer.name)));
        }
        match stream.read_u8().await {
            Ok(ADMITTED) => Ok(stream),
            _ => Err(denied(format!("{} did not admit this node", stream.peer.name))),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// The listener's side of [`connect`].
pub(crate) async fn admit(identity: Identity, mut socket: TcpStream) -> io::Result<Stream> {
    let (_, acceptor) = identity.tls(prepare(&socket)?);
    let handshake = async {
        let address = socket.peer_addr()?;
        let mut first = [0];
        socket.peek(&mut first).await?;
        let purpose = match (identity.role(), first) {
            (Role::Control, [USAGE_MARK]) => Purpose::Usage,
            (Role::Control, [USAGE_REPLICA_MARK]) => Purpose::UsageReplica,
            _ => Purpose::General,
        };
        if purpose != Purpose::General {
            socket.read_u8().await?;
        }
        let tls = acceptor
            .accept(socket)
            .await
            .map_err(|error| negotiation::explain(error, identity.role(), address))?;
        let mut stream = Stream { purpose, ..Stream::after_handshake(tls.into())? };
        let caller = stream.peer.role;
        let is_allowed = match purpose {
            Purpose::General => may_call(caller, identity.role()),
            Purpose::Usage => may_report_usage(caller),
            Purpose::UsageReplica => caller == Role::Worker,
        };
        if !is_allowed {
            return Err(denied(format!("{} may not call a {}", stream.peer.name, identity.role())));
        }
        stream.write_u8(ADMITTED).await?;
        stream.flush().await?;
        Ok(stream)
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Sets the socket's options, and says whether its bytes stay within this machine.
fn prepare(socket: &TcpStream) -> io::Result<bool> {
    socket.set_nodelay(true)?;
    let options = socket2::SockRef::from(socket);
    options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    options.set_tcp_keepalive(&KEEPALIVE)?;
    Ok(socket.local_addr()?.ip() == socket.peer_addr()?.ip())
}

fn denied(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

/// Bytes to and from an authenticated [`Peer`], encrypted unless both ends are on one machine.
pub struct Stream {
    peer: Peer,
    version: ProtocolVersion,
    transport: Transport,
    purpose: Purpose,
}

enum Transport {
    Plain(TcpStream),
    Encrypted(Box<TlsStream<TcpStream>>),
}

impl Stream {
    pub fn peer(&self) -> &Peer {
        &self.peer
    }

    /// The newest that both ends speak.
    pub fn version(&self) -> ProtocolVersion {
        self.version
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.transport, Transport::Encrypted(_))
    }

    /// For setting options.
    pub fn socket(&self) -> &TcpStream {
        match &self.transport {
            Transport::Plain(socket) => socket,
            Transport::Encrypted(tls) => tls.get_ref().0,
        }
    }

    /// Has this thread's event loop watch the socket, in place of the one that made the stream.
    pub fn move_to_this_thread(&mut self) -> io::Result<()> {
        let socket = match &mut self.transport {
            Transport::Plain(socket) => socket,
            Transport::Encrypted(tls) => tls.get_mut().0,
        };
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn after_handshake(tls: TlsStream<TcpStream>) -> io::Result<Self> {
        let (_, session) = tls.get_ref();
        let peer = session.peer_certificates().and_then(|chain| Peer::named_in(chain.first()?));
        let peer = peer.ok_or_else(|| denied("the peer's certificate names no node".into()))?;
        let agreed = session.alpn_protocol().and_then(negotiation::agreed);
        let (version, is_local) = agreed.ok_or_else(|| denied("the peer names no protocol".into()))?;
        let transport = match (is_local, tls) {
            (true, TlsStream::Client(tls)) => Transport::Plain(tls.into_inner().0),
            (true, TlsStream::Server(tls)) => Transport::Plain(tls.into_inner().0),
            (false, tls) => Transport::Encrypted(Box::new(tls)),
        };
        Ok(Self { peer, version, transport, purpose: Purpose::General })
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match &mut self.get_mut().transport {
            Transport::Plain(socket) => Pin::new(socket),
            Transport::Encrypted(tls) => Pin::new(tls),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match &mut self.get_mut().transport {
            Transport::Plain(socket) => Pin::new(socket).poll_read(cx, buffer),
            Transport::Encrypted(tls) => Pin::new(tls).poll_read(cx, buffer),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.writer().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.writer().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(cx)
    }
}
