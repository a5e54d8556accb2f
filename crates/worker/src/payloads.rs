//! The events and results that the worker holds in its own memory, which count as their tenants'.

use std::cell::RefCell;
use std::rc::Rc;

use model::TenantId;
use rustc_hash::FxHashMap;

/// Anything smaller is little beside the sandbox that its invoke has, so warm invokes are spared the counting.
const MIN_COUNTED_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct Payloads(Rc<RefCell<FxHashMap<TenantId, u64>>>);

/// A payload counts until this is dropped.
pub struct HeldPayload {
    payloads: Payloads,
    tenant: TenantId,
    bytes: u64,
}

impl Payloads {
    pub fn hold(&self, tenant: TenantId, payload: &[u8]) -> Option<HeldPayload> {
        (payload.len() >= MIN_COUNTED_BYTES).then(|| {
            let bytes = payload.len() as u64;
            *self.0.borrow_mut().entry(tenant).or_default() += bytes;
            HeldPayload { payloads: self.clone(), tenant, bytes }
        })
    }

    pub fn bytes_by_tenant(&self) -> Vec<(TenantId, u64)> {
        let mut held = self.0.borrow_mut();
        held.retain(|_, bytes| *bytes > 0);
        held.iter().map(|(&tenant, &bytes)| (tenant, bytes)).collect()
    }
}

impl Drop for HeldPayload {
    fn drop(&mut self) {
        self.payloads.0.borrow_mut().entry(self.tenant).and_modify(|bytes| *bytes -= self.bytes);
    }
}
