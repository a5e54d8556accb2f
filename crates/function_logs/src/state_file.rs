//! A small file that is replaced whole, and outlasts a loss of power.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use wire::report_failure;

use crate::batch::encode;

pub struct StateFile {
    path: PathBuf,
    /// What the file is known to hold.
    saved: Arc<Mutex<Vec<u8>>>,
}

impl StateFile {
    /// A file that is missing or damaged holds the default.
    pub fn open<T: Default + Serialize + DeserializeOwned>(path: PathBuf) -> (Self, T) {
        let contents = fs::read(&path).unwrap_or_default();
        let intact = contents.split_first_chunk().filter(|(sum, rest)| **sum == checksum(rest));
        let value = intact.and_then(|(_, rest)| postcard::from_bytes(rest).ok()).unwrap_or_default();
        (Self { path, saved: Arc::new(encode(&value).into()) }, value)
    }

    /// Writes only if the value has changed. A failure is reported, and the next call tries again.
    pub async fn save<T: Serialize>(&self, value: impl FnOnce() -> T) {
        let mut saved = self.saved.clone().lock_owned().await;
        let (encoded, path) = (encode(&value()), self.path.clone());
        if encoded == *saved {
            return;
        }
        let write = move || {
            durable::replace(&path, &[&checksum(&encoded), &encoded[..]].concat()).map(|()| *saved = encoded)
        };
        if let Ok(Err(error)) = spawn_blocking(write).await {
            report_failure("store_logs", "disk", &error.into());
        }
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32c::crc32c(bytes).to_le_bytes()
}
