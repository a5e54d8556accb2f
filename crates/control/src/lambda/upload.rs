//! Requests that carry a zip. Parsing and inflating them takes seconds, so it is done on other threads,
//! a few at a time and one for each tenant.

use axum::body::Body;
use base64::prelude::*;
use bytes::Bytes;
use model::{Code, limits};
use package::Package;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::caller::Caller;
use crate::error::{Error, Result};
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
    let turn = caller.desk.uploading.clone().lock_owned().await;
    let permit = caller.control.uploads.clone().acquire_owned().await;
    let body = request::read(body, REQUEST_BYTES).await?;
    let check = move || {
        // Held here, because the thread goes on even if the client hangs up.
        let _held = (turn, permit);
        let mut request = request::parse(&body)?;
        drop(body);
        let zip = Zip::check(std::mem::take(source(&mut request)))?;
        Ok((request, zip))
    };
    let checked = tokio::task::spawn_blocking(check).await;
    checked.map_err(|cause| Error::unavailable("The zip could not be checked", &cause.into()))?
}

impl Zip {
    fn check(source: Source) -> Result<Self> {
        let text = source.zip_file.ok_or_else(|| {
            Error::invalid("Please provide the code as ZipFile; S3 and container images are not supported")
        })?;
        let bytes = BASE64_STANDARD.decode(text).map_err(|_| Error::invalid("ZipFile is not base64"))?;
        let bytes = Bytes::from(bytes);
        if bytes.len() as u64 > limits::ZIP_BYTES {
            return Err(Error::too_large(REQUEST_BYTES));
        }
        Package::open(bytes.clone()).and_then(|package| package.verify()).map_err(Error::invalid)?;
        Ok(Self { code: Code { hash: package::hash(&bytes), zip_bytes: bytes.len() as u64 }, bytes })
    }

    /// Stores the zip and then makes the edit that refers to it. The edit is rehearsed first, so that a
    /// request that must fail stores nothing.
    pub async fn store_for<T>(
        self,
        caller: &Caller,
        edit: impl Fn(&mut model::Account) -> Result<T>,
    ) -> Result<T> {
        let edit = |account: &mut model::Account| {
            let answer = edit(account)?;
            super::account::check_code_storage(account).map(|()| answer)
        };
        edit(&mut model::Account::clone(&*caller.account().await?))?;
        caller.control.code.put(caller.id, self.bytes).await.map_err(|cause| {
            Error::unavailable("The code could not be stored and nothing was changed; retry later", &cause)
        })?;
        caller.edit(edit).await
    }
}
