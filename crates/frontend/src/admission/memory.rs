//! One thread's memory for requests and answers, shared so that no flood can take it all.
//!
//! There is one rule: nobody may hold more than is left free. A lone flooder stops at half, two stop at a
//! third each, and a newcomer always finds as much room as the greediest has. Network switches share their
//! buffers this way (Choudhury and Hahne's dynamic thresholds).

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use super::Holder;

pub struct Budget {
    capacity: usize,
    used: Cell<usize>,
    held: RefCell<FxHashMap<Holder, usize>>,
}

/// What a holder has, against the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Fair,
    /// It gets no new work, but may still have answers and refusals.
    Over,
    /// Over even if the budget were twice as large. It gets nothing.
    FarOver,
}

impl Budget {
    pub fn new(capacity: usize) -> Rc<Self> {
        Rc::new(Self { capacity, used: Cell::new(0), held: RefCell::default() })
    }

    pub fn open(self: &Rc<Self>, holder: Holder) -> Charge {
        Charge { budget: self.clone(), holder, bytes: 0 }
    }

    #[cfg(test)]
    pub fn used_bytes(&self) -> usize {
        self.used.get()
    }
}

/// The memory of one request and its answer. Dropping it frees it.
pub struct Charge {
    budget: Rc<Budget>,
    holder: Holder,
    bytes: usize,
}

impl Charge {
    /// Always counts the bytes. It is for the caller to let go of them if the holder has too many.
    pub fn set(&mut self, bytes: usize) -> Standing {
        let Budget { capacity, used, held } = &*self.budget;
        let before = std::mem::replace(&mut self.bytes, bytes);
        used.update(|used| used - before + bytes);
        let holds = match held.borrow_mut().entry(self.holder) {
            Entry::Occupied(entry) if *entry.get() - before + bytes == 0 => entry.remove() - before,
            Entry::Vacant(_) if bytes == 0 => 0,
            entry => {
                let holds = entry.or_default();
                *holds = *holds - before + bytes;
                *holds
            }
        };
        match holds + used.get() {
            sum if sum <= *capacity => Standing::Fair,
            sum if sum <= 2 * capacity => Standing::Over,
            _ => Standing::FarOver,
        }
    }

    pub fn holder(&self) -> Holder {
        self.holder
    }

    pub fn hand_to(&mut self, holder: Holder) -> Standing {
        let bytes = self.bytes;
        if holder != self.holder {
            self.set(0);
            self.holder = holder;
        }
        self.set(bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use model::{Principal, TenantId};

    use super::*;

    fn tenant(id: u64) -> Holder {
        Holder::Known(Principal::Tenant(TenantId(id)))
    }

    fn flood(budget: &Rc<Budget>, holder: Holder) -> Vec<Charge> {
        let take = || Some(budget.open(holder)).and_then(|mut c| (c.set(1) == Standing::Fair).then_some(c));
        std::iter::from_fn(take).collect()
    }

    #[test]
    fn each_flooder_leaves_as_much_as_it_takes() {
        let budget = Budget::new(1000);
        let floods = [1, 2, 3].map(|id| flood(&budget, tenant(id)));
        assert_eq!(floods.each_ref().map(Vec::len), [500, 250, 125]);

        drop(floods);
        assert_eq!((budget.used.get(), budget.held.borrow().len()), (0, 0));
    }

    #[test]
    fn a_checked_request_stops_counting_against_its_address() {
        let budget = Budget::new(1000);
        let stranger = Holder::stranger([192, 0, 2, 1].into());
        let mut charge = budget.open(stranger);
        charge.set(400);

        assert_eq!(charge.hand_to(tenant(1)), Standing::Fair);

        assert_eq!(flood(&budget, stranger).len(), 300);
        assert_eq!([charge.set(900), charge.set(1100)], [Standing::Over, Standing::FarOver]);
    }
}
