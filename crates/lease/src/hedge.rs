//! The second run of an invoke whose function has asked for one if its host is lost (rule 8).
//!
//! A silent worker may only be slow, so the first run is not given up. The second is a hedged request: the two race,
//! and the first definite outcome is the answer. The start of a streamed response counts as one, so there is no second
//! run once any of an answer may have been sent.

use std::time::Duration;

use model::{Answer, Ending, InvokeError, Outcome};

use crate::CallEvent;

/// Takes the place of a plain wait for the worker, in a [`Step::Send`](crate::Step::Send) of a call that
/// [may run twice](crate::Call::may_run_twice).
#[derive(Clone, Debug, Default, Hash)]
pub struct Hedge {
    /// How the first run ended, if that did not decide the answer.
    first: Option<CallEvent>,
    second: Second,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
enum Second {
    #[default]
    NotStarted,
    Running,
    /// It got no slot or no sandbox, and provably never ran.
    NeverRan,
    Inconclusive(Outcome),
}

pub enum HedgeEvent {
    /// The first run's worker did not answer a ping within [`Hedge::PING_TIMEOUT`].
    WorkerSilent,
    First(CallEvent),
    Second(Result<Answer, InvokeError>),
}

#[derive(Debug, PartialEq)]
pub enum HedgeStep {
    Wait,
    /// Begin [`Call::second_run`](crate::Call::second_run), and go on waiting for the first.
    StartSecond,
    /// Drop whichever run is left, and give this to the first run's call.
    Finish(CallEvent),
}

impl Hedge {
    /// How long a worker may be quiet before it is pinged. With the timeout, a frozen worker is noticed
    /// within 120 ms.
    pub const PING_INTERVAL: Duration = Duration::from_millis(20);
    pub const PING_TIMEOUT: Duration = crate::time::SUSPECT_AFTER;

    pub fn first_is_under_way(&self) -> bool {
        self.first.is_none()
    }

    pub fn handle(&mut self, event: HedgeEvent) -> HedgeStep {
        match event {
            HedgeEvent::WorkerSilent => {}
            HedgeEvent::First(CallEvent::Done(outcome)) if outcome.ending != Ending::PlatformError => {
                return HedgeStep::Finish(CallEvent::Done(outcome));
            }
            HedgeEvent::First(refused @ CallEvent::Refused(_)) if self.second == Second::NotStarted => {
                return HedgeStep::Finish(refused);
            }
            HedgeEvent::First(event) => self.first = Some(event),
            // The second run has only what was left of the time, so its timeout says little about the function.
            HedgeEvent::Second(Ok(Answer { outcome, .. }))
                if outcome.ending == Ending::PlatformError || outcome.timeout.is_some() =>
            {
                self.second = Second::Inconclusive(outcome);
            }
            HedgeEvent::Second(Ok(answer)) => {
                return HedgeStep::Finish(CallEvent::SecondRunDone(answer.outcome));
            }
            // There may be room by the time that the worker is next silent, or is lost.
            HedgeEvent::Second(Err(_)) if self.first_is_under_way() => {
                self.second = Second::NotStarted;
                return HedgeStep::Wait;
            }
            HedgeEvent::Second(Err(_)) => self.second = Second::NeverRan,
        }
        match (&self.first, &self.second) {
            (_, Second::NotStarted) => {
                self.second = Second::Running;
                HedgeStep::StartSecond
            }
            (None, _) | (_, Second::Running) => HedgeStep::Wait,
            // After a refusal the call would try again, or say that nothing ran. But the second may have.
            (Some(CallEvent::Refused(_)), Second::Inconclusive(outcome)) => {
                HedgeStep::Finish(CallEvent::SecondRunDone(outcome.clone()))
            }
            (Some(first), _) => HedgeStep::Finish(first.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::Refusal;

    use super::HedgeEvent::{First, Second, WorkerSilent};
    use super::HedgeStep::{Finish, StartSecond, Wait};
    use super::*;

    const REFUSED: CallEvent = CallEvent::Refused(Refusal::Stale);

    fn steps<const N: usize>(events: [HedgeEvent; N]) -> [HedgeStep; N] {
        let mut hedge = Hedge::default();
        events.map(|event| hedge.handle(event))
    }

    #[test]
    fn a_refusal_is_passed_on_only_if_the_second_run_provably_never_began() {
        let lost = Outcome::unknown("Its worker was lost");
        let second_lost = Second(Ok(Answer { version: Default::default(), outcome: lost.clone() }));

        assert_eq!(steps([First(REFUSED)]), [Finish(REFUSED)]);
        assert_eq!(
            steps([WorkerSilent, First(REFUSED), Second(Err(InvokeError::Unavailable))]),
            [StartSecond, Wait, Finish(REFUSED)]
        );
        assert_eq!(
            steps([WorkerSilent, Second(Err(InvokeError::Unavailable)), First(REFUSED)]),
            [StartSecond, Wait, Finish(REFUSED)]
        );
        assert_eq!(
            steps([WorkerSilent, WorkerSilent, second_lost, First(REFUSED)]),
            [StartSecond, Wait, Wait, Finish(CallEvent::SecondRunDone(lost))]
        );
    }
}
