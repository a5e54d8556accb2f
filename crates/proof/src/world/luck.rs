//! The only source of chance.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use fastrand::Rng;

#[derive(Clone, Debug)]
pub enum Luck {
    Seeded(Rng),
    /// Every draw gives its first or smallest outcome, for stories and for the model checker.
    None,
}

impl Luck {
    pub fn seeded(seed: u64) -> Self {
        Self::Seeded(Rng::with_seed(seed))
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        match self {
            Self::Seeded(rng) => rng.u64(..bound),
            Self::None => 0,
        }
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.below(100) + chance >= 100
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.below(longest.as_micros() as u64 + 1))
    }

    /// Picks a scale in milliseconds, and then a span within it.
    pub fn span(&mut self, scales: &[u64]) -> Duration {
        let scale = self.pick(scales);
        self.up_to(Duration::from_millis(scale))
    }
}

impl Hash for Luck {
    fn hash<H: Hasher>(&self, state: &mut H) {
        if let Self::Seeded(rng) = self {
            rng.get_seed().hash(state);
        }
    }
}
