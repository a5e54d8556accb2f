//! Requests that carry a zip. Parsing and inflating them takes seconds, so it is done on other threads,
//! a few at a time and one for each tenant.

use axum::body::Body;
use base64::prelude::*;
use bytes::Bytes;
use model::{Account, Code, Tenant, limits};
use package::Package;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;

use crate::caller::Caller;
use crate::error::{Error, Result, unavailable};
use crate::quotas::Quotas;
use crate::request;

/// Lambda's: the largest zip in base64, and some room.
const REQUEST_BYTES: usize = 70_167_211;

/// Where a request says that its code is.
#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Source {
    zip_file: Option<String>,
}

/// A zip that is known to unpack.
pub struct Zip {
    bytes: Bytes,
    pub code: Code,
}

pub async fn receive<T: DeserializeOwned + Send + 'static>(
    caller: &Caller,
    body: Body,
    source: fn(&mut T) -> &mut Source,
) -> Result<(T, Zip)> {
    let turn = Turn::wait(caller).await;
    let body = request::read(body, REQUEST_BYTES).await?;
    let tenant = caller.tenant().await?;
    Quotas::check_rates(&tenant.usage, true)?;
    let check = move || {
        let mut request = request::parse(&body)?;
        drop(body);
        let zip = Zip::check(&tenant, std::mem::take(source(&mut request)))?;
        Ok((request, zip))
    };
    turn.spend(check).await
}

/// The right to hold a zip in memory and to use a thread.
struct Turn {
    _of_this_node: OwnedSemaphorePermit,
}

impl Turn {
    async fn wait(caller: &Caller) -> Self {
        caller.begin_upload().await;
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
    fn check(tenant: &Tenant, source: Source) -> Result<Self> {
        let text = source.zip_file.ok_or_else(|| {
            Error::invalid("Please provide the code as ZipFile; S3 and container images are not supported")
        })?;
        let bytes = BASE64_STANDARD.decode(text).map_err(|_| Error::invalid("ZipFile is not base64"))?;
        let bytes = Bytes::from(bytes);
        if bytes.len() as u64 > limits::ZIP_BYTES {
            return Err(Error::too_large(REQUEST_BYTES));
        }
        Package::open(bytes.clone()).and_then(|package| package.verify()).map_err(Error::invalid)?;
        Ok(Self::new(tenant, bytes))
    }

    /// Combines zips that are stored already.
    pub async fn merge(caller: &Caller, codes: &[Code]) -> Result<Self> {
        let turn = Turn::wait(caller).await;
        let mut zips = Vec::new();
        for code in codes {
            let zip = caller.control.code.get(*code).await;
            zips.push(zip.map_err(|cause| unavailable("A layer could not be read; retry later", &cause))?);
        }
        let tenant = caller.tenant().await?;
        let merge = move || {
            let packages: Result<Vec<_>, _> = zips.into_iter().map(Package::open).collect();
            let merged = packages.and_then(|packages| Package::merge(&packages));
            merged
                .map(|bytes| Self::new(&tenant, bytes))
                .map_err(|error| Error::invalid(format!("The layers can't be combined. {error}")))
        };
        turn.spend(merge).await
    }

    fn new(tenant: &Tenant, bytes: Bytes) -> Self {
        Self { code: store::parcel::describe(tenant, &bytes), bytes }
    }

    async fn store(self, caller: &Caller) -> Result<()> {
        caller.control.code.put(self.code, self.bytes).await.map_err(|cause| {
            unavailable("The code could not be stored and nothing was changed; retry later", &cause)
        })
    }
}

/// Stores the zips and then makes the edit that refers to them. The edit is rehearsed first, so that a
/// request that must fail stores nothing.
pub async fn store_and_edit<T>(
    zips: impl IntoIterator<Item = Zip>,
    caller: &Caller,
    edit: impl Fn(&mut Account) -> Result<T>,
) -> Result<T> {
    let zips: Vec<_> = zips.into_iter().collect();
    let uploads: Vec<_> = zips.iter().map(|zip| zip.code).collect();
    let rehearsed = caller.plan(&*caller.control.catalog().await?, &uploads, &edit)?.account;
    caller.control.quotas.check_disks(&rehearsed, &uploads)?;
    let store_and_save = async {
        for zip in zips {
            zip.store(caller).await?;
        }
        caller.save(&uploads, edit).await
    };
    let saved = store_and_save.await;
    if saved.is_err() {
        // The zips may be on disk all the same, so they count as the tenant's unused code. If that fails too, the cause has
        // been logged, and the caller is told of the first failure.
        _ = Caller::for_operator(&caller.control, caller.id).save(&uploads, |_| Ok(())).await;
    }
    caller.end_upload().await;
    caller.confirm(saved?).await
}
