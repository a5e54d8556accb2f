//! Histories chosen by hand, in a world without luck. The judge watches these too.
//!
//! Set `TRACE=1` and pass `--nocapture` to see all that happens in one.

#[cfg(test)]
mod accounts;
#[cfg(test)]
mod cast;
#[cfg(test)]
mod demand;
#[cfg(test)]
mod fencing;
#[cfg(test)]
mod holes;
#[cfg(test)]
mod inheriting;
#[cfg(test)]
mod keys;
#[cfg(test)]
mod known_issues;
#[cfg(test)]
mod late_starts;
#[cfg(test)]
mod leasing;
#[cfg(test)]
mod moving;
#[cfg(test)]
mod overload;
#[cfg(test)]
mod recording;
#[cfg(test)]
mod restarts;
#[cfg(test)]
mod routine;
#[cfg(test)]
mod sales;
#[cfg(test)]
mod scaling_in;
#[cfg(test)]
mod second_runs;
#[cfg(test)]
mod succeeding;
#[cfg(test)]
mod usable_hosts;
#[cfg(test)]
mod zones;

use std::time::Duration;

use model::{Ending, InvokeError, TenantId};

use crate::judge::{CallId, Promise};
use crate::world::{Change, Fault, Luck, Name, Node, Setup, World};

pub const TOLLGATE: TenantId = TenantId(2);
pub const CHECKOUT: Name = Name { tenant: TOLLGATE, function: "checkout" };

/// The owner of the first partition at the start.
pub const FIRST: Node = Node::Placement(0);
/// The first in line to succeed it.
pub const SECOND: Node = Node::Placement(1);

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

impl World {
    /// A region at rest, in which the checkout function has this reserved concurrency and this timeout.
    pub fn selling(setup: Setup, limit: u32, timeout_s: u32) -> Self {
        let changes = vec![
            Change::Tenant { id: TOLLGATE, concurrency: limit },
            Change::Deploy { name: CHECKOUT, timeout_s },
            Change::Reserve(CHECKOUT, Some(limit)),
        ];
        let mut world = Self::new(Setup { changes, ..setup }, Luck::None);
        world.eventually(secs(10), Promise::ServiceResumes, World::outage);
        world.wait(secs(1));
        world
    }

    /// Lets time pass, and panics at a broken promise.
    #[track_caller]
    pub fn wait(&mut self, span: Duration) {
        self.run_for(span);
        if let Some(violation) = &self.judge.verdict {
            panic!("{violation}");
        }
    }

    /// Sends a checkout that would run for this long, and gives it a moment to start or be refused.
    #[track_caller]
    pub fn buy(&mut self, runs_for: Duration) -> CallId {
        self.buy_at(Node::Caller(0), runs_for)
    }

    #[track_caller]
    pub fn buy_at(&mut self, caller: Node, runs_for: Duration) -> CallId {
        let call = self.invoke_at(caller, CHECKOUT, runs_for);
        self.wait(ms(1));
        call
    }

    /// Waits for a call's answer.
    #[track_caller]
    pub fn outcome(&mut self, call: CallId) -> Result<Ending, InvokeError> {
        loop {
            if let Some(answer) = &self.judge.call(call).answer {
                return answer.as_ref().map(|answer| answer.outcome.ending).map_err(|&error| error);
            }
            self.wait(ms(1));
        }
    }

    /// Cuts both ways.
    pub fn separate(&mut self, one: &[Node], other: &[Node], span: Duration) {
        self.inflict(Fault::Cut(one.to_vec(), other.to_vec(), span));
        self.inflict(Fault::Cut(other.to_vec(), one.to_vec(), span));
    }
}
