//! Each tenant's share of a poller thread's time, and of the memory for messages.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use anyhow::{Result, ensure};
use fairness::{Charge, FairShare, Ledger, ThreadShare};
use model::TenantId;
use tokio::sync::Semaphore;

use crate::tuning::{
    CPU_BURST, CPU_PERCENT, FIRST_BATCH_BYTES, LONG_ANSWER_BYTES, LOOKUPS_PER_TENANT,
    MAPPING_GUARANTEED_BYTES, RECEIVED_BYTES,
};

#[derive(Default)]
pub struct Budgets {
    tenants: RefCell<HashMap<TenantId, Weak<Budget>>>,
    bytes: Rc<Ledger<TenantId>>,
}

impl Budgets {
    pub fn of(&self, tenant: TenantId) -> Rc<Budget> {
        let mut tenants = self.tenants.borrow_mut();
        tenants.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let budget = Rc::new(Budget {
                tenant,
                cpu: ThreadShare::new(CPU_PERCENT, CPU_BURST),
                bytes: self.bytes.clone(),
                lookups: Arc::new(Semaphore::new(LOOKUPS_PER_TENANT)),
            });
            tenants.insert(tenant, Rc::downgrade(&budget));
            budget
        })
    }
}

pub struct Budget {
    tenant: TenantId,
    cpu: ThreadShare,
    bytes: Rc<Ledger<TenantId>>,
    pub lookups: Arc<Semaphore>,
}

impl Budget {
    /// Runs `task` on the tenant's time. While that is overdrawn, the task is not polled.
    pub async fn charge(self: Rc<Self>, task: impl Future<Output = ()>) {
        self.cpu.run(task).await;
    }

    /// For a broker's answer.
    pub fn hold(&self) -> Held {
        self.hold_batch(Rc::default())
    }

    /// `of_mapping` is the sum over all of one mapping's batches.
    pub fn hold_batch(&self, of_mapping: Rc<Cell<u64>>) -> Held {
        Held { charge: self.bytes.charge(self.tenant, 0), of_mapping }
    }
}

/// Memory that counts against a tenant until this is dropped.
pub struct Held {
    charge: Charge<TenantId>,
    of_mapping: Rc<Cell<u64>>,
}

impl Held {
    /// Whether a batch may take another message.
    pub fn has_room(&self) -> bool {
        let (held, total) = self.sums();
        let is_guaranteed = self.of_mapping.get() - self.charge.amount() < MAPPING_GUARANTEED_BYTES;
        if is_guaranteed { FIRST_BATCH_BYTES } else { RECEIVED_BYTES }.admits(held, total)
    }

    /// Whether it may keep messages that are not about to run. Those get at most half of what the tenant may hold.
    pub fn has_spare_room(&self) -> bool {
        let (held, total) = self.sums();
        RECEIVED_BYTES.admits(2 * held, 2 * total)
    }

    /// For what a broker is sending.
    pub fn grow(&mut self, bytes: usize, share: FairShare) -> Result<()> {
        let (held, total) = self.sums();
        let bytes = self.charge.amount() as usize + bytes;
        ensure!(bytes < LONG_ANSWER_BYTES || share.admits(held, total), NO_MEMORY);
        self.set(bytes);
        Ok(())
    }

    pub fn set(&mut self, bytes: usize) {
        self.of_mapping.update(|sum| sum - self.charge.amount() + bytes as u64);
        self.charge.set(bytes as u64);
    }

    /// The tenant's, and all tenants'.
    fn sums(&self) -> (u64, u64) {
        (self.charge.ledger().held(self.charge.holder()), self.charge.ledger().total())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.set(0);
    }
}

pub const NO_MEMORY: &str = "the account's mappings hold as many messages as their share of memory allows";

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::{FETCHED_BYTES, HELD_BYTES};

    #[test]
    fn many_mappings_batches_and_fetches_leave_room_for_a_queues_answers() {
        let (budget, mut all) = (Budgets::default().of(TenantId(1)), Vec::new());
        while let Some(mut batch) = Some(budget.hold()).filter(Held::has_room) {
            batch.set(12 << 20);
            all.push(batch);
        }
        let mut fetches = budget.hold();
        while fetches.grow(2 << 20, FETCHED_BYTES).is_ok() {}

        let mut answers = budget.hold();
        assert!((0..100).all(|_| answers.grow(1 << 20, HELD_BYTES).is_ok()));
        assert!(budget.hold().grow(100, FETCHED_BYTES).is_ok(), "as for a commit");
    }

    #[test]
    fn a_tenant_that_holds_all_it_may_leaves_room_for_another() {
        let budgets = Budgets::default();
        let (greedy, other) = (budgets.of(TenantId(1)), budgets.of(TenantId(2)));
        let mut held = greedy.hold();

        while held.grow(1 << 20, HELD_BYTES).is_ok() {}

        assert!(!budgets.of(TenantId(1)).hold().has_room() && other.hold().has_room());
        assert!(other.hold().grow(1 << 20, FETCHED_BYTES).is_ok());
        drop(held);
        assert!(greedy.hold().has_room());
    }

    #[test]
    fn a_mapping_that_holds_all_it_may_leaves_room_for_a_batch_of_another() {
        let (budget, of_mapping) = (Budgets::default().of(TenantId(1)), Rc::<Cell<u64>>::default());
        let one_more = || {
            let mut held = Some(budget.hold_batch(of_mapping.clone())).filter(Held::has_room)?;
            held.set(1 << 20);
            Some(held)
        };

        let (batches, mut other) = (Vec::from_iter(std::iter::from_fn(one_more)), budget.hold());
        other.set(12 << 20);

        assert!(batches.len() == 128 && other.has_room() && !other.has_spare_room());
    }
}
