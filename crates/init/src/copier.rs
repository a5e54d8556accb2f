//! Copying from one stream socket to another without blocking, so that one thread can serve many pairs.

use std::io::IoSlice;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use linux::message;
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SendFlags, Shutdown};

use crate::tuning::MEMORY_RETRY_PAUSE;

/// The state of one direction. When either socket closes or fails, the other is shut down in that direction.
pub struct Copier {
    buffer: Vec<u8>,
    /// How much of the buffer has been sent.
    sent: usize,
    total_sent: u64,
    is_done: bool,
    receive_flags: RecvFlags,
    is_from_socket: bool,
    attached: Vec<OwnedFd>,
}

impl Copier {
    pub fn new(buffer_bytes: usize) -> Self {
        Self {
            buffer: Vec::with_capacity(buffer_bytes),
            sent: 0,
            total_sent: 0,
            is_done: false,
            receive_flags: RecvFlags::DONTWAIT,
            is_from_socket: true,
            attached: Vec::new(),
        }
    }

    /// Leaves bytes in the source until they have been sent, so that their writer can tell when they have arrived.
    pub fn peeking(buffer_bytes: usize) -> Self {
        Self { receive_flags: RecvFlags::DONTWAIT | RecvFlags::PEEK, ..Self::new(buffer_bytes) }
    }

    /// For a source that may be a pipe. It must be readable whenever this is to [receive](Self::receive).
    pub fn reading(buffer_bytes: usize) -> Self {
        Self { is_from_socket: false, ..Self::new(buffer_bytes) }
    }

    /// These go with the next bytes, if the kernel lets them.
    pub fn attach(&mut self, descriptors: Vec<OwnedFd>) {
        self.attached = descriptors;
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.buffer.len()
    }

    pub fn total_sent(&self) -> u64 {
        self.total_sent
    }

    pub fn total_received(&self) -> u64 {
        self.total_sent + (self.buffer.len() - self.sent) as u64
    }

    /// What it must wait for, unless it is done.
    pub fn interest<'a>(&self, from: BorrowedFd<'a>, to: BorrowedFd<'a>) -> Option<PollFd<'a>> {
        let (socket, flags) = if self.has_unsent() { (to, PollFlags::OUT) } else { (from, PollFlags::IN) };
        (!self.is_done).then(|| PollFd::from_borrowed_fd(socket, flags))
    }

    pub fn copy(&mut self, from: BorrowedFd, to: BorrowedFd) {
        self.receive(from);
        self.send(from, to);
    }

    /// Does nothing while it has unsent bytes.
    pub fn receive(&mut self, from: BorrowedFd) {
        if self.is_done || self.has_unsent() {
            return;
        }
        self.buffer.clear();
        self.sent = 0;
        let room = spare_capacity(&mut self.buffer);
        let received = match self.is_from_socket {
            true => net::recv(from, room, self.receive_flags).map(|(_, count)| count),
            false => rustix::io::read(from, room),
        };
        self.is_done = !received.map_or_else(may_retry, |count| count > 0);
    }

    /// The same, for a stream of which only so much more is to be copied.
    pub fn receive_at_most(&mut self, from: BorrowedFd, limit: u64) {
        if self.is_done || self.has_unsent() || limit == 0 {
            return;
        }
        self.buffer.resize(self.buffer.capacity().min(limit as usize), 0);
        self.sent = 0;
        let received = net::recv(from, &mut self.buffer[..], self.receive_flags);
        self.buffer.truncate(received.map_or(0, |(count, _)| count));
        self.is_done = !received.map_or_else(may_retry, |(_, count)| count > 0);
    }

    /// Counts the unsent bytes as sent.
    pub fn discard(&mut self) {
        (self.total_sent, self.sent) = (self.total_received(), self.buffer.len());
    }

    /// As if it had received the end of the stream.
    pub fn end(&mut self) {
        self.is_done = true;
    }

    /// Passes on what was received, which may be the end of the stream.
    pub fn send(&mut self, from: BorrowedFd, to: BorrowedFd) {
        // A shutdown fails only if the connection has ended already.
        if self.is_done {
            let _ = net::shutdown(to, Shutdown::Write);
        } else if self.has_unsent() {
            let attached = Vec::from_iter(self.attached.iter().map(AsFd::as_fd));
            match message::offer(to, &[IoSlice::new(&self.buffer[self.sent..])], &attached) {
                Ok(count) => {
                    self.attached.clear();
                    if self.receive_flags.contains(RecvFlags::PEEK) {
                        // They were peeked in one call, so one call takes them.
                        let _ = net::recv(from, &mut self.buffer[self.sent..][..count], RecvFlags::DONTWAIT);
                    }
                    (self.sent, self.total_sent) = (self.sent + count, self.total_sent + count as u64)
                }
                Err(error) if may_retry(error) => {}
                Err(_) => {
                    (self.is_done, self.sent) = (true, self.buffer.len());
                    let _ = net::shutdown(from, Shutdown::Read);
                }
            }
        }
    }
}

/// Writes all of `bytes` to a blocking socket.
pub fn send_all(socket: impl AsFd, mut bytes: &[u8]) -> rustix::io::Result<()> {
    while !bytes.is_empty() {
        match net::send(&socket, bytes, SendFlags::NOSIGNAL) {
            Err(error) if may_retry(error) => {}
            sent => bytes = &bytes[sent?..],
        }
    }
    Ok(())
}

/// Whether the socket is still sound after this error. While a tenant is at its grant, cgroup v1 fails calls for want of
/// memory, and this then pauses. A buffer's page that can't be had gives `EFAULT`.
fn may_retry(error: Errno) -> bool {
    let lacks_memory = matches!(error, Errno::NOMEM | Errno::NOBUFS | Errno::FAULT);
    if lacks_memory {
        std::thread::sleep(MEMORY_RETRY_PAUSE);
    }
    lacks_memory || matches!(error, Errno::AGAIN | Errno::INTR)
}

/// Waits for any of these, and says of each whether it is ready.
pub fn wait_for_any(interests: &[Option<PollFd>]) -> Vec<bool> {
    let mut waited_for: Vec<_> = interests.iter().flatten().cloned().collect();
    // After an error none is ready, and the caller asks again.
    let _ = poll(&mut waited_for, None);
    let mut results = waited_for.iter().map(|source| !source.revents().is_empty());
    interests.iter().map(|interest| interest.is_some() && results.next() == Some(true)).collect()
}

#[cfg(test)]
#[test]
fn a_moment_without_memory_does_not_end_the_stream() {
    use std::io::{Read, Write};

    let [(mut writer, from), (to, mut reader)] =
        [(); 2].map(|()| std::os::unix::net::UnixStream::pair().unwrap());
    let mut copier = Copier::peeking(64);
    writer.write_all(b"line").unwrap();
    let copy_without_memory = || {
        crate::seccomp::fail_in_this_thread(libc::SYS_sendmsg, libc::ENOBUFS);
        copier.copy(from.as_fd(), to.as_fd());
    };
    std::thread::scope(|scope| scope.spawn(copy_without_memory).join().unwrap());
    assert_eq!(copier.total_sent(), 0);

    copier.copy(from.as_fd(), to.as_fd());

    assert_eq!(reader.read(&mut [0; 64]).unwrap(), 4);
}
