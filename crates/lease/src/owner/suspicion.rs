//! Suspecting hosts quickly, without turning an overload into a wave of cold starts (rule 7).

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use super::Owner;
use super::member::Member;
use crate::placement::Context;
use crate::time::{SUSPECT_AFTER, SUSPECT_MANY_AFTER};

/// Weighing every caller's complaints takes long, so it is done again only when they have changed, or the hosts have.
#[derive(Clone, Debug, Default, Hash)]
pub struct Suspicion {
    /// Each member's worker, and whether it was in step, and quiet.
    judged: Vec<(Option<SocketAddr>, bool, bool)>,
    max_silence: Duration,
}

impl Owner {
    pub fn complaints_changed(&mut self) {
        self.suspicion = Suspicion::default();
    }

    pub(super) fn suspect(&mut self, context: &Context) {
        let silence = |member: &Member| context.awake - member.heard_at;
        let is_quiet = |member: &Member| member.in_step && silence(member) >= SUSPECT_AFTER;
        if context.unreachable.is_empty()
            && !self.members.iter().any(|member| is_quiet(member) || member.shunned)
        {
            return;
        }
        let view = self.members.iter().map(|member| (member.worker, member.in_step, is_quiet(member)));
        if !view.clone().eq(self.suspicion.judged.iter().copied()) {
            self.suspicion.judged = view.collect();
            self.judge_workers(is_quiet, context);
        }
        for member in &mut self.members {
            member.silent |= silence(member) >= self.suspicion.max_silence;
        }
    }

    fn judge_workers(&mut self, is_quiet: impl Fn(&Member) -> bool + Copy, context: &Context) {
        // Hosts of one worker fall silent together, so workers are what is counted. An observer that finds
        // fault with over a tenth of them is more likely at fault itself.
        let workers = self.workers(|member| member.in_step);
        let tenth = workers.len() / 10;
        let quiet = self.workers(is_quiet);
        // An overloaded owner would not miss just one zone's workers.
        let quiet_zones: BTreeSet<_> =
            self.members.iter().filter(|it| is_quiet(it)).map(|it| it.zone).collect();
        let is_one_zone = quiet_zones.len() == 1 && !quiet_zones.contains(&None);
        self.suspicion.max_silence =
            if quiet.len() > tenth.max(2) && !is_one_zone { SUSPECT_MANY_AFTER } else { SUSPECT_AFTER };

        let heard = &workers - &quiet;
        let complaints = context
            .unreachable
            .values()
            .map(|unreachable| Vec::from_iter(unreachable.intersection(&heard).take(tenth + 2).copied()));
        let mut shunned: BTreeSet<_> =
            complaints.filter(|workers| workers.len() <= tenth.max(1)).flatten().collect();
        if shunned.len() > tenth.max(1) {
            shunned.clear();
        }
        for member in &mut self.members {
            let is_shunned = member.worker.is_some_and(|worker| shunned.contains(&worker));
            if !std::mem::replace(&mut member.shunned, is_shunned) && is_shunned {
                member.shunned_since = context.awake;
            }
        }
    }

    fn workers(&self, filter: impl Fn(&Member) -> bool) -> BTreeSet<SocketAddr> {
        self.members.iter().filter(|member| filter(member)).filter_map(|member| member.worker).collect()
    }
}
