//! The crate's one source of random numbers, so that a simulation can seed it.

use rand::prelude::*;

#[cfg(test)]
thread_local! {
    /// Set on a thread that runs a simulation.
    pub static SEEDED: std::cell::RefCell<Option<SmallRng>> = const { std::cell::RefCell::new(None) };
}

pub fn rng() -> StdRng {
    #[cfg(test)]
    if let Some(rng) = SEEDED.with_borrow_mut(|seeded| seeded.as_mut().map(StdRng::from_rng)) {
        return rng;
    }
    StdRng::from_rng(&mut rand::rng())
}
