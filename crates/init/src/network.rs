//! Outbound TCP and DNS for a sandbox whose network namespace has only a loopback interface.
//!
//! The tenant's `connect` stops in the kernel and comes here. If the address is permitted, init swaps the
//! tenant's socket for one in the machine's network and connects that. After this, bytes flow at full speed
//! without init, and a function that never connects has paid for none of it.
//!
//! Init makes every call that names an address itself, on its own copy of the address and its own reference to the socket.
//! If it let the kernel go on after a check, another of the tenant's threads could change either in between.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use linux::sys;
use linux::sys::Intercepted;
use model::TenantId;
use rustix::fs::{fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use rustix::process::{self, Pid, PidfdFlags, PidfdGetfdFlags};
use serde::{Deserialize, Serialize};

use crate::api_proxy::ApiProxy;
use crate::file_locks::FileLocks;
use crate::socket_budget::SocketBudget;
use crate::{AccountKey, EgressPolicy, Greeting, PERMIT_LIFETIME, epoll, file_locks};

pub const NAME_SERVER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(127, 0, 0, 53)), 53);
/// Where a function finds the platform's own API. Init listens there, and passes connections on to the worker.
pub const PLATFORM_API: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 902);
const DNS_MESSAGE_BYTES: usize = 4096;
const DNS_TIMEOUT: Duration = Duration::from_secs(2);
/// Keeps a function that is refused by the worker from trying again in a tight loop.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// How often init asks about an address, while the worker is too busy or has no word from the tenant's owner.
/// Each takes 2 s without an owner, so any outage that a run survives only delays it.
const PERMIT_ATTEMPTS: usize = 11;

/// A tenant can't choose these. The kernel goes on sending the probes while the sandbox is frozen, at nobody's expense.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(30);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// What libraries set before they connect.
const CARRIED_OPTIONS: [(i32, i32); 6] = [
    (libc::SOL_SOCKET, libc::SO_KEEPALIVE),
    (libc::SOL_SOCKET, libc::SO_RCVTIMEO),
    (libc::SOL_SOCKET, libc::SO_SNDTIMEO),
    (libc::IPPROTO_TCP, libc::TCP_NODELAY),
    (libc::IPPROTO_TCP, libc::TCP_KEEPCNT),
    (libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT),
];

/// How init connects a function to the platform's API.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PlatformAccess {
    /// The worker's, on the machine's loopback interface.
    pub relay: SocketAddr,
    /// Says whose connection it is.
    pub key: AccountKey,
}

/// Each call or query gets a thread, since it may block. The sandbox's limit on pids bounds them.
pub struct Network {
    calls: Intercepted,
    name_server: UdpSocket,
    api_proxy: ApiProxy,
    pub sockets: SocketBudget,
    file_locks: FileLocks,
    /// Tells the sandbox's sockets from the machine's.
    inner_namespace: Vec<u8>,
    policy: EgressPolicy,
    tenant: TenantId,
    platform: PlatformAccess,
}

impl Network {
    pub fn new(
        calls: OwnedFd,
        (name_server, api_listener): (UdpSocket, TcpListener),
        sockets: SocketBudget,
        policy: EgressPolicy,
        tenant: TenantId,
        platform: PlatformAccess,
    ) -> io::Result<Arc<Self>> {
        let inner_namespace = namespace_of(&name_server)?;
        Ok(Arc::new(Self {
            calls: Intercepted(calls),
            name_server,
            api_proxy: ApiProxy::new(api_listener),
            sockets,
            file_locks: FileLocks::default(),
            inner_namespace,
            policy,
            tenant,
            platform,
        }))
    }

    pub fn calls(&self) -> &Intercepted {
        &self.calls
    }

    pub fn name_server(&self) -> BorrowedFd<'_> {
        self.name_server.as_fd()
    }

    pub fn start_call(self: &Arc<Self>, call: libc::seccomp_notif) {
        let make = match call.data.nr.into() {
            libc::SYS_fcntl => Self::lock_open_file,
            libc::SYS_flock
                if first_descriptor(&call).is_ok_and(|(_, file)| !file_locks::is_shared(file)) =>
            {
                return self.calls.let_through(call.id);
            }
            libc::SYS_flock => Self::lock_shared_file,
            _ => Self::make,
        };
        let this = self.clone();
        if let Err(error) =
            thread::Builder::new().spawn(move || this.calls.answer(call.id, make(&this, &call)))
        {
            self.calls.answer(call.id, Err(error));
        }
    }

    fn lock_shared_file(&self, call: &libc::seccomp_notif) -> io::Result<()> {
        let (Caller(caller), file) = first_descriptor(call)?;
        self.file_locks.flock(caller, file, call.data.args[1] as i32)
    }

    fn lock_open_file(&self, call: &libc::seccomp_notif) -> io::Result<()> {
        let (Caller(caller), file) = first_descriptor(call)?;
        let ([_, command, pointer, ..], mut lock) = (call.data.args, [0; size_of::<libc::flock>()]);
        sys::read_memory(caller, pointer, &mut lock)?;
        self.file_locks.lock_range(caller, &file, &lock, command as i32 == libc::F_OFD_SETLKW)
    }

    /// A query that can't be served is lost, as on any network.
    pub fn take_query(self: &Arc<Self>) {
        let mut query = vec![0; DNS_MESSAGE_BYTES];
        let Ok((length, asker)) = self.name_server.recv_from(&mut query) else { return };
        let this = self.clone();
        let _ = thread::Builder::new().spawn(move || {
            let answer =
                this.policy.name_servers.iter().find_map(|server| this.ask(*server, &query[..length]).ok());
            answer.map(|answer| this.name_server.send_to(&answer, asker))
        });
    }

    /// Makes a `connect`, `bind` or `listen` for the tenant. A socket in the machine's network may only connect.
    fn make(&self, call: &libc::seccomp_notif) -> io::Result<()> {
        let caller = Caller::of(call)?;
        let (name, [fd, second, third, ..]) = (call.data.nr.into(), call.data.args);
        let socket = caller.descriptor(fd as RawFd)?;
        let is_inner = namespace_of(&socket)? == self.inner_namespace;
        if name != libc::SYS_connect && !is_inner {
            return Err(Errno::ACCESS.into());
        }
        if name == libc::SYS_listen {
            return Ok(net::listen(&socket, second as i32)?);
        }
        let address = caller.address(second, third as u32 as usize)?;
        let is_tcp = sockopt::socket_protocol(&socket)? == Some(net::ipproto::TCP);
        let wanted = parse_address(&address).filter(|_| name == libc::SYS_connect && is_tcp);
        if let Some(wanted) = wanted.filter(|to| to.port() == PLATFORM_API.port() && is_loopback(to.ip())) {
            if wanted.ip().to_canonical() != PLATFORM_API.ip() {
                return Err(Errno::CONNREFUSED.into());
            }
            if !is_inner || net::getpeername(&socket).is_ok() {
                return Err(Errno::ISCONN.into());
            }
            let connect = || sys::call_with_address(name, &socket, &address);
            return self.api_proxy.join(self.greet_worker(None)?.0, connect);
        }
        let outside = |to: &SocketAddr| *to == NAME_SERVER || !is_loopback(to.ip());
        match (wanted.filter(outside), is_inner) {
            // It stays within the sandbox.
            (None, true) if name == libc::SYS_connect && is_tcp => {
                self.sockets.check_room_for_socket()?;
                sys::call_with_address(name, &socket, &address)
            }
            (None, true) => sys::call_with_address(name, &socket, &address),
            (None, false) => Err(Errno::ACCESS.into()),
            // A second `connect` is how some programs ask whether the first has finished.
            (Some(wanted), false) => self.connect_under(&self.check(wanted)?, &socket),
            (Some(wanted), true) => {
                let permit = self.check(wanted)?;
                let outer = outer_socket(permit.destination, SocketType::STREAM)?;
                imitate(&socket, &outer)?;
                let registrations = self.replace(&caller, call, &socket, &outer)?;
                let connected = self.connect_under(&permit, &outer);
                // Before `connect`, the new socket would be reported as hung up.
                epoll::transfer(&registrations, fd as RawFd, &socket, &outer).and(connected)
            }
        }
    }

    /// Gives the caller `outer` in place of `inner`. Returns the places that `inner` had in its `epoll` sets.
    fn replace(
        &self,
        caller: &Caller,
        call: &libc::seccomp_notif,
        inner: &OwnedFd,
        outer: &OwnedFd,
    ) -> io::Result<Vec<epoll::Registration>> {
        let fd = call.data.args[0] as RawFd;
        let registrations = caller.epoll_registrations(fd, inner)?;
        self.calls.replace(call.id, fd, outer, caller.closes_on_exec(fd)?)?;
        Ok(registrations)
    }

    /// Returns the connection and the worker's answer. The greeting is sent before anything of the tenant's. The
    /// worker answers in the tenant's turn, so a tenant can't connect faster than its share of the worker allows.
    fn greet_worker(&self, destination: Option<IpAddr>) -> io::Result<(TcpStream, u8)> {
        let PlatformAccess { relay, key } = self.platform;
        let (mut outer, mut answer) = (TcpStream::from(outer_socket(relay, SocketType::STREAM)?), [0]);
        self.connect(&outer, relay)?;
        outer.write_all(Greeting { key, destination }.encode().as_flattened())?;
        if outer.read_exact(&mut answer).is_err() {
            thread::sleep(REFUSAL_DELAY);
            return Err(Errno::CONNREFUSED.into());
        }
        Ok((outer, answer[0]))
    }

    /// After a withdrawal the worker looks for connections only until its permits have expired, and init may have been frozen for longer.
    fn connect_under(&self, permit: &Permit, outer: &OwnedFd) -> io::Result<()> {
        let connected = self.connect(outer, permit.destination);
        if permit.expires.is_some_and(|expires| linux::now() >= expires)
            && let Err(refusal) = self.check(permit.destination)
        {
            // Connecting to AF_UNSPEC resets a connection.
            sys::call_with_address(libc::SYS_connect, outer, &[0; size_of::<libc::sockaddr>()])?;
            return Err(refusal);
        }
        connected
    }

    fn connect(&self, outer: impl AsFd, destination: SocketAddr) -> io::Result<()> {
        match self.policy.source_ports {
            Some(ports) => ports.connect(self.tenant, outer, destination),
            None => Ok(net::connect(outer, &destination)?),
        }
    }

    fn ask(&self, server: SocketAddr, query: &[u8]) -> io::Result<Vec<u8>> {
        let socket = UdpSocket::from(outer_socket(server, SocketType::DGRAM)?);
        socket.set_read_timeout(Some(DNS_TIMEOUT))?;
        self.connect(&socket, server)?;
        socket.send(query)?;
        let mut answer = vec![0; DNS_MESSAGE_BYTES];
        let length = socket.recv(&mut answer)?;
        answer.truncate(length);
        Ok(answer)
    }

    fn check(&self, wanted: SocketAddr) -> io::Result<Permit> {
        if wanted == NAME_SERVER {
            let destination = *self.policy.name_servers.first().ok_or(Errno::CONNREFUSED)?;
            return Ok(Permit { destination, expires: None });
        }
        self.policy.check(wanted)?;
        Ok(Permit { destination: wanted, expires: Some(self.ask_for_permit(wanted.ip())?) })
    }

    /// Returns when it expires. Init has no copy of its tenant's grants, nor of the machines that have been added since its
    /// worker started, and those may have any address.
    fn ask_for_permit(&self, destination: IpAddr) -> io::Result<Duration> {
        for _ in 0..PERMIT_ATTEMPTS {
            let expires = linux::now() + PERMIT_LIFETIME;
            match self.greet_worker(Some(destination)) {
                Ok((_, 1)) => return Ok(expires),
                Ok(_) => return Err(Errno::ACCESS.into()),
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
                Err(error) => return Err(error),
            }
        }
        Err(Errno::NETUNREACH.into())
    }
}

/// Leave to make one connection.
struct Permit {
    destination: SocketAddr,
    /// Only one from the worker does.
    expires: Option<Duration>,
}

/// The thread that made a call. Its ID could be reused meanwhile, but only within the same sandbox.
struct Caller(Pid);

impl Caller {
    fn of(call: &libc::seccomp_notif) -> io::Result<Self> {
        Ok(Self(Pid::from_raw(call.pid as i32).ok_or(Errno::SRCH)?))
    }

    fn descriptor(&self, fd: RawFd) -> io::Result<OwnedFd> {
        let process = Pid::from_raw(self.number("status", "Tgid:", 10)?).ok_or(Errno::SRCH)?;
        let process = process::pidfd_open(process, PidfdFlags::empty())?;
        Ok(process::pidfd_getfd(process, fd, PidfdGetfdFlags::empty())?)
    }

    fn epoll_registrations(&self, fd: RawFd, socket: &OwnedFd) -> io::Result<Vec<epoll::Registration>> {
        let table_size = self.number("status", "FDSize:", 10)?;
        epoll::registrations(self.0, table_size, fd, socket, |set| self.descriptor(set))
    }

    fn closes_on_exec(&self, fd: RawFd) -> io::Result<bool> {
        Ok(self.number(&format!("fdinfo/{fd}"), "flags:", 8)? & libc::O_CLOEXEC != 0)
    }

    fn address(&self, pointer: u64, length: usize) -> io::Result<Vec<u8>> {
        if length > size_of::<libc::sockaddr_storage>() {
            return Err(Errno::INVAL.into());
        }
        let mut address = vec![0; length];
        sys::read_memory(self.0, pointer, &mut address)?;
        // A relative path starts at the caller's working directory, not at init's.
        if family(&address) == Some(libc::AF_UNIX)
            && address.get(2).is_some_and(|first| !b"/\0".contains(first))
        {
            address.splice(2..2, format!("/proc/{}/cwd/", self.0).into_bytes());
            address.truncate(size_of::<libc::sockaddr_un>());
        }
        Ok(address)
    }

    fn number(&self, file: &str, label: &str, radix: u32) -> io::Result<i32> {
        let text = fs::read(format!("/proc/{}/{file}", self.0))?;
        let parse = |line: &str| i32::from_str_radix(line.strip_prefix(label)?.trim(), radix).ok();
        Ok(String::from_utf8_lossy(&text).lines().find_map(parse).ok_or(Errno::SRCH)?)
    }
}

fn first_descriptor(call: &libc::seccomp_notif) -> io::Result<(Caller, OwnedFd)> {
    let caller = Caller::of(call)?;
    caller.descriptor(call.data.args[0] as RawFd).map(|file| (caller, file))
}

/// Makes a socket in the machine's network behave like the tenant's.
fn imitate(inner: &OwnedFd, outer: &OwnedFd) -> io::Result<()> {
    fcntl_setfl(outer, fcntl_getfl(inner)?)?;
    sockopt::set_tcp_keepidle(outer, KEEP_ALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(outer, KEEP_ALIVE_INTERVAL)?;
    for (level, name) in CARRIED_OPTIONS {
        sys::set_socket_option(outer, level, name, &sys::socket_option(inner, level, name, 16)?)?;
    }
    Ok(())
}

fn outer_socket(destination: SocketAddr, kind: SocketType) -> io::Result<OwnedFd> {
    let family = if destination.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    Ok(net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?)
}

fn namespace_of(socket: impl AsFd) -> io::Result<Vec<u8>> {
    const SO_NETNS_COOKIE: i32 = 71;
    sys::socket_option(socket, libc::SOL_SOCKET, SO_NETNS_COOKIE, 8)
}

fn is_loopback(ip: IpAddr) -> bool {
    ip.to_canonical().is_loopback() || ip.to_canonical().is_unspecified()
}

fn family(address: &[u8]) -> Option<i32> {
    Some(u16::from_ne_bytes(*address.first_chunk()?).into())
}

/// From a `sockaddr_in` or `sockaddr_in6`, whose flow label and scope are left behind.
fn parse_address(address: &[u8]) -> Option<SocketAddr> {
    let ip = match family(address)? {
        libc::AF_INET => IpAddr::from(*address.get(4..)?.first_chunk::<4>()?),
        libc::AF_INET6 => IpAddr::from(*address.get(8..)?.first_chunk::<16>()?),
        _ => return None,
    };
    Some(SocketAddr::new(ip, u16::from_be_bytes([address[2], address[3]])))
}
