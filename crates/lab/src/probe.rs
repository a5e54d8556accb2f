//! What the lab asks of a handler, and the evidence that the handler gives back.
//!
//! The lab's Python, Node and native handlers (`crates/lab/handlers`) and the worker's simulated
//! sandboxes all answer alike, so one checker judges them all. Numbers stay below 2^53 for Node's sake.

use std::borrow::Cow;
use std::net::SocketAddr;

use model::RequestId;
use serde::{Deserialize, Serialize};

/// The environment variable that holds a function version's [`Evidence::stamp`].
pub const STAMP_VARIABLE: &str = "PROBE_STAMP";

/// The payload of an invoke.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Request<'a> {
    /// Different for every invoke, and never 0.
    pub token: u64,
    /// How long the handler is meant to take.
    pub sleep_us: u64,
    /// Whether to send `pad` back.
    pub echo: bool,
    /// Where a simulated sandbox sends a [`Receipt`] before it answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report_to: Option<SocketAddr>,
    /// Letters and digits that give the payload its size.
    #[serde(borrow)]
    pub pad: Cow<'a, str>,
}

/// The answer to an invoke.
#[derive(Debug, Deserialize, Serialize)]
pub struct Evidence<'a> {
    pub token: u64,
    /// The [`digest`] of the pad that arrived.
    pub digest: u32,
    /// Names the function version whose code and environment ran.
    pub stamp: u32,
    /// Drawn at random at the sandbox's first run, so that it differs among the clones of a template.
    pub sandbox: u64,
    /// 1 for the sandbox's first run.
    pub run: u32,
    /// The token of the run that began here before this one, or 0. It reveals runs whose answer was lost.
    pub previous: u64,
    /// On any monotonic clock that stays the same for the life of the sandbox.
    pub start_us: u64,
    /// At least `sleep_us` after `start_us`.
    pub end_us: u64,
    /// The request's pad if it asked for an echo, or else empty.
    #[serde(borrow)]
    pub pad: Cow<'a, str>,
}

impl Request<'_> {
    pub fn to_json(&self) -> Vec<u8> {
        json_ending_in(&Request { pad: Cow::default(), ..*self }, &self.pad)
    }
}

impl Evidence<'_> {
    pub fn to_json(&self) -> Vec<u8> {
        json_ending_in(&Evidence { pad: Cow::default(), ..*self }, &self.pad)
    }
}

/// Fills in the empty string that ends `fields`. `serde_json` would look for escapes a byte at a time, which
/// takes six times as long (0.7 ms for a megabyte) on the threads of the very worker that the lab is timing.
fn json_ending_in(fields: &impl Serialize, pad: &str) -> Vec<u8> {
    const END: &[u8] = b"\"}";
    let mut json = Vec::with_capacity(192 + pad.len());
    serde_json::to_writer(&mut json, fields).expect("the fields are plain data");
    json.truncate(json.len() - END.len());
    if pad.bytes().fold(true, |is_plain, byte| is_plain & byte.is_ascii_alphanumeric()) {
        json.extend_from_slice(pad.as_bytes());
        json.extend_from_slice(END);
    } else {
        json.pop();
        serde_json::to_writer(&mut json, pad).expect("so is the pad");
        json.push(b'}');
    }
    json
}

/// What one simulated sandbox remembers between runs.
#[derive(Debug)]
pub struct Witness {
    sandbox: u64,
    previous: u64,
    stamp: u32,
    runs: u32,
}

impl Witness {
    pub fn new(stamp: u32, random: u64) -> Self {
        Self { sandbox: random >> 11, previous: 0, stamp, runs: 0 }
    }

    /// Call when a run starts, and set `end_us` when it ends.
    pub fn begin<'a>(&mut self, request: &'a Request, now_us: u64) -> Evidence<'a> {
        self.runs = self.runs.wrapping_add(1);
        Evidence {
            token: request.token,
            digest: digest(&request.pad),
            stamp: self.stamp,
            sandbox: self.sandbox,
            run: self.runs,
            previous: std::mem::replace(&mut self.previous, request.token),
            start_us: now_us,
            end_us: now_us,
            pad: Cow::Borrowed(if request.echo { &request.pad } else { "" }),
        }
    }
}

/// A handler's word that it has finished a run of an event.
pub struct Receipt {
    pub token: u64,
    pub fingerprint: u32,
}

impl Receipt {
    pub const BYTES: usize = 16;

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        (u128::from(self.token) << 64 | u128::from(self.fingerprint)).to_be_bytes()
    }
}

impl From<[u8; Self::BYTES]> for Receipt {
    fn from(bytes: [u8; Self::BYTES]) -> Self {
        let bits = u128::from_be_bytes(bytes);
        Self { token: (bits >> 64) as u64, fingerprint: bits as u32 }
    }
}

/// Differs if either the ID or the payload does.
pub fn fingerprint(id: RequestId, pad: &str) -> u32 {
    adler2::adler32_slice(id.0.as_bytes()).rotate_left(8) ^ digest(pad)
}

/// Adler-32, which takes a few lines in any language.
pub fn digest(pad: &str) -> u32 {
    adler2::adler32_slice(pad.as_bytes())
}

#[test]
fn any_pad_is_written_as_serde_would_write_it() {
    for pad in ["", "Plain42", "\"quoted\"\n\\"] {
        let request = Request { token: 7, echo: true, pad: pad.into(), ..Request::default() };
        let evidence = Witness::new(1, 2).begin(&request, 3);
        assert_eq!(request.to_json(), serde_json::to_vec(&request).unwrap());
        assert_eq!(evidence.to_json(), serde_json::to_vec(&evidence).unwrap());
    }
}
