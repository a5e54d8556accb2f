//! Python's compiled modules, handed from a version's first sandbox to its later ones.
//!
//! Code is mounted read-only, so Python can't cache what it compiles, and every start would compile it all
//! again. A sandbox offers its bytecode as its init ends, before it has seen any invoke. So only the version's
//! own code can have had a hand in it, and only that version gets it. The worker never looks inside.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use bytes::Bytes;
use model::VersionId;

/// One version's. It is kept for as long as one of its sandboxes is.
pub type Bytecode = Arc<OnceLock<Bytes>>;

#[derive(Default)]
pub struct Shelf(Mutex<HashMap<VersionId, Weak<OnceLock<Bytes>>>>);

impl Shelf {
    pub fn of(&self, version: VersionId) -> Bytecode {
        let mut shelf = self.0.lock().expect("nothing here panics");
        // Dead entries are swept only when the map would otherwise grow.
        if shelf.len() == shelf.capacity() {
            shelf.retain(|_, bytecode| bytecode.strong_count() > 0);
        }
        shelf.get(&version).and_then(Weak::upgrade).unwrap_or_else(|| {
            let bytecode = Bytecode::default();
            shelf.insert(version, Arc::downgrade(&bytecode));
            bytecode
        })
    }
}
