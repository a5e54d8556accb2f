//! Lists and resets sockets through the kernel's `sock_diag` interface, as `ss` does. See sock_diag(7).

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};

use netlink_packet_core::{NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload, Nla as _};
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags};
use netlink_packet_sock_diag::{
    AF_INET, AF_INET6, SOCK_DESTROY, SOCK_DIAG_BY_FAMILY, SockDiagMessage, TCP_LISTEN,
};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const INET_DIAG_CGROUP_ID: u16 = 21;

#[derive(Clone, Default)]
pub struct Socket {
    pub is_tcp: bool,
    /// It has not been accepted yet, or has been closed.
    pub is_orphan: bool,
    /// For a listener, how many connections wait to be accepted.
    pub backlog: u64,
    /// That of the process that made it, in version 2.
    pub cgroup_id: u64,
    pub received: Queue,
    pub unsent: Queue,
    /// Charged to its cgroup ahead of need.
    pub reserved_bytes: u64,
    id: Option<SocketId>,
}

impl Socket {
    pub fn peer(&self) -> Option<SocketAddr> {
        self.id.as_ref().map(|id| SocketAddr::new(id.destination_address, id.destination_port))
    }
}

#[derive(Clone, Copy, Default)]
pub struct Queue {
    pub payload_bytes: u64,
    /// With the kernel's own structures for each packet.
    pub total_bytes: u64,
}

/// For the caller's network.
pub fn open() -> io::Result<OwnedFd> {
    Ok(net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?)
}

/// Those of one protocol, in IPv4 and IPv6. It walks the kernel's table for all networks, which takes milliseconds.
pub fn list(diag: impl AsFd, protocol: i32) -> io::Result<Vec<Socket>> {
    let (mut sockets, mut buffer) = (Vec::new(), vec![0; 32 << 10]);
    for any in [SocketId::new_v4(), SocketId::new_v6()] {
        send(&diag, SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, protocol, any)?;
        'dump: loop {
            let (length, _) =
                rustix::io::retry_on_intr(|| net::recv(&diag, &mut buffer, RecvFlags::empty()))?;
            let mut rest = &buffer[..length];
            while !rest.is_empty() {
                let (header, payload) = decode(rest)?.into_parts();
                match payload {
                    NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                        sockets.push(socket(*response, protocol));
                    }
                    // The end, or an error, as when the kernel lacks this family or protocol.
                    _ => break 'dump,
                }
                rest = rest.get(header.length.next_multiple_of(4) as usize..).unwrap_or_default();
            }
        }
    }
    Ok(sockets)
}

/// Ends a TCP connection and drops its queues. It needs `CAP_NET_ADMIN`, and a kernel with `CONFIG_INET_DIAG_DESTROY`.
pub fn reset(diag: impl AsFd, socket: &Socket) -> io::Result<()> {
    send(&diag, SOCK_DESTROY, NLM_F_ACK, libc::IPPROTO_TCP, socket.id.clone().ok_or(Errno::INVAL)?)?;
    let mut answer = [0; 256];
    net::recv(&diag, &mut answer, RecvFlags::empty())?;
    match decode(&answer)?.payload {
        NetlinkPayload::Error(error) if ![0, libc::ENOENT, libc::ESTALE].contains(&-error.raw_code()) => {
            Err(error.to_io())
        }
        _ => Ok(()),
    }
}

fn send(diag: impl AsFd, kind: u16, flags: u16, protocol: i32, socket_id: SocketId) -> io::Result<()> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if socket_id.source_address.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: protocol as u8,
        extensions: ExtensionFlags::SKMEMINFO,
        states: StateFlags::all() - StateFlags::TIME_WAIT,
        socket_id,
    }));
    request.finalize();
    (request.header.message_type, request.header.flags) = (kind, NLM_F_REQUEST | flags);
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);
    net::send(diag, &bytes, SendFlags::empty())?;
    Ok(())
}

fn decode(bytes: &[u8]) -> io::Result<NetlinkMessage<SockDiagMessage>> {
    NetlinkMessage::deserialize(bytes).map_err(io::Error::other)
}

fn socket(InetResponse { header, nlas }: InetResponse, protocol: i32) -> Socket {
    let is_listener = header.state == TCP_LISTEN;
    let mut socket =
        Socket { is_tcp: protocol == libc::IPPROTO_TCP, id: Some(header.socket_id), ..Socket::default() };
    if is_listener {
        socket.backlog = header.recv_queue.into();
    } else {
        socket.is_orphan = header.inode == 0;
        socket.received.payload_bytes = header.recv_queue.into();
        socket.unsent.payload_bytes = header.send_queue.into();
    }
    for attribute in nlas {
        match attribute {
            Nla::MemInfo(memory) if !is_listener => {
                socket.received.total_bytes = memory.receive_queue.into();
                socket.unsent.total_bytes = memory.send_queue.max(memory.bottom_send_queues).into();
                // It is signed.
                socket.reserved_bytes = (memory.cache as i32).max(0) as u64;
            }
            Nla::Other(other)
                if (other.kind(), other.value_len()) == (INET_DIAG_CGROUP_ID, size_of::<u64>()) =>
            {
                let mut id = [0; size_of::<u64>()];
                other.emit_value(&mut id);
                socket.cgroup_id = u64::from_ne_bytes(id);
            }
            _ => {}
        }
    }
    socket
}
