//! Frames, streams and flow control (RFC 9113).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use http::Request;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, oneshot};

use super::fields::{self, Fields};
use crate::load::client::{Lost, Reply, connect};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
const FRAME_BYTES: usize = 16_384;
const FIRST_WINDOW: i64 = 65_535;
const OUR_WINDOW: u32 = 1 << 30;
/// What every server allows, until it says more.
const FIRST_STREAMS: usize = 100;

// Kinds of frame.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
// Flags.
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
// Settings.
const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;
// Reasons for a reset.
const REFUSED_STREAM: u32 = 7;

pub struct Connection {
    state: RefCell<State>,
    has_output: Notify,
}

#[derive(Default)]
struct State {
    output: Vec<u8>,
    fields: Fields,
    streams: FxHashMap<u32, Exchange>,
    opened: u32,
    most_streams: usize,
    closing: bool,
    /// Streams whose bodies wait for a window.
    blocked: VecDeque<u32>,
    window: i64,
    stream_window: i64,
    unacknowledged: u32,
}

struct Exchange {
    unsent: Bytes,
    /// What the server has granted, less what we have sent, apart from the initial window.
    credit: i64,
    reply: Reply,
    done: oneshot::Sender<Result<Reply, Lost>>,
}

impl Connection {
    /// Requests may be sent at once. They wait for the socket.
    pub fn open(host: &str) -> Rc<Self> {
        let (window, stream_window) = (FIRST_WINDOW, FIRST_WINDOW);
        let mut state = State {
            output: PREFACE.into(),
            most_streams: FIRST_STREAMS,
            window,
            stream_window,
            ..State::default()
        };
        let setting = [&INITIAL_WINDOW_SIZE.to_be_bytes()[..], &OUR_WINDOW.to_be_bytes()].concat();
        frame(&mut state.output, SETTINGS, 0, 0, &setting);
        frame(&mut state.output, WINDOW_UPDATE, 0, 0, &OUR_WINDOW.to_be_bytes());
        let connection = Rc::new(Self { state: state.into(), has_output: Notify::new() });
        tokio::task::spawn_local(connection.clone().drive(host.to_owned()));
        connection
    }

    pub fn is_closing(&self) -> bool {
        self.state.borrow().closing
    }

    pub fn has_room(&self) -> bool {
        let state = self.state.borrow();
        state.streams.len() < state.most_streams
    }

    pub fn send(&self, request: Request<Bytes>) -> oneshot::Receiver<Result<Reply, Lost>> {
        let state = &mut *self.state.borrow_mut();
        let id = 2 * state.opened + 1;
        state.opened += 1;
        let block = fields::encode(&request, id == 1);
        frame(&mut state.output, HEADERS, END_HEADERS, id, &block);
        let (done, reply) = oneshot::channel();
        let mut exchange = Exchange { unsent: request.into_body(), credit: 0, reply: Reply::default(), done };
        if !exchange.send_body(id, &mut state.window, state.stream_window, &mut state.output) {
            state.blocked.push_back(id);
        }
        state.streams.insert(id, exchange);
        self.has_output.notify_one();
        reply
    }

    async fn drive(self: Rc<Self>, host: String) {
        let (lost, why): (fn(String) -> Lost, _) = match connect(&host).await {
            Err(error) => (Lost::NotSent, error.into()),
            Ok(mut socket) => {
                let (reader, writer) = socket.split();
                let Err(error) = tokio::try_join!(self.read(reader), self.write(writer));
                (Lost::Unanswered, error)
            }
        };
        let mut state = self.state.borrow_mut();
        state.closing = true;
        for (_, exchange) in state.streams.drain() {
            exchange.done.send(Err(lost(why.to_string()))).ok();
        }
    }

    async fn write(&self, mut socket: WriteHalf<'_>) -> Result<std::convert::Infallible> {
        let mut batch = Vec::new();
        loop {
            batch.clear();
            std::mem::swap(&mut batch, &mut self.state.borrow_mut().output);
            socket.write_all(&batch).await?;
            self.has_output.notified().await;
        }
    }

    async fn read(&self, mut socket: ReadHalf<'_>) -> Result<std::convert::Infallible> {
        let mut input = BytesMut::new();
        loop {
            input.reserve(4 * FRAME_BYTES);
            ensure!(socket.read_buf(&mut input).await? > 0, "the connection closed");
            let mut state = self.state.borrow_mut();
            while let Some(mut head) = input.get(..HEAD_BYTES) {
                let (length, kind, flags, id) =
                    (head.get_uint(3) as usize, head.get_u8(), head.get_u8(), head.get_u32());
                let Some(payload) = input.get(HEAD_BYTES..HEAD_BYTES + length) else { break };
                state.receive(kind, flags, id, payload).context("a frame that we can't read")?;
                input.advance(HEAD_BYTES + length);
            }
            if !state.output.is_empty() {
                self.has_output.notify_one();
            }
        }
    }
}

impl State {
    fn receive(&mut self, kind: u8, flags: u8, id: u32, mut payload: &[u8]) -> Result<()> {
        match kind {
            HEADERS | DATA => {
                let plain = if kind == HEADERS { END_HEADERS } else { 0 };
                ensure!(
                    flags & !END_STREAM == plain,
                    "padding, priorities and continuations are not supported"
                );
                let reply = &mut self.streams.get_mut(&id).context("no such stream")?.reply;
                if kind == HEADERS {
                    self.fields.decode(payload, reply)?;
                } else {
                    reply.body.extend_from_slice(payload);
                    self.acknowledge(payload.len());
                }
                if flags & END_STREAM != 0
                    && let Some(Exchange { done, reply, .. }) = self.streams.remove(&id)
                {
                    done.send(Ok(reply)).ok();
                }
            }
            RST_STREAM => {
                let reason = payload.try_get_u32()?;
                let lost = if reason == REFUSED_STREAM { Lost::NotSent } else { Lost::Unanswered };
                self.streams
                    .remove(&id)
                    .map(|exchange| exchange.done.send(Err(lost(format!("reset: {reason}")))));
            }
            GOAWAY => {
                let last = payload.try_get_u32()?;
                self.closing = true;
                for (_, exchange) in self.streams.extract_if(|&id, _| id > last) {
                    exchange.done.send(Err(Lost::NotSent("the server is going away".into()))).ok();
                }
            }
            SETTINGS if flags & ACK == 0 => {
                while let Ok(setting) = payload.try_get_u16() {
                    match (setting, payload.try_get_u32()?) {
                        (MAX_CONCURRENT_STREAMS, value) => self.most_streams = value as usize,
                        (INITIAL_WINDOW_SIZE, value) => self.stream_window = value.into(),
                        _ => {}
                    }
                }
                frame(&mut self.output, SETTINGS, ACK, 0, &[]);
                self.unblock();
            }
            WINDOW_UPDATE => {
                let more = i64::from(payload.try_get_u32()?);
                match self.streams.get_mut(&id) {
                    Some(exchange) => exchange.credit += more,
                    None if id == 0 => self.window += more,
                    None => {}
                }
                self.unblock();
            }
            PING if flags & ACK == 0 => frame(&mut self.output, PING, ACK, 0, payload),
            _ => {}
        }
        Ok(())
    }

    /// No answer comes near the size of its stream's window, so only the connection's is topped up.
    fn acknowledge(&mut self, bytes: usize) {
        self.unacknowledged += bytes as u32;
        if self.unacknowledged > OUR_WINDOW / 2 {
            frame(
                &mut self.output,
                WINDOW_UPDATE,
                0,
                0,
                &std::mem::take(&mut self.unacknowledged).to_be_bytes(),
            );
        }
    }

    fn unblock(&mut self) {
        let Self { blocked, streams, window, stream_window, output, .. } = self;
        blocked.retain(|&id| {
            streams.get_mut(&id).is_some_and(|it| !it.send_body(id, window, *stream_window, output))
        });
    }
}

impl Exchange {
    /// Sends as much as the windows allow, and says whether that was all.
    fn send_body(&mut self, id: u32, window: &mut i64, stream_window: i64, output: &mut Vec<u8>) -> bool {
        loop {
            let allowed = (*window).min(stream_window + self.credit).clamp(0, FRAME_BYTES as i64) as usize;
            let is_last = self.unsent.len() <= allowed;
            if allowed == 0 && !is_last {
                return false;
            }
            let piece =
                if is_last { std::mem::take(&mut self.unsent) } else { self.unsent.split_to(allowed) };
            *window -= piece.len() as i64;
            self.credit -= piece.len() as i64;
            frame(output, DATA, if is_last { END_STREAM } else { 0 }, id, &piece);
            if is_last {
                return true;
            }
        }
    }
}

fn frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    output.put_uint(payload.len() as u64, 3);
    output.put_slice(&[kind, flags]);
    output.put_u32(stream);
    output.put_slice(payload);
}
