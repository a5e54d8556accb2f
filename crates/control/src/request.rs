//! The parts of a request, extracted so that a bad one gets Lambda's error and not axum's.

use std::fmt::Display;
use std::ops::RangeInclusive;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use futures::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::error::{Error, INTERRUPTED, Result};

pub const BODY_BYTES: usize = 256 << 10;
/// What a body may take once it is parsed.
const TREE_BYTES: usize = 2 << 20;
const PAGE: usize = 50;

/// A small JSON body. An empty one stands for `{}`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        parse(&read(request.into_body(), BODY_BYTES).await?).map(Self)
    }
}

pub async fn read(body: axum::body::Body, most: usize) -> Result<bytes::Bytes> {
    let (mut pieces, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(piece) = pieces.next().await {
        let piece = piece.map_err(|_| Error::unavailable(INTERRUPTED))?;
        if bytes.len() + piece.len() > most {
            return Err(Error::too_large(most));
        }
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes.into())
}

pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    if tree_bytes(body) > TREE_BYTES {
        return Err(Error::bad_content("The request body has too many objects and values."));
    }
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body }).map_err(unparsed)
}

pub fn unparsed(error: serde_json::Error) -> Error {
    Error::bad_content(format!("Could not parse request body: {error}"))
}

/// Roughly what JSON takes as a tree, beside its text. That can be a hundred times its length.
fn tree_bytes(json: &[u8]) -> usize {
    let (mut total, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            _ if is_in_string => {}
            b'{' => total += 768,
            b'[' | b',' => total += 128,
            _ => {}
        }
    }
    total
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(Error::invalid)
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let query = serde_urlencoded::from_str(parts.uri.query().unwrap_or_default());
        query.map(Self).map_err(|error| Error::invalid(format!("Could not parse the query string: {error}")))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Paging {
    marker: Option<String>,
    max_items: Option<usize>,
}

impl Paging {
    /// One page of `items`, which come in the order of their keys. The marker is the last key given,
    /// so paging neither skips nor repeats an item when others come and go.
    pub fn page<T>(
        self,
        field: &str,
        items: impl Iterator<Item = (String, T)>,
        describe: impl Fn(T) -> Value,
    ) -> Result<Value> {
        let most = in_range("maxItems", self.max_items.unwrap_or(PAGE), 1..=10_000)?.min(PAGE);
        let marker = self.marker.unwrap_or_default();
        let mut rest = items.filter(|(key, _)| *key > marker);
        let (mut keys, page): (Vec<_>, Vec<_>) =
            rest.by_ref().take(most).map(|(key, item)| (key, describe(item))).unzip();
        let mut answer = json!({ field: page });
        if rest.next().is_some() {
            answer["NextMarker"] = keys.pop().into();
        }
        Ok(answer)
    }
}

pub fn in_range<T: PartialOrd + Display>(field: &str, value: T, range: RangeInclusive<T>) -> Result<T> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(Error::malformed(field, format!("have a value from {} to {}", range.start(), range.end())))
}

pub fn no_longer_than(field: &str, text: &str, most: usize) -> Result<String> {
    if text.chars().count() > most {
        return Err(Error::malformed(field, format!("have length less than or equal to {most}")));
    }
    Ok(text.to_owned())
}

pub fn plain_name(field: &str, text: &str, longest: usize) -> Result<()> {
    if !model::is_name(text, longest) {
        return Err(Error::malformed(field, format!("be 1 to {longest} letters, digits, '-' and '_'")));
    }
    Ok(())
}
