//! The server's side: reading a signature, then checking it.

use http::StatusCode;
use http::header::{AUTHORIZATION, HOST};
use http::request::Parts;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use model::ApiError;
use ring::hmac;

use crate::canonical::{BodyHash, Signable, SigningKey};
use crate::{ALGORITHM, TERMINATOR, X_AMZ_DATE};

/// How far a signature's time may be from ours. It bounds how long a captured request can be replayed.
const MAX_SKEW_S: i64 = 300;
/// Each name costs a copy of its values, so a list that repeats one must not be long.
const MAX_SIGNED_HEADERS: usize = 64;

/// What a request says about who signed it. Nothing is proved until [`Claim::verify`] passes.
#[derive(Debug)]
pub struct Claim<'a> {
    pub access_key_id: &'a str,
    /// What to [derive](SigningKey::derive) the key for.
    pub scope: &'a str,
    pub region: &'a str,
    pub service: &'a str,
    request: &'a Parts,
    time: &'a str,
    signed_headers: &'a str,
    signature: [u8; 32],
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Rejection {
    #[error("Missing Authentication Token")]
    Missing,
    #[error("{0}")]
    Malformed(&'static str),
    /// SDKs know this text and the next, and correct their clocks by the answer's `Date`.
    #[error("Signature expired: it was made more than 5 minutes ago. Check your clock.")]
    Expired,
    #[error("Signature not yet current: it is dated more than 5 minutes ahead. Check your clock.")]
    NotYetCurrent,
    #[error("The signature does not match the request. Check your secret access key and signing method.")]
    Mismatch,
}

impl From<Rejection> for ApiError {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Missing => {
                Self::new(StatusCode::FORBIDDEN, "MissingAuthenticationTokenException", rejection)
            }
            Rejection::Malformed(_) => {
                Self::new(StatusCode::BAD_REQUEST, "IncompleteSignatureException", rejection)
            }
            _ => Self::bad_signature(rejection),
        }
    }
}

impl<'a> Claim<'a> {
    /// Reads the signature of a request that arrived at `now`.
    pub fn parse(request: &'a Parts, now: Timestamp) -> Result<Self, Rejection> {
        use Rejection::Malformed;
        let header = request.headers.get(AUTHORIZATION).ok_or(Rejection::Missing)?;
        let fields = header.to_str().ok().and_then(|header| header.strip_prefix(ALGORITHM));
        let fields = fields.ok_or(Malformed("The Authorization header must use AWS4-HMAC-SHA256."))?;
        let (mut credential, mut signed_headers, mut signature_hex) = ("", "", "");
        for field in split(fields, b',') {
            match split_once(field.trim_ascii(), b'=') {
                Some(("Credential", value)) => credential = value,
                Some(("SignedHeaders", value)) => signed_headers = value,
                Some(("Signature", value)) => signature_hex = value,
                _ => return Err(Malformed("Authorization takes Credential, SignedHeaders and Signature.")),
            }
        }

        let (access_key_id, scope) = split_once(credential, b'/').unwrap_or_default();
        let mut parts = split(scope, b'/');
        let [Some(day), Some(region), Some(service), Some(TERMINATOR), None] =
            std::array::from_fn(|_| parts.next())
        else {
            return Err(Malformed("Credential must be KEY/DAY/REGION/SERVICE/aws4_request."));
        };
        let mut signature = [0; 32];
        hex::decode_to_slice(signature_hex, &mut signature)
            .map_err(|_| Malformed("Signature must be 64 hexadecimal digits."))?;
        check_signed_headers(signed_headers)?;

        let time = request.headers.get(X_AMZ_DATE).and_then(|time| time.to_str().ok()).unwrap_or_default();
        let signed_at = parse_time(time).ok_or(Malformed("X-Amz-Date must be like 20270131T235959Z."))?;
        if time.get(..8) != Some(day) {
            return Err(Malformed("The day in Credential must be that of X-Amz-Date."));
        }
        match signed_at.as_second() - now.as_second() {
            ahead if ahead > MAX_SKEW_S => Err(Rejection::NotYetCurrent),
            ahead if ahead < -MAX_SKEW_S => Err(Rejection::Expired),
            _ => Ok(Self { access_key_id, scope, region, service, request, time, signed_headers, signature }),
        }
    }

    /// Checks the signature against the body that really came. `UNSIGNED-PAYLOAD` never passes.
    pub fn verify(&self, key: &SigningKey, body: BodyHash) -> Result<(), Rejection> {
        let Self { request: Parts { method, uri, headers, .. }, signed_headers, time, .. } = *self;
        // The header is what is signed, but the URI's host is where a request goes. Were they let differ,
        // a function URL's owner could spend its callers' signatures on the API.
        if let (Some(routed), Some(signed)) = (uri.authority(), headers.get(HOST))
            && !signed.as_bytes().eq_ignore_ascii_case(routed.as_str().as_bytes())
        {
            return Err(Rejection::Mismatch);
        }
        let text = Signable { method, uri, headers, signed_headers, time, body }.string_to_sign(self.scope);
        hmac::verify(&key.hmac, &text, &self.signature).map_err(|_| Rejection::Mismatch)
    }
}

/// `str`'s own, which allow for any character, took two thirds as long as a signature's hashes.
fn split_once(text: &str, ascii: u8) -> Option<(&str, &str)> {
    memchr::memchr(ascii, text.as_bytes()).map(|at| (&text[..at], &text[at + 1..]))
}

fn split(text: &str, ascii: u8) -> impl Iterator<Item = &str> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let text = rest.take()?;
        let Some((first, others)) = split_once(text, ascii) else { return Some(text) };
        rest = Some(others);
        Some(first)
    })
}

fn check_signed_headers(names: &str) -> Result<(), Rejection> {
    let (mut previous, mut has_host) = ("", false);
    for (index, name) in split(names, b';').enumerate() {
        if name <= previous || index >= MAX_SIGNED_HEADERS {
            return Err(Rejection::Malformed("SignedHeaders must be at most 64 names, in order."));
        }
        has_host |= matches!(name, "host" | ":authority");
        previous = name;
    }
    has_host.then_some(()).ok_or(Rejection::Malformed("SignedHeaders must include host."))
}

fn parse_time(text: &str) -> Option<Timestamp> {
    let [_, _, _, _, _, _, _, _, b'T', _, _, _, _, _, _, b'Z'] = text.as_bytes() else { return None };
    let two = |at: usize| text.get(at..at + 2)?.parse().ok();
    let time = DateTime::new(text.get(..4)?.parse().ok()?, two(4)?, two(6)?, two(9)?, two(11)?, two(13)?, 0);
    Offset::UTC.to_timestamp(time.ok()?).ok()
}
