//! Output that was still unread when its run had to be answered. It waits in memory, within a limit for each tenant.

use std::cell::RefCell;
use std::collections::HashMap;

use model::TenantId;

use crate::tuning::MAX_LATE_OUTPUT_BYTES;

thread_local!(static HELD_BYTES: RefCell<HashMap<TenantId, usize>> = RefCell::default());

pub(crate) struct LateOutput {
    tenant: TenantId,
    bytes: Vec<u8>,
    /// How many came after those, and found no room.
    pub dropped_bytes: u64,
}

impl LateOutput {
    pub fn new(tenant: TenantId) -> Self {
        Self { tenant, bytes: Vec::new(), dropped_bytes: 0 }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn add(&mut self, bytes: &[u8]) {
        HELD_BYTES.with_borrow_mut(|held| {
            let held = held.entry(self.tenant).or_default();
            if self.dropped_bytes > 0 || *held + bytes.len() > MAX_LATE_OUTPUT_BYTES {
                self.dropped_bytes += bytes.len() as u64;
            } else {
                *held += bytes.len();
                self.bytes.extend_from_slice(bytes);
            }
        });
    }
}

impl Drop for LateOutput {
    fn drop(&mut self) {
        HELD_BYTES.with_borrow_mut(|held| {
            let left = held.remove(&self.tenant).unwrap_or_default() - self.bytes.len();
            held.extend((left > 0).then_some((self.tenant, left)));
        });
    }
}
