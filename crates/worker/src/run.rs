//! One invoke, from its lease to its reply.

use std::rc::Rc;

use lease::message::{Refusal, Reply, Run};
use lease::{Seating, Time};
use model::Outcome;

use crate::backend::{Backend, Failure, Sandbox};
use crate::seat::{Occupant, Start};
use crate::{Worker, now};

impl<B: Backend> Worker<B> {
    /// Judges the lease at once, in the order of arrival. The future does the rest, and must be run to its end.
    pub fn begin(self: &Rc<Self>, run: Box<Run>) -> impl Future<Output = Reply> + use<B> {
        let arrived = now();
        let admitted = self.hosts.admit(&run.lease, run.start.is_some(), arrived);
        let deadline = run.lease.end.min(arrived + run.budget);
        let worker = self.clone();
        async move {
            let result = match admitted {
                Ok((seating, mut seat)) => {
                    let result = worker.run_in(&mut seat, seating, &run, arrived, deadline).await;
                    worker.hosts.finish(&run.lease, seat);
                    result
                }
                Err(refusal) => Err(Failure::Refused(refusal)),
            };
            match result {
                Ok(outcome) => Reply::Done(run.ticket, outcome),
                Err(Failure::Init(outcome)) => {
                    let cold_start_us = Some((now() - arrived).as_micros() as u32);
                    Reply::Done(run.ticket, Outcome { cold_start_us, ..outcome })
                }
                Err(Failure::Refused(refusal)) => {
                    metrics::counter!("lanternfish_leases_refused_total", "reason" => format!("{refusal:?}"))
                        .increment(1);
                    Reply::Refused(run.ticket, refusal)
                }
            }
        }
    }

    /// When this returns, the code has answered, is dead, or was never given the payload.
    async fn run_in(
        self: &Rc<Self>,
        seat: &mut Option<Occupant<B::Sandbox>>,
        seating: Seating,
        run: &Run,
        arrived: Time,
        deadline: Time,
    ) -> Result<Outcome, Failure> {
        let version = run.lease.version;
        // A warm seat's sandbox may have died unnoticed, and then needs a start like any other.
        let is_ours = |held: &mut Occupant<_>| seating == Seating::Warm && held.version() == version;
        let occupant = seat.take_if(is_ours).and_then(Occupant::if_usable);
        let is_cold = !matches!(occupant, Some(Occupant::Ready(..)));
        let mut sandbox = match (occupant, &run.start) {
            (Some(Occupant::Ready(_, sandbox)), _) => sandbox,
            // Boxed, so that warm invokes don't carry the size of a cold one's state.
            (Some(Occupant::Starting(start)), _) => {
                Box::pin(self.wait_for(start, seat, run, deadline)).await?
            }
            (None, Some(_)) if !self.has_room.get() => return Err(Failure::Refused(Refusal::NoRoom)),
            (None, Some(version)) => {
                let displaced = seat.take().filter(|occupant| matches!(occupant, Occupant::Ready(..)));
                let start = Start::begin(self.clone(), version.clone(), displaced, |_| {});
                Box::pin(self.wait_for(start, seat, run, deadline)).await?
            }
            (None, None) => return Err(Failure::Refused(Refusal::Gone)),
        };

        // The order matters. Were we stopped between reading the clock and handing over the payload, only a
        // guard that was already set would end the run in time.
        let watch = self.guard.watch(run.lease.end, &self.backend);
        let began = now();
        if began >= deadline {
            *seat = Some(Occupant::Ready(version, sandbox));
            return Err(Failure::Refused(Refusal::Expired));
        }
        self.runs.increment(1);
        let outcome = sandbox.invoke(&run.invocation, deadline).await;

        if sandbox.is_usable() {
            *seat = self.waiting.trade(version, sandbox);
        } else {
            Box::pin(sandbox.halt()).await;
            // The guard kills every tenant's sandboxes, so it must not wait on a death that one can drag out.
            drop(watch);
            Box::pin(sandbox.destroy()).await;
        }
        let cold_start_us = is_cold.then(|| (began - arrived).as_micros() as u32);
        let (total_us, start_us) = ((now() - arrived).as_micros() as u32, cold_start_us.unwrap_or(0));
        let timing = model::WorkerTiming { total_us, start_us, ..Default::default() };
        Ok(Outcome { cold_start_us, timing, ..outcome })
    }
}
