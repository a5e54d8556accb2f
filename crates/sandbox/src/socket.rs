//! The worker's end of a running sandbox's channel. The other end is its init's, and never the tenant's.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::time::Duration;

use bytes::Buf;
use linux::{message, sys};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::task::yield_now;

use crate::optional_files;

/// The most that one system call reads or writes. While the sandbox keeps up, the kernel would otherwise copy
/// megabytes in one call, and stall the worker's loop.
const MAX_TRANSFER_BYTES: usize = 128 << 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Watched for reading alone. A `UnixStream` is also watched for room to write, so the kernel would wake
/// the worker, for nothing, whenever a sandbox took an event.
pub(crate) struct Socket(AsyncFd<OwnedFd>);

impl Socket {
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        sys::watch(stream.into_std()?.into()).map(Self)
    }

    /// A large body is written in parts, and the worker's other tasks run between them.
    pub async fn write_all(
        &self,
        head: &[u8],
        body: &[u8],
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<()> {
        let first_part = [head, &body[..body.len().min(MAX_TRANSFER_BYTES)]].map(IoSlice::new);
        let written = match message::offer(&self.0, &first_part, descriptors) {
            Err(rustix::io::Errno::AGAIN) => 0,
            written => written?,
        };
        let mut rest = Buf::chain(head, body);
        rest.advance(written);
        if !rest.has_remaining() {
            return Ok(());
        }
        let Some(_file) = optional_files::take(1) else { return Box::pin(self.write_by_polling(rest)).await };
        let mut watched = UnixStream::from_std(self.0.get_ref().try_clone()?.into())?;
        while rest.has_remaining() {
            yield_now().await;
            watched.write_all_buf(&mut (&mut rest).take(MAX_TRANSFER_BYTES)).await?;
        }
        Ok(())
    }

    /// For when there is no file with which to watch for room. It backs off exponentially, since a tenant may never read.
    async fn write_by_polling(&self, mut bytes: impl Buf) -> io::Result<()> {
        let mut pause = MIN_POLL_INTERVAL;
        while bytes.has_remaining() {
            yield_now().await;
            let part = &bytes.chunk()[..bytes.chunk().len().min(MAX_TRANSFER_BYTES)];
            match message::offer(&self.0, &[IoSlice::new(part)], &[]) {
                Err(rustix::io::Errno::AGAIN) => {
                    tokio::time::sleep(pause).await;
                    pause = (pause * 2).min(MAX_POLL_INTERVAL);
                }
                written => {
                    bytes.advance(written?);
                    pause = MIN_POLL_INTERVAL;
                }
            }
        }
        Ok(())
    }

    /// Appends at least one byte, unless the other end has closed.
    pub async fn read(&self, bytes: &mut Vec<u8>) -> io::Result<usize> {
        loop {
            let mut ready = self.0.readable().await?;
            bytes.reserve(2048);
            let (filled, room) = (bytes.len(), MAX_TRANSFER_BYTES.min(bytes.capacity() - bytes.len()));
            bytes.resize(filled + room, 0);
            let count = self.read_now(&mut bytes[filled..]);
            bytes.truncate(filled + count.as_ref().unwrap_or(&0));
            if bytes.len() < filled + room {
                // A short read emptied the socket, which saves asking again.
                ready.clear_ready();
            }
            if !count.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                return count;
            }
        }
    }

    fn read_now(&self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::io::read(&self.0, buffer)?)
    }

    /// False if the other end has said anything, or closed.
    pub fn is_silent(&self) -> bool {
        let read = self.0.try_io(Interest::READABLE, |_| self.read_now(&mut [0]));
        read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn an_event_that_is_larger_than_the_socket_arrives_whole_by_polling() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let (socket, sent) =
            (Socket::new(ours).unwrap(), Vec::from_iter((0..1 << 18).flat_map(u32::to_le_bytes)));
        let mut received = vec![0; sent.len()];

        let write = socket.write_by_polling(Buf::chain(&sent[..7], &sent[7..]));
        tokio::try_join!(write, theirs.read_exact(&mut received)).unwrap();

        assert!(received == sent);
    }
}
