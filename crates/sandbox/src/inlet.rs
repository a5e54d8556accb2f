//! The worker's end of a socket that tenant code writes to.
//!
//! A Unix socket carries descriptors as well as bytes, and whoever lets go of one last waits while the kernel
//! frees what is behind it: gigabytes of a memory file, say. Linux 6.16 can be told not to carry them. Before
//! that, a plain `read` lets go of those it passes and `close` of those still unread, so the worker's loop
//! does neither.

use std::io::{self, ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use rustix::net::{self, RecvAncillaryBuffer, RecvFlags, Shutdown};
use tokio::io::unix::AsyncFd;

use crate::{message, sys};

/// The kernel's limit for one message, and a read ends with the first message that has any.
const MOST_DESCRIPTORS: usize = 253;
const SO_PASSRIGHTS: i32 = 83;

pub(crate) struct Inlet {
    /// `None` only while the inlet is dropped, which may hand the socket to another thread to close.
    socket: Option<AsyncFd<OwnedFd>>,
    carries_descriptors: bool,
}

/// Asks the kernel not to carry any to this socket. An [`Inlet`] finds out for itself whether it agreed.
pub fn refuse_descriptors(socket: impl AsFd) {
    let _ = sys::set_socket_option(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, &0_i32.to_ne_bytes());
}

impl Inlet {
    /// The socket must not block, and must have been through [`refuse_descriptors`] before tenant code ran.
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        let carries_descriptors = sys::socket_option(&socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 4)
            .map_or(true, |allowed| allowed != [0; 4]);
        Ok(Self { socket: Some(sys::watch(socket)?), carries_descriptors })
    }

    /// For waiting and writing, never for reading.
    pub fn socket(&self) -> &AsyncFd<OwnedFd> {
        self.socket.as_ref().expect("it is taken only when dropped")
    }

    /// Fails with `InvalidData` if the bytes came with descriptors. The sender can send no more after that.
    pub fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.carries_descriptors {
            return Ok(rustix::io::read(self.socket(), buffer)?);
        }
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(buffer)];
        let length = net::recvmsg(self.socket(), buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
        let descriptors = message::descriptors_in(&mut control);
        if descriptors.is_empty() {
            return Ok(length);
        }
        close_elsewhere(descriptors);
        net::shutdown(self.socket(), Shutdown::Read)?;
        Err(ErrorKind::InvalidData.into())
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        if self.carries_descriptors {
            close_elsewhere(self.socket.take().map(AsyncFd::into_inner));
        }
    }
}

/// Not on one thread for all, where memory could be queued for freeing faster than it was freed.
fn close_elsewhere(descriptors: impl Send + 'static) {
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn_blocking(move || drop(descriptors));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::net::UnixStream;
    use std::time::{Duration, Instant};

    use super::*;

    const LINGER: Duration = Duration::from_secs(60);

    /// An inlet that holds the last reference to a socket whose close waits for the listener to go.
    fn trapped() -> (Inlet, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut slow = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        slow.set_nonblocking(true).unwrap();
        while slow.write(&[0; 1 << 16]).is_ok() {}
        net::sockopt::set_socket_linger(&slow, Some(LINGER)).unwrap();
        let (ours, theirs) = UnixStream::pair().unwrap();
        message::send_bytes(theirs, b"gift", &[slow.as_fd()]).unwrap();
        (Inlet::new(ours.into()).unwrap(), listener)
    }

    #[tokio::test]
    async fn a_descriptor_that_is_slow_to_close_holds_up_neither_reading_nor_closing() {
        let ((read, _listener), (unread, _other_listener), began) = (trapped(), trapped(), Instant::now());

        assert_eq!(read.read(&mut [0; 4]).unwrap_err().kind(), ErrorKind::InvalidData);
        drop(unread);

        assert!(began.elapsed() < LINGER / 2);
    }
}
