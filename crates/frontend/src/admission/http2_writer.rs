//! Adds two frames to what the HTTP/2 server writes on a connection that was shed. The server can't write them,
//! because it never sees the streams that were dropped.
//!
//! - A WINDOW_UPDATE returns the flow-control credit that those streams used. Without it, the uploads that were taken
//!   might never finish (RFC 9113, section 6.9).
//! - A GOAWAY names the last stream that was taken. The server's first GOAWAY names none, and it sends its second only
//!   once the client has acknowledged a ping, which takes seconds behind a flood.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

use super::frames::{GOAWAY_FRAME, NewStreamFilter, ServerFrames, WINDOW_UPDATE_FRAME};

const NO_ERROR: u32 = 0;

#[derive(Default)]
pub struct Http2Writer {
    frames: ServerFrames,
    /// What the socket has not yet taken of the added frames.
    unsent: Vec<u8>,
}

impl Http2Writer {
    pub fn poll_write(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(socket, cx))?;
        let written = ready!(Pin::new(socket).poll_write_vectored(cx, slices))?;
        let mut left = written;
        for slice in slices {
            let length = slice.len().min(left);
            self.frames.advance(&slice[..length]);
            left -= length;
        }
        Poll::Ready(Ok(written))
    }

    /// Writes the frames that are due. [`Corked`](crate::cork::Corked) flushes whenever the server pauses, and so
    /// after every read that may have made one due.
    pub fn poll_add_frames(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        filter: &mut NewStreamFilter,
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(socket, cx))?;
        if self.frames.allows_insertion() {
            if let Some(stream) = filter.last_stream()
                && self.frames.take_pending_goaway()
            {
                self.add(GOAWAY_FRAME, &[stream, NO_ERROR]);
            }
            if let credit @ 1.. = filter.take_dropped_data_bytes() {
                self.add(WINDOW_UPDATE_FRAME, &[credit]);
            }
        }
        self.poll_unsent(socket, cx)
    }

    /// Queues a frame for stream 0, without flags.
    fn add(&mut self, kind: u8, payload: &[u32]) {
        self.unsent.extend([0, 0, size_of_val(payload) as u8, kind, 0, 0, 0, 0, 0]);
        self.unsent.extend(payload.iter().flat_map(|word| word.to_be_bytes()));
    }

    fn poll_unsent(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => drop(self.unsent.drain(..count)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::{AsyncReadExt, duplex};

    use super::*;
    use crate::admission::frames::Frames;
    use crate::admission::frames::tests::{PREFACE, frame, ping, request};

    #[tokio::test]
    async fn frames_are_added_only_between_the_servers_and_never_within_a_header_block() {
        let mut filter = NewStreamFilter::starting_at(Frames::at_preface());
        filter.apply(PREFACE);
        let (settings, goaway) = (frame(4, 0, 6), frame(GOAWAY_FRAME, 0, 8));
        let header_block = [frame(1, 1, 20), vec![0, 0, 0, 9, 4, 0, 0, 0, 1]].concat();
        let (mut socket, mut client) = duplex(5);
        let server = async {
            let mut writer = Http2Writer::default();
            for frames in [&settings, &header_block, &goaway, &ping()] {
                for byte in frames.chunks(1) {
                    poll_fn(|cx| writer.poll_write(&mut socket, cx, &[IoSlice::new(byte)])).await.unwrap();
                    filter.apply(&request(1));
                    // The socket takes only a part, so the server's next write has to finish this one.
                    _ = poll_fn(|cx| Poll::Ready(writer.poll_add_frames(&mut socket, &mut filter, cx))).await;
                }
            }
            poll_fn(|cx| writer.poll_unsent(&mut socket, cx)).await.unwrap();
            drop(socket);
        };
        let mut heard = Vec::new();
        tokio::join!(server, client.read_to_end(&mut heard)).1.unwrap();

        let then_credit = |frames: &[u8], bytes: usize| {
            [frames, &[0, 0, 4, 8, 0, 0, 0, 0, 0], &(82 * bytes as u32).to_be_bytes()].concat()
        };
        let final_goaway = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        let expected = [
            then_credit(&settings, settings.len()),
            then_credit(&header_block, header_block.len()),
            then_credit(&goaway, goaway.len()),
            then_credit(&[&ping(), &final_goaway[..]].concat(), ping().len()),
        ];
        assert_eq!(heard, expected.concat());
    }
}
