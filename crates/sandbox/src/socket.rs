//! The worker's end of a running sandbox's channel.

use crate::sys;
use bytes::Buf;
use rustix::buffer::spare_capacity;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::OwnedFd;
use tokio::io::{Interest, unix::AsyncFd};
use tokio::net::UnixStream;

/// Watched for reading alone. A `UnixStream` is also watched for room to write, so the kernel would wake
/// the worker, for nothing, whenever a sandbox took an event.
pub(crate) struct Socket(AsyncFd<OwnedFd>);

impl Socket {
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        sys::watch(stream.into_std()?.into()).map(Self)
    }

    pub async fn write_all(&self, head: &[u8], body: &[u8]) -> io::Result<()> {
        let written = match rustix::io::writev(&self.0, &[IoSlice::new(head), IoSlice::new(body)]) {
            Err(rustix::io::Errno::AGAIN) => 0,
            written => written?,
        };
        let mut rest = Buf::chain(head, body);
        rest.advance(written);
        if !rest.has_remaining() {
            return Ok(());
        }
        let mut watched = UnixStream::from_std(self.0.get_ref().try_clone()?.into())?;
        tokio::io::AsyncWriteExt::write_all_buf(&mut watched, &mut rest).await
    }

    /// Appends at least one byte, unless the other end has closed.
    pub async fn read(&self, bytes: &mut Vec<u8>) -> io::Result<usize> {
        bytes.reserve(2048);
        loop {
            let mut ready = self.0.readable().await?;
            let Ok(count) = ready.try_io(|fd| Ok(rustix::io::read(fd, spare_capacity(bytes))?)) else {
                continue;
            };
            if bytes.len() < bytes.capacity() {
                // A short read emptied the socket, which saves asking again.
                ready.clear_ready();
            }
            return count;
        }
    }

    /// False if the other end has said anything, or closed.
    pub fn is_silent(&self) -> bool {
        let read = self.0.try_io(Interest::READABLE, |fd| Ok(rustix::io::read(fd, &mut [0])?));
        read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}
