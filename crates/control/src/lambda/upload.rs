//! Requests that carry a zip. Parsing and inflating them takes seconds, so it is done on other threads,
//! a few at a time and one for each tenant.

use std::borrow::Cow;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use base64::prelude::*;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use linux::Spool;
use model::{Account, Code, limits};
use package::Package;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::caller::{Caller, Saved};
use crate::compile::{attach, compile_latest};
use crate::error::{Error, INTERRUPTED, Result, unavailable};
use crate::liveness::{arrival, regardless_of_client};
use crate::quotas::Quotas;
use crate::request;

/// A front-end that has had no answer after 45 s must say that the call may have taken effect.
const STORE_WITHIN: Duration = Duration::from_secs(35);

/// Where a request has its `ZipFile`.
#[derive(Clone, Copy)]
pub enum Place {
    Top,
    InCode,
    InContent,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Places<'a> {
    #[serde(borrow)]
    zip_file: Option<&'a RawValue>,
    #[serde(borrow)]
    code: Option<&'a RawValue>,
    #[serde(borrow)]
    content: Option<&'a RawValue>,
}

/// A zip that is known to unpack.
pub struct Zip {
    bytes: Bytes,
    pub code: Code,
}

pub async fn receive<T: DeserializeOwned + Send + 'static>(
    caller: &Caller,
    body: Body,
    place: Place,
) -> Result<(T, Option<Zip>)> {
    let turn = Turn::wait(caller, caller.body_bytes).await;
    let body = read(body, caller.body_bytes as usize).await?;
    Quotas::check_rates(&caller.tenant().await?.usage, true)?;
    let account = newest_account(caller).await?;
    let check = move || {
        let (request, zip) = split(&body, place)?;
        drop(body);
        Ok((request, zip.map(|zip| Zip::check(&account, zip)).transpose()?))
    };
    turn.spend(check).await
}

/// The front-end has announced the body's length, and the server holds it to that.
async fn read(body: Body, bytes: usize) -> Result<Bytes> {
    if !(Spool::MIN_BYTES..=limits::UPLOAD_REQUEST_BYTES).contains(&bytes) {
        return request::read(body, limits::UPLOAD_REQUEST_BYTES).await;
    }
    let (mut pieces, mut spool) = (body.into_data_stream(), Spool::with_capacity(bytes));
    while let Some(piece) = pieces.next().await {
        spool =
            spool.append(piece.map_err(|_| Error::unavailable(INTERRUPTED))?).await.map_err(not_spooled)?;
    }
    spool.into_bytes().map_err(not_spooled)
}

fn not_spooled(cause: io::Error) -> Error {
    unavailable("The upload could not be buffered and nothing was changed; retry later", &cause.into())
}

/// An older one could name a zip that is being deleted, whose name must not be used again.
async fn newest_account(caller: &Caller) -> Result<Arc<Account>> {
    caller.account_in(&*caller.control.catalog().await?).cloned()
}

/// The request with a null for its zip, and the zip. Only the zip may be large, so it is cut out before anything
/// is built of the rest.
fn split<T: DeserializeOwned>(body: &[u8], place: Place) -> Result<(T, Option<Bytes>)> {
    fn places(json: &[u8]) -> Result<Places<'_>> {
        // The error for anything but an object would quote all of it.
        if !json.trim_ascii_start().starts_with(b"{") {
            return Ok(Places::default());
        }
        serde_json::from_slice(json).map_err(request::unparsed)
    }
    let within = |object: Option<_>| places(object.map_or("", RawValue::get).as_bytes());
    let top = places(body)?;
    let zip = match place {
        Place::Top => top.zip_file,
        Place::InCode => within(top.code)?.zip_file,
        Place::InContent => within(top.content)?.zip_file,
    };
    if body.len() - zip.map_or(0, |zip| zip.get().len()) > request::BODY_BYTES {
        return Err(Error::too_large(format!("its ZipFile and {}", request::BODY_BYTES)));
    }
    let Some(zip) = zip.map(RawValue::get) else { return Ok((request::parse(body)?, None)) };
    let start = zip.as_ptr().addr() - body.as_ptr().addr();
    let request = request::parse(&[&body[..start], b"null", &body[start + zip.len()..]].concat())?;
    // Only text with escapes in it needs a copy.
    let text =
        serde_json::from_str(zip).map(Cow::Borrowed).or_else(|_| serde_json::from_str::<Cow<str>>(zip));
    Ok((request, Some(decode(&text.map_err(request::unparsed)?)?)))
}

fn decode(base64: &str) -> Result<Bytes> {
    let mut zip = Spool::with_capacity(base64.len() / 4 * 3);
    for piece in base64.as_bytes().chunks(1 << 20) {
        let piece = BASE64_STANDARD.decode(piece).map_err(|_| Error::invalid("ZipFile is not base64"))?;
        zip.write_all(&piece).map_err(not_spooled)?;
    }
    zip.into_bytes().map_err(not_spooled)
}

/// The right to hold a zip in memory and to use a thread.
pub struct Turn {
    _of_this_node: OwnedSemaphorePermit,
}

impl Turn {
    pub async fn wait(caller: &Caller, bytes: u64) -> Self {
        caller.begin_upload(bytes).await;
        Self {
            _of_this_node: caller.control.uploads.clone().acquire_owned().await.expect("it is never closed"),
        }
    }

    async fn spend<T: Send + 'static>(self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let thread = tokio::task::spawn_blocking(move || {
            let _turn = self;
            work()
        });
        thread.await.map_err(|cause| unavailable("The zip could not be checked", &cause.into()))?
    }
}

impl Zip {
    pub fn required(zip: Option<Self>) -> Result<Self> {
        zip.ok_or_else(|| {
            Error::invalid("Please provide the code as ZipFile, of up to 256 MiB; S3 is not supported")
        })
    }

    fn check(account: &Account, bytes: Bytes) -> Result<Self> {
        if bytes.len() as u64 > limits::ZIP_BYTES {
            return Err(Error::too_large(limits::UPLOAD_REQUEST_BYTES));
        }
        Package::open(bytes.clone()).and_then(|package| package.verify()).map_err(Error::invalid)?;
        Ok(Self::new(account, bytes))
    }

    /// Combines zips that are stored already.
    pub async fn merge(caller: &Caller, codes: &[Code]) -> Result<Self> {
        let turn = Turn::wait(caller, crate::quotas::zip_bytes(codes)).await;
        let mut zips = Vec::new();
        for code in codes {
            let zip = caller.control.code.get(*code).await;
            zips.push(zip.map_err(|cause| unavailable("A layer could not be read; retry later", &cause))?);
        }
        let account = newest_account(caller).await?;
        let merge = move || {
            let packages: Result<Vec<_>, _> = zips.into_iter().map(Package::open).collect();
            let merged = packages.and_then(|packages| Package::merge(&packages));
            merged
                .map(|bytes| Self::new(&account, bytes))
                .map_err(|error| Error::invalid(format!("The layers can't be combined. {error}")))
        };
        turn.spend(merge).await
    }

    fn new(account: &Account, bytes: Bytes) -> Self {
        Self { code: blobs::encrypted::describe(&bytes, account.zips()), bytes }
    }
}

/// Stores the zips and then makes the edit that refers to them. The edit is rehearsed first, so that a
/// request that must fail stores nothing. If it changes a `function`, that is given its bytecode.
pub async fn store_and_edit<T>(
    zips: impl IntoIterator<Item = Zip>,
    caller: &Caller,
    function: Option<&str>,
    edit: impl Fn(&mut Account) -> Result<T>,
) -> Result<T> {
    let zips: Vec<_> = zips.into_iter().map(|zip| (zip.code, zip.bytes)).collect();
    let mut uploads: Vec<_> = zips.iter().map(|(code, _)| *code).collect();
    let rehearsed = caller.rehearse(&uploads, &edit).await?;
    if !uploads.is_empty() {
        caller.control.quotas.check_disks(&rehearsed, &uploads)?;
    }
    let compile = OptionFuture::from(function.map(|name| compile_latest(caller, &rehearsed, name, &zips)));
    let (stored, compiled) = tokio::join!(store_all(caller, &rehearsed, &zips), compile);
    let compiled = compiled.unwrap_or_default();
    let edit_and_attach = |account: &mut Account| {
        let answer = edit(account)?;
        if let Some(function) = function.and_then(|name| account.functions.get_mut(name)) {
            attach(Arc::make_mut(function), &compiled);
        }
        Ok(answer)
    };
    let saved: Result<Saved<T>> = async {
        stored?;
        caller.save_or_settle(&uploads, edit_and_attach).await
    }
    .await;
    uploads.extend(compiled.iter().filter_map(|compiled| compiled.zip));
    if saved.is_err() && !uploads.is_empty() {
        // The zips may be on disk all the same, so they count as the tenant's unused code. If that fails too, the cause has
        // been logged, and the caller is told of the first failure.
        let platform = Caller::for_operator(&caller.control, caller.id);
        _ = regardless_of_client(platform.save(&uploads, |_| Ok(()))).await;
    }
    caller.end_upload().await;
    caller.confirm(saved?).await
}

async fn store_all(caller: &Caller, account: &Account, zips: &[(Code, Bytes)]) -> Result<()> {
    let deadline = Instant::now() + STORE_WITHIN;
    for (code, zip) in zips {
        let in_use = account.zips();
        let put = timeout_at(deadline, caller.control.code.put_and_mend(*code, zip.clone(), &in_use));
        let put = async { put.await.unwrap_or_else(|_| Err(anyhow::anyhow!("the bucket is too slow"))) };
        caller.locks.code_stores_outage.wait(arrival(), put).await.map_err(|cause| {
            unavailable("The code could not be stored and nothing was changed; retry later", &cause)
        })?;
    }
    Ok(())
}
