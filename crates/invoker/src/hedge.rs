//! Sends a run of a function that allows a second one, and races the two if the first one's host seems lost.
//! [`lease::Hedge`] makes the decisions.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Fuse;
use lease::{Call, CallEvent, Hedge, HedgeEvent, HedgeStep};
use model::{AuthContext, Invocation, Qualifier, Target};
use tokio::time::timeout;

use crate::workers::Terms;
use crate::{Invoker, Origin, StreamSender};

const LOST_AFTER: Duration = Duration::from_millis(500);

impl Invoker {
    pub(crate) async fn send_hedged(
        &self,
        call: &Call,
        (terms, time_left): (Terms<'_>, Duration),
        target: &Target,
        pass: &AuthContext,
        invocation: &Invocation,
        stream: Option<&StreamSender>,
    ) -> CallEvent {
        let grant = terms.grant;
        let worker = self.workers.at(grant.worker);
        let run_again = async |first_is_under_way| {
            metrics::counter!("lanternfish_second_runs_total").increment(1);
            let same_version = Target { qualifier: Some(Qualifier::Version(grant.number)), ..target.clone() };
            Box::pin(self.drive(
                |now| call.second_run(first_is_under_way, now),
                Origin::FirstRun(terms.outstanding, terms.relayed),
                &same_version,
                &pass.for_second_run(),
                invocation,
                stream,
            ))
            .await
            .0
        };
        let mut first =
            pin!(timeout(time_left, worker.run_or_stream(terms, time_left, invocation, stream)).fuse());
        self.retry_budgets.count_first_run(target.tenant);
        // A run that the budget has no room for asks again at each later ping. The budget protects workers that are
        // only slow, so it does not apply once this one has said nothing at all for a while, or its link has broken.
        let falls_silent = async || {
            worker.falls_silent().await;
            while !worker.has_been_silent_for(LOST_AFTER) && !self.retry_budgets.try_second_run(target.tenant)
            {
                metrics::counter!("lanternfish_second_runs_deferred_total").increment(1);
                worker.falls_silent().await;
            }
        };
        let mut silent = pin!(falls_silent().fuse());
        let mut second = pin!(Fuse::terminated());
        let mut hedge = Hedge::default();
        loop {
            let event = tokio::select! {
                biased;
                ended = &mut first => HedgeEvent::First(ended.unwrap_or_else(|_| worker.why_no_answer())),
                result = &mut second => HedgeEvent::Second(result),
                () = &mut silent => HedgeEvent::WorkerSilent,
            };
            if matches!(event, HedgeEvent::Second(Err(_))) {
                silent.set(falls_silent().fuse());
            }
            match hedge.handle(event) {
                HedgeStep::Wait => {}
                HedgeStep::StartSecond => {
                    silent.set(Fuse::terminated());
                    second.set(run_again(hedge.first_is_under_way()).fuse());
                }
                HedgeStep::Finish(event) => return event,
            }
        }
    }
}
