//! What passes on the socket between the worker and a runtime. `runtimes/README.md` has the layout.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, SystemTime};

use model::{Invocation, Outcome, limits};

/// If init is still alive this long after the channel closed, it was the function that closed it.
pub const CLOSED_CHANNEL_TIMEOUT: Duration = Duration::from_millis(500);
/// Those by which programs end others. Init can tell whether its tenant has sent one.
pub const KILLING_SIGNALS: [i32; 2] = [libc::SIGKILL, libc::SIGTERM];
/// Init's, if the tenant can't have sent the signal that ended its runtime. It counts as a kill of init, which can't send itself one.
pub const KILLED_EXIT_CODE: i32 = 128 + libc::SIGKILL;
/// If init is killed this soon after the runtime, the same program is taken to have killed both.
pub const SAME_KILL_WITHIN: Duration = Duration::from_millis(250);

const EVENT_HEADER_BYTES: usize = 60;
pub const REPLY_HEADER_BYTES: usize = 8;
/// An empty event, which the runtime recognizes by [`Token::NONE`].
pub const END_OF_PRIMING: [u8; EVENT_HEADER_BYTES] = [0; EVENT_HEADER_BYTES];
/// From the worker to the init of an idle sandbox with extensions, which is about to be destroyed.
pub const SHUTDOWN: [u8; EVENT_HEADER_BYTES] = notice(1);
/// From init to Node: an extension has registered, and needs the event loop to run between invokes.
pub const HAS_EXTENSION: [u8; EVENT_HEADER_BYTES] = notice(2);
/// Lambda's limit.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// An empty event with a number in place of its deadline.
const fn notice(number: u8) -> [u8; EVENT_HEADER_BYTES] {
    let mut event = END_OF_PRIMING;
    event[16] = number;
    event
}

/// A reply counts only if it ends with its event's token. So it can't be sent early, or twice, or be completed
/// by whatever follows when its sender dies halfway.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Token([u8; 8]);

impl Token {
    /// For replies to no event.
    pub const NONE: Self = Self([0; 8]);

    pub fn random() -> Self {
        Self(rand::random())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<[u8; 8]> for Token {
    fn from(bytes: [u8; 8]) -> Self {
        Self(bytes)
    }
}

/// Comes before each of the worker's messages. Init takes it off, so the runtime never sees it.
pub struct Envelope {
    /// Of the message.
    pub length: u64,
    /// By [`now`](linux::now).
    pub start_by_us: u64,
    /// The same for its last byte, if its first was in time.
    pub deliver_by_us: u64,
    /// Shows that a [`Kind::Late`] is init's. A tenant that could forge one would earn another run.
    pub secret: Token,
    /// A new mailbox's file alone, for init to allocate, or with its doorbell, for the runtime.
    pub descriptors: Vec<OwnedFd>,
}

impl Envelope {
    /// Returns the envelope followed by `head`, to be written in one call. The body comes after that.
    /// `times` are those by which its first byte and its last must have been passed on.
    pub fn wrap(head: &[u8], body: &[u8], times: Option<[Duration; 2]>, secret: Token) -> Vec<u8> {
        let length = (head.len() + body.len()) as u64;
        let [start_by_us, deliver_by_us] =
            times.map_or([u64::MAX; 2], |it| it.map(|it| it.as_micros() as u64));
        [&length.to_le_bytes(), &start_by_us.to_le_bytes(), &deliver_by_us.to_le_bytes(), &secret.0, head]
            .concat()
    }

    pub fn read(mut channel: &UnixStream) -> io::Result<Self> {
        let mut bytes = [0; 32];
        let (count, descriptors) = linux::message::receive_bytes(channel, &mut bytes)?;
        channel.read_exact(&mut bytes[count..])?;
        let [length, start_by_us, deliver_by_us] =
            [0, 8, 16].map(|offset| u64::from_le_bytes(bytes_at(&bytes, offset)));
        Ok(Self { length, start_by_us, deliver_by_us, secret: Token(bytes_at(&bytes, 24)), descriptors })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Init is done.
    Ready,
    Result,
    Error,
    /// An error, of init or of an invoke, that the runtime does not survive.
    Fatal,
    /// The runtime has ended. The body is its wait status.
    Exited,
    /// In place of `Ready`, from a template that can't be cloned safely. The body is the reason.
    NotCloneable,
    /// That of a streamed response: before its first chunk, or before the result if the caller takes no stream.
    ContentType,
    /// Part of a streamed response. The run goes on until one of the other replies.
    Chunk,
    /// A result from a runtime that can't take another event yet. `Ready` follows when it can, with the same token.
    EarlyResult,
    /// Init has dropped the whole event, because its start-by time had passed. The body is its envelope's secret.
    Late,
    /// Init is done, and the sandbox has extensions, which are to be told of its [`SHUTDOWN`].
    ReadyWithExtensions,
}

impl Kind {
    fn of(header: &[u8; REPLY_HEADER_BYTES]) -> Option<Self> {
        let kinds = [
            Kind::Ready,
            Kind::Result,
            Kind::Error,
            Kind::Fatal,
            Kind::Exited,
            Kind::NotCloneable,
            Kind::ContentType,
            Kind::Chunk,
            Kind::EarlyResult,
            Kind::Late,
            Kind::ReadyWithExtensions,
        ];
        kinds.get(number_at(header, 0)).copied()
    }
}

/// Where a reply lies in the bytes received.
#[derive(Debug, PartialEq)]
pub struct Reply {
    pub kind: Kind,
    pub body: Range<usize>,
    pub length: usize,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Garbled {
    #[error("The runtime's reply is too large")]
    TooLarge(usize),
    #[error("The runtime sent something that is not a reply")]
    UnknownKind,
    #[error("The runtime sent a reply that is not for this invoke")]
    OutOfTurn,
}

impl Reply {
    /// `None` until the whole of it has arrived.
    pub fn parse(bytes: &[u8], token: Token) -> Result<Option<Self>, Garbled> {
        let Some(header) = bytes.first_chunk::<REPLY_HEADER_BYTES>() else { return Ok(None) };
        let kind = Kind::of(header).ok_or(Garbled::UnknownKind)?;
        let body_bytes = number_at(header, 4);
        if body_bytes > limits::RESPONSE_BYTES {
            return Err(Garbled::TooLarge(limits::RESPONSE_BYTES));
        }
        let body = REPLY_HEADER_BYTES..REPLY_HEADER_BYTES + body_bytes;
        let Some(trailer) = bytes.get(body.end..).and_then(<[u8]>::first_chunk) else { return Ok(None) };
        if Token(*trailer) != if matches!(kind, Kind::Exited | Kind::Late) { Token::NONE } else { token } {
            return Err(Garbled::OutOfTurn);
        }
        Ok(Some(Self { kind, length: body.end + trailer.len(), body }))
    }
}

/// A reply's kind, and how many bytes it says follow its header.
pub fn read_reply_header(header: &[u8; REPLY_HEADER_BYTES]) -> (Option<Kind>, usize) {
    (Kind::of(header), number_at(header, 4) + size_of::<Token>())
}

pub fn write_reply(mut channel: impl Write, kind: Kind, body: &[u8], token: Token) -> io::Result<()> {
    let header = [kind as u32, body.len() as u32].map(u32::to_le_bytes);
    channel.write_all(&[header.as_flattened(), body, &token.0].concat())
}

pub fn response_too_large(limit: usize) -> Outcome {
    let message = format!("Response payload size exceeded maximum allowed payload size ({limit} bytes).");
    Outcome::function_error("Function.ResponseSizeTooLarge", &message)
}

/// All of an event but the payload, which follows it.
pub fn event_head(invocation: &Invocation, token: Token, deadline: SystemTime) -> Vec<u8> {
    let deadline = deadline.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let (extras, deadline_ms) = (extras(invocation), deadline.as_millis() as u64);
    [
        &(extras.len() as u32).to_le_bytes()[..],
        &(invocation.payload.len() as u32).to_le_bytes(),
        &token.0,
        &deadline_ms.to_le_bytes(),
        invocation.request_id.0.hyphenated().encode_lower(&mut [0; 36]).as_bytes(),
        &extras,
    ]
    .concat()
}

fn extras(invocation: &Invocation) -> Vec<u8> {
    let sent = invocation.trace.as_deref().unwrap_or_default();
    let unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let lines: [&str; 4] = [
        &invocation.qualifier.as_ref().map(|qualifier| format!(":{qualifier}")).unwrap_or_default(),
        &model::trace_header(sent, invocation.request_id, unix_s),
        invocation.client_context.as_deref().unwrap_or_default(),
        // W3C's header, unlike X-Ray's, has no named fields.
        sent.split(';').next().filter(|first| !first.contains('=')).unwrap_or_default(),
    ];
    let mut extras = Vec::with_capacity(128);
    for line in lines {
        extras.extend(line.bytes().map(|byte| if matches!(byte, b'\r' | b'\n' | 0) { b' ' } else { byte }));
        extras.push(b'\n');
    }
    extras.extend(if invocation.accepts_stream { &b"stream"[..] } else { b"" });
    extras
}

/// An event as a runtime reads it. Extras that the invoke lacks are empty.
pub struct Event {
    pub token: Token,
    pub deadline_ms: u64,
    pub request_id: String,
    pub arn_suffix: String,
    pub trace: String,
    pub client_context: String,
    pub traceparent: String,
    pub accepts_stream: bool,
    pub payload: Vec<u8>,
}

impl Event {
    pub fn read(mut channel: impl Read) -> io::Result<Self> {
        let mut header = [0; EVENT_HEADER_BYTES];
        channel.read_exact(&mut header)?;
        let (mut extras, mut payload) = (vec![0; number_at(&header, 0)], vec![0; number_at(&header, 4)]);
        channel.read_exact(&mut extras)?;
        channel.read_exact(&mut payload)?;
        let extras = String::from_utf8_lossy(&extras);
        let mut extras = extras.split('\n').map(str::to_owned);
        Ok(Self {
            token: Token(bytes_at(&header, 8)),
            deadline_ms: u64::from_le_bytes(bytes_at(&header, 16)),
            request_id: String::from_utf8_lossy(&header[24..]).into(),
            arn_suffix: extras.next().unwrap_or_default(),
            trace: extras.next().unwrap_or_default(),
            client_context: extras.next().unwrap_or_default(),
            traceparent: extras.next().unwrap_or_default(),
            accepts_stream: extras.next().is_some_and(|line| !line.is_empty()),
            payload,
        })
    }
}

fn number_at(header: &[u8], offset: usize) -> usize {
    u32::from_le_bytes(bytes_at(header, offset)) as usize
}

fn bytes_at<const N: usize>(header: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| header[offset + index])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reply(kind: Kind, body: &[u8], token: Token) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_reply(&mut bytes, kind, body, token).unwrap();
        bytes
    }

    #[test]
    fn a_reply_to_an_earlier_event_is_refused() {
        let late = reply(Kind::Result, b"paid", Token::random());
        assert_eq!(Reply::parse(&late, Token::random()), Err(Garbled::OutOfTurn));
    }

    #[test]
    fn a_result_cut_short_by_an_exit_never_counts() {
        let token = Token::random();
        let whole = reply(Kind::Result, &[b'x'; 40], token);
        for cut in 1..whole.len() - token.0.len() {
            let bytes = [&whole[..cut], &reply(Kind::Exited, &9_i32.to_le_bytes(), Token::NONE)].concat();
            assert!(!matches!(Reply::parse(&bytes, token), Ok(Some(_))), "cut at {cut}");
        }
    }

    #[test]
    fn line_breaks_in_one_extra_do_not_spill_into_the_next() {
        let invocation = Invocation { trace: Some("a\r\nb".into()), ..Invocation::default() };
        let event = Event::read(&event_head(&invocation, Token::NONE, SystemTime::now())[..]).unwrap();
        assert_eq!((&*event.traceparent, &*event.client_context, event.accepts_stream), ("a  b", "", false));
    }
}
