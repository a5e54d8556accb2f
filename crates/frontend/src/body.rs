//! Bodies in and out, each counted against the budget for as long as it is held.

use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use model::ApiError;
use sigv4::BodyHash;
use tokio::task::{JoinHandle, spawn_local, yield_now};

use crate::admission::Holder;
use crate::admission::connections::{Connection, Running};
use crate::admission::memory::{Charge, Standing};
use crate::admission::requests::over_budget;
use crate::streaming::StreamBody;

/// What a request costs beyond its body: its task, its headers, and its place in the invoker.
pub const OVERHEAD_BYTES: usize = 4 << 10;
/// Each connection may have one request this small even when its address has used up its share, so that a
/// flood can't shut out the tenants who are behind the same address.
const ALWAYS_WELCOME_BYTES: usize = 64 << 10;
/// A refused body is read to its end, up to this much. Most clients see no answer until they have sent it all.
const MOST_DISCARDED_BYTES: usize = 128 << 20;
const PIECE_BYTES: usize = 64 << 10;

/// Ends once the thread has polled its sockets, so that a large body holds up other requests for one piece at a time.
/// It is a task because the server polls a body many times in a row, which would end a plain yield at once.
fn let_others_run() -> JoinHandle<()> {
    spawn_local(yield_now())
}

/// A request's body on its way in.
pub struct Upload<'a> {
    pub incoming: Incoming,
    pub connection: &'a Connection,
    pub charge: &'a mut Charge,
    /// It is the one request that its connection may always have: any on HTTP/1.1, which has one at a time,
    /// and the first on HTTP/2.
    pub is_sole_request: bool,
}

impl<'a> Upload<'a> {
    /// Charges the request to the tenant that it has proved to be for, unless that tenant is over a quota.
    pub fn admit(&mut self, holder: Holder) -> Result<Running<'a>, ApiError> {
        self.connection.admit_request(holder, self.charge)
    }

    /// Reads the whole body, and hashes it as it comes.
    pub async fn read(&mut self, limit: usize) -> Result<(Bytes, BodyHash), ApiError> {
        if self.incoming.size_hint().lower() > limit as u64 {
            return Err(ApiError::too_large(limit));
        }
        let (mut body, mut hash) = (BytesMut::new(), BodyHash::default());
        while let Some(piece) = self.next_piece().await? {
            let length = body.len() + piece.len();
            if length > limit {
                return Err(ApiError::too_large(limit));
            }
            if self.charge.set(OVERHEAD_BYTES + length) > Standing::Fair && !self.is_welcome(length) {
                return Err(over_budget());
            }
            hash.update(&piece);
            if length > PIECE_BYTES {
                // Growing by doubling would stall the thread with long copies.
                body.reserve(piece.len() + self.incoming.size_hint().lower().min(limit as u64) as usize);
                let _ = let_others_run().await;
            }
            // A copy, since the piece would pin the connection's whole read buffer for as long as the run.
            body.extend_from_slice(&piece);
        }
        Ok((body.freeze(), hash))
    }

    /// When the timeout began, if the body has just been read. Our delay counts against it, and the client's doesn't.
    pub fn arrived(&self) -> Instant {
        Instant::now() - self.connection.reads.delay.get()
    }

    fn is_welcome(&self, length: usize) -> bool {
        self.is_sole_request && length <= ALWAYS_WELCOME_BYTES
    }

    pub async fn discard(&mut self) {
        self.charge.set(OVERHEAD_BYTES);
        let mut discarded = 0;
        while discarded < MOST_DISCARDED_BYTES
            && let Ok(Some(piece)) = self.next_piece().await
        {
            discarded += piece.len();
        }
    }

    async fn next_piece(&mut self) -> Result<Option<Bytes>, ApiError> {
        while !self.incoming.is_end_stream()
            && let Some(frame) = self.incoming.frame().await
        {
            let frame = frame.map_err(|_| ApiError::bad_content("The request's body was cut short."))?;
            if let Ok(piece) = frame.into_data() {
                self.connection.moved(piece.len());
                return Ok(Some(piece));
            }
        }
        Ok(None)
    }
}

/// An answer on its way out. The server takes it piece by piece, which shows whether the client is reading.
pub struct Download {
    rest: Bytes,
    /// What follows `rest`, if the response is streamed.
    stream: Option<Box<StreamBody>>,
    connection: Rc<Connection>,
    charge: Option<Charge>,
    pause: Option<JoinHandle<()>>,
}

impl Download {
    pub fn new(body: Bytes, connection: Rc<Connection>, charge: Charge) -> Self {
        Self { rest: body, stream: None, connection, charge: Some(charge), pause: None }
    }

    /// The connection counts as awaiting an answer until the run ends. From then on its client must keep reading.
    pub fn streamed(
        start: Bytes,
        stream: Box<StreamBody>,
        connection: Rc<Connection>,
        charge: Charge,
    ) -> Self {
        if let Some(run_ended) = stream.run_ended() {
            let (connection, holder) = (connection.clone(), charge.holder());
            tokio::task::spawn_local(async move {
                let _running = connection.run_for(holder);
                run_ended.await;
            });
        }
        Self { stream: Some(stream), ..Self::new(start, connection, charge) }
    }
}

/// The last piece carries the answer's charge, so a slow reader pays until the last byte has left.
pub struct Piece {
    bytes: Bytes,
    _charge: Option<Charge>,
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

impl Body for Download {
    type Data = Piece;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<io::Result<Frame<Piece>>>> {
        if self.rest.is_empty()
            && let Some(stream) = &mut self.stream
        {
            self.rest = ready!(stream.poll_next(context)).transpose()?.unwrap_or_default();
        }
        if let Some(pause) = &mut self.pause {
            let _ = ready!(Pin::new(pause).poll(context));
        }
        let piece = match self.rest.len() {
            0 => return Poll::Ready(None),
            1..=PIECE_BYTES if self.stream.is_none() => {
                Piece { bytes: std::mem::take(&mut self.rest), _charge: self.charge.take() }
            }
            length => Piece { bytes: self.rest.split_to(length.min(PIECE_BYTES)), _charge: None },
        };
        self.pause = (!self.rest.is_empty()).then(let_others_run);
        self.connection.moved(piece.remaining());
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.stream.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        if self.stream.is_some() { SizeHint::new() } else { SizeHint::with_exact(self.rest.len() as u64) }
    }
}
