//! How an intercepted system call reaches the init that is to make it.
//!
//! Clones inherit their template's filter, and a filter has only one listener. So the template's init receives the
//! calls of them all, and forwards each to the init of the caller's clone. That init has the clone's files and
//! loopback, and the clone's limits cover the threads and sockets that it uses.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use linux::message;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{self, SendFlags};

use crate::network::Network;
use crate::own_kills::OwnKills;

/// A call's ID, its thread as the clone's init sees it, its number and its arguments.
type ForwardedCall = (u64, u32, i32, [u64; 6]);

pub(super) enum Calls {
    /// An ordinary sandbox's come straight from its filter.
    Own,
    /// So do a template's, mixed with those of its clones.
    Routed(Router),
    /// A clone's come on this socket.
    Forwarded(OwnedFd),
}

impl Calls {
    pub fn source<'a>(&'a self, network: &'a Network) -> BorrowedFd<'a> {
        match self {
            Self::Forwarded(socket) => socket.as_fd(),
            _ => network.calls().0.as_fd(),
        }
    }

    /// Starts on the next call. There may be none after all, if its caller has been killed.
    pub fn take(&self, network: &Arc<Network>, own_kills: &OwnKills) {
        let own_call = match self {
            Self::Own => network.calls().next().ok(),
            Self::Routed(router) => network.calls().next().ok().filter(|call| {
                let forwarded = router.forward(call);
                forwarded.map_err(|error| network.calls().answer(call.id, Err(error))) == Ok(false)
            }),
            Self::Forwarded(socket) => receive_forwarded(socket),
        };
        let Some(call) = own_call else { return };
        match call.data.nr.into() {
            libc::SYS_connect | libc::SYS_bind | libc::SYS_listen | libc::SYS_flock | libc::SYS_fcntl => {
                network.start_call(call)
            }
            _ => {
                own_kills.note(matches!(self, Self::Routed(_)));
                network.calls().let_through(call.id);
            }
        }
    }
}

/// Returns the socket on which calls from this pid namespace will arrive.
pub(super) fn register(registry: BorrowedFd, pid_namespace: &File) -> io::Result<OwnedFd> {
    let (calls, far_calls) = message::packet_pair()?;
    message::send_bytes(registry, &pid_namespace.metadata()?.ino().to_ne_bytes(), &[far_calls.as_fd()])?;
    Ok(calls)
}

pub(super) struct Router {
    registry: OwnedFd,
    /// The socket of each clone's init, by the inode of its pid namespace.
    clones: RefCell<HashMap<u64, OwnedFd>>,
}

impl Router {
    /// Also returns the socket for [`register`].
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (registry, far_registry) = message::packet_pair()?;
        rustix::io::ioctl_fionbio(&registry, true)?;
        Ok((Self { registry, clones: RefCell::default() }, far_registry))
    }

    pub fn registry(&self) -> BorrowedFd<'_> {
        self.registry.as_fd()
    }

    pub fn take_registrations(&self) {
        let (mut clones, mut inode) = (self.clones.borrow_mut(), [0; 8]);
        while let Ok((8, mut fds)) = message::receive_bytes(&self.registry, &mut inode) {
            // Dead entries are swept only when the map would otherwise grow.
            if clones.len() == clones.capacity() {
                let at_once = Some(&Default::default());
                clones.retain(|_, init| poll(&mut [PollFd::new(init, PollFlags::RDHUP)], at_once) == Ok(0));
            }
            clones.extend(fds.pop().map(|init| (u64::from_ne_bytes(inode), init)));
        }
    }

    /// Returns false if the call is the template's own.
    fn forward(&self, call: &libc::seccomp_notif) -> io::Result<bool> {
        let status = fs::read(format!("/proc/{}/status", call.pid))?;
        let status = String::from_utf8_lossy(&status);
        // The thread's ID in each pid namespace, from the template's down.
        let ids = status.lines().find_map(|line| line.strip_prefix("NSpid:")).ok_or(Errno::SRCH)?;
        let Some(Ok(thread)) = ids.split_whitespace().nth(1).map(str::parse) else { return Ok(false) };
        let namespace = fs::metadata(format!("/proc/{}/ns/pid", call.pid))?.ino();

        self.take_registrations();
        let clones = self.clones.borrow();
        let call: ForwardedCall = (call.id, thread, call.data.nr, call.data.args);
        let packet = postcard::to_stdvec(&call).expect("it is plain data");
        // One clone's init must not hold up the calls of the others.
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        net::send(clones.get(&namespace).ok_or(Errno::SRCH)?, &packet, flags)?;
        Ok(true)
    }
}

fn receive_forwarded(socket: &OwnedFd) -> Option<libc::seccomp_notif> {
    let mut packet = [0; 128];
    let length = rustix::io::read(socket, &mut packet).ok()?;
    let (id, pid, nr, args): ForwardedCall = postcard::from_bytes(&packet[..length]).ok()?;
    let data = libc::seccomp_data { nr, args, arch: 0, instruction_pointer: 0 };
    Some(libc::seccomp_notif { id, pid, flags: 0, data })
}
