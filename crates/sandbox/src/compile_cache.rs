//! The V8 bytecode that a Node version's first sandbox compiled, kept for its later sandboxes on this worker.
//!
//! A sandbox offers its bytecode when its init ends, before it has seen any invoke. So only the version's own code can
//! have influenced it, and only that version receives it. The worker never parses it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use bytes::Bytes;
use model::{Language, TenantId, Version, VersionId};

/// One version's cache. It is kept for as long as the version has a sandbox or a template here.
pub type CompileCache = Arc<OnceLock<Bytes>>;

type Key = (TenantId, VersionId);

#[derive(Default)]
pub struct CompileCaches(Mutex<HashMap<Key, Weak<OnceLock<Bytes>>>>);

impl CompileCaches {
    /// `None` if the version's runtime has no use for one.
    pub fn get(&self, version: &Version) -> Option<CompileCache> {
        if version.runtime.language() != Language::Node {
            return None;
        }
        let mut caches = self.0.lock().expect("nothing here panics");
        // Dead entries are swept only when the map would otherwise grow.
        if caches.len() == caches.capacity() {
            caches.retain(|_, cache| cache.strong_count() > 0);
        }
        let entry = caches.entry((version.tenant, version.id)).or_default();
        let cache = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&cache);
        Some(cache)
    }
}
