//! The socket that carries what a sandbox prints, and the form in which it does.

mod frames;
mod lines;

use std::io::{self, Write};
use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixStream;

pub use frames::{EMPTY_FRAME, Frames, UNKNOWN_WRITER, Writer, frame};
pub use lines::{Line, LineJoiner};

/// About what the socket holds.
pub const CHUNK_BYTES: usize = 64 << 10;

/// The reader's end and the writer's. Never a pipe: its ends share a lock that a writer can be made to
/// sleep with, and the reader would then sleep too, `O_NONBLOCK` or not.
pub fn pair() -> io::Result<(UnixStream, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    // The kernel doubles this, and lets the last write go over.
    rustix::net::sockopt::set_socket_send_buffer_size(&theirs, CHUNK_BYTES / 2)?;
    Ok((ours, theirs))
}

/// The worker's end and init's. Init's has a byte that stays unread until [it ends by itself](end_in_order), so its being killed
/// resets the connection.
pub fn workers_pair() -> io::Result<(UnixStream, UnixStream)> {
    let (mut workers, inits) = pair()?;
    workers.write_all(&[0])?;
    Ok((workers, inits))
}

pub(crate) fn end_in_order(inits: BorrowedFd) {
    _ = rustix::net::recv(inits, &mut [0], rustix::net::RecvFlags::DONTWAIT);
}
