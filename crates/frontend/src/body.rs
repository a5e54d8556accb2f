//! Bodies in and out, each counted against the budget for as long as it is held.

use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::AbortHandle;
use http_body_util::{BodyExt, Either};
use hyper::body::{Body, Frame, SizeHint};
use linux::Spool;
use model::ApiError;
use sigv4::BodyHash;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_local, yield_now};
use tokio::time::timeout;

use crate::admission::Holder;
use crate::admission::arrival::{Arrival, HeadTimes, Stalls};
use crate::admission::connections::{Connection, Running, SharedPage};
use crate::admission::memory::Reservation;
use crate::admission::requests::over_budget;
use crate::admission::tuning::MEMORY_CHECK_INTERVAL;
use crate::streaming::StreamBody;

/// A refused body is read to its end, up to this much. Most clients see no answer until they have sent it all.
const MAX_DISCARDED_BYTES: usize = 2 * model::limits::ZIP_BYTES as usize;
const BATCH_BYTES: usize = 1 << 20;
const PIECE_BYTES: usize = 64 << 10;

/// Ends once the thread has polled its sockets, so that a large body holds up other requests for one piece at a time.
/// It is a task because the server polls a body many times in a row, which would end a plain yield at once.
fn let_others_run() -> JoinHandle<()> {
    spawn_local(yield_now())
}

/// By HTTP/1.1 or by HTTP/2.
pub type Incoming = Either<hyper::body::Incoming, http2::RequestBody>;

/// A request's body on its way in.
pub struct Upload<'a> {
    pub incoming: Incoming,
    pub connection: &'a Connection,
    pub memory: &'a mut Reservation,
    /// What the request takes without its body.
    pub head_bytes: usize,
    pub stalls: &'a Stalls,
    pub head: HeadTimes,
    /// When it last had to wait for more of its body.
    pub resumed: Instant,
}

impl<'a> Upload<'a> {
    /// Charges the request to the tenant that has signed it, unless that tenant is over a quota.
    pub fn admit(&mut self, signer: Holder) -> Result<Running<'a>, ApiError> {
        self.connection.admit_signed(signer, self.memory)
    }

    /// Makes room for the request to hold this much beside its head.
    pub fn hold(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.memory.hold_request(self.head_bytes + bytes).then_some(()).ok_or_else(over_budget)
    }

    /// Reads the whole body, and hashes it as it comes.
    pub async fn read(&mut self, limit: usize) -> Result<(Bytes, BodyHash), ApiError> {
        if self.incoming.size_hint().lower() > limit as u64 {
            return Err(ApiError::too_large(limit));
        }
        if self.incoming.size_hint().lower() >= Spool::MIN_BYTES as u64 {
            // Boxed, so as not to enlarge the future of every invoke.
            return Box::pin(self.spool()).await;
        }
        let (mut body, mut hash) = (Vec::new(), BodyHash::default());
        while let Some(piece) = self.next_piece_within_share().await? {
            let length = body.len() + piece.len();
            if length > limit {
                return Err(ApiError::too_large(limit));
            }
            if length > body.capacity() {
                // Room counts as soon as it is reserved, since the kernel may back all of it at once. Growing only
                // twofold would stall the thread with long copies.
                let announced = self.incoming.size_hint().exact().map(|rest| length + rest as usize);
                let most = if length <= PIECE_BYTES { PIECE_BYTES } else { limit };
                let capacity = (4 * length).min(most).min(announced.unwrap_or(limit));
                self.hold(capacity)?;
                body.reserve_exact(capacity - body.len());
            }
            hash.update(&piece);
            if length > PIECE_BYTES {
                let _ = let_others_run().await;
            }
            // A copy, since the piece would pin the connection's whole read buffer for as long as the run.
            body.extend_from_slice(&piece);
        }
        if body.len() < body.capacity() {
            body = body.as_slice().to_vec();
            self.hold(body.len())?;
        }
        Ok((body.into(), hash))
    }

    /// For a large zip, which can't be passed on before its signature has been checked. It is charged as if it were in memory,
    /// and that bounds the disk.
    async fn spool(&mut self) -> Result<(Bytes, BodyHash), ApiError> {
        let failed = |error| {
            tracing::warn!("can't buffer an upload: {error}");
            ApiError::unavailable("The upload could not be buffered, and nothing was changed; retry later.")
        };
        let mut spool = Spool::with_capacity(self.incoming.size_hint().lower() as usize);
        let (mut batch, mut length, mut hash) = (Vec::new(), 0, BodyHash::default());
        while let Some(piece) = self.next_piece_within_share().await? {
            length += piece.len();
            self.hold(length.max(2 * BATCH_BYTES))?;
            hash.update(&piece);
            batch.extend_from_slice(&piece);
            if batch.len() >= BATCH_BYTES {
                spool = spool.append(std::mem::take(&mut batch)).await.map_err(failed)?;
            }
            let _ = let_others_run().await;
        }
        Ok((spool.append(batch).await.and_then(Spool::into_bytes).map_err(failed)?, hash))
    }

    /// When the timeout began, if the body has just been read.
    pub fn arrived(&self) -> Arrival {
        self.connection.arrival(self.stalls, self.head, self.resumed)
    }

    pub async fn discard(&mut self) {
        let mut discarded = 0;
        while discarded < MAX_DISCARDED_BYTES
            && let Ok(Some(piece)) = self.next_piece().await
        {
            discarded += piece.len();
        }
    }

    /// An upload that stalls gives its memory back when others need it. Otherwise a few addresses could hold nearly
    /// all, by each taking half of what the last had left.
    async fn next_piece_within_share(&mut self) -> Result<Option<Bytes>, ApiError> {
        if let Some(piece) = self.next_piece().now_or_never() {
            return piece;
        }
        loop {
            // Boxed, so as not to enlarge the future of every invoke.
            match Box::pin(timeout(MEMORY_CHECK_INTERVAL, self.next_piece())).await {
                Ok(piece) => {
                    self.resumed = Instant::now();
                    return piece;
                }
                Err(_) if self.memory.may_stay() => {}
                Err(_) => return Err(over_budget()),
            }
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
    memory: Option<Reservation>,
    pause: Option<JoinHandle<()>>,
    /// Has the reservation meanwhile.
    shared: Option<Box<Shared>>,
}

/// The server can't reset a stream once it has been handed its end. So a [`SharedPage`] ends with an empty piece,
/// and only when all the others have been written.
struct Shared {
    page: Rc<SharedPage>,
    /// Each piece has a copy. Nothing is ever sent.
    unwritten: Option<mpsc::Sender<()>>,
    all_written: mpsc::Receiver<()>,
}

impl Download {
    pub fn new(body: Bytes, connection: Rc<Connection>, memory: Reservation) -> Self {
        Self { rest: body, stream: None, connection, memory: Some(memory), pause: None, shared: None }
    }

    /// The connection counts as awaiting an answer until the run ends. From then on its client must keep reading.
    pub fn streamed(
        start: Bytes,
        stream: Box<StreamBody>,
        connection: Rc<Connection>,
        mut memory: Reservation,
    ) -> Self {
        let await_reader = memory.await_reader_later();
        if let Some(run_ended) = stream.run_ended() {
            let (connection, holder) = (connection.clone(), stream.tenant);
            tokio::task::spawn_local(async move {
                let _running = connection.keep_open_for(holder);
                run_ended.await;
                await_reader();
            });
        } else {
            await_reader();
        }
        Self { stream: Some(stream), ..Self::new(start, connection, memory) }
    }

    /// Lets a public URL's answer be given up by aborting `task`, if its client hoards such answers.
    pub fn give_way_by(&mut self, task: AbortHandle) {
        if let Some(memory) = self.memory.take_if(|memory| memory.is_page()) {
            let (page, (unwritten, all_written)) = (Rc::new(SharedPage { memory, task }), mpsc::channel(1));
            self.connection.add_page(&page);
            self.shared = Some(Box::new(Shared { page, unwritten: Some(unwritten), all_written }));
        }
    }

    /// HTTP/2 queues the answers of a client that does not read. One that ends without bytes still holds its headers
    /// there, so an empty frame carries its reservation.
    fn needs_empty_piece(&self) -> bool {
        self.shared.is_some() || self.memory.is_some() && self.connection.is_http2.get()
    }
}

/// The last piece carries the answer's reservation, so a slow reader pays until the last byte has left.
pub struct Piece {
    bytes: Bytes,
    _memory: Option<Reservation>,
    _unwritten: Option<mpsc::Sender<()>>,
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
        let is_at_end = self.rest.is_empty();
        if let Some(shared) = self.shared.as_mut().filter(|_| is_at_end) {
            shared.unwritten = None;
            ready!(shared.all_written.poll_recv(context));
            self.memory = self.shared.take().and_then(|it| Rc::into_inner(it.page)).map(|page| page.memory);
        }
        let _unwritten = self.shared.as_ref().and_then(|shared| shared.unwritten.clone());
        let piece = match self.rest.len() {
            0 if !self.needs_empty_piece() => return Poll::Ready(None),
            length if length == 0 || length <= PIECE_BYTES && self.stream.is_none() => {
                self.stream = None;
                Piece { bytes: std::mem::take(&mut self.rest), _memory: self.memory.take(), _unwritten }
            }
            length => Piece { bytes: self.rest.split_to(length.min(PIECE_BYTES)), _memory: None, _unwritten },
        };
        self.pause = (!self.rest.is_empty()).then(let_others_run);
        self.connection.moved(piece.remaining());
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.stream.is_none() && !self.needs_empty_piece()
    }

    fn size_hint(&self) -> SizeHint {
        // A 204 or a 304 must not be given a length.
        let is_unknown = self.stream.is_some() || self.rest.is_empty() && self.needs_empty_piece();
        if is_unknown { SizeHint::new() } else { SizeHint::with_exact(self.rest.len() as u64) }
    }
}
