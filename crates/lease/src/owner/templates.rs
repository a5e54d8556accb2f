//! Which workers hold templates of which versions.
//!
//! A version that may be invoked at any moment keeps some on [`standby`](super::standby), so that scaling
//! from zero is one clone. More are ordered as its traffic rises, and dropped when no start has needed them for a while.
//! Templates are a cache, and this is soft state: hosts report theirs again to a new owner.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use model::{TemplateNotes, TenantId, Version, VersionId};
use protocol::{HostCommand, TemplateFailure, TemplateState};
use rustc_hash::FxHashSet;

use super::Owner;
use super::accounts::Startable;
use super::member::{Member, MemberIndex};
use crate::Time;
use crate::placement::Context;
use crate::time::HEARTBEAT;
use crate::tuning::*;

/// How many versions are checked in one tick, so that no tick takes long.
const VERSIONS_PER_TICK: usize = 16;

#[derive(Clone, Debug, Default, Hash)]
pub struct Templates {
    versions: BTreeMap<VersionId, Copies>,
    /// The last tenant that was checked for missing copies.
    replenished_up_to: TenantId,
    /// Each round over the tenants checks one version of each, so a tenant with thousands delays only itself.
    round: usize,
    /// The last version that was checked for surplus copies.
    trimmed_up_to: VersionId,
}

#[derive(Clone, Debug, Default, Hash)]
struct Copies {
    /// Oldest first, and at most one for each host.
    copies: Vec<TemplateCopy>,
    last_start: Time,
    /// When a copy was last lost, refused or not built, and how long to wait from then (exponential backoff).
    backoff: Option<(Time, Duration)>,
    /// Why the last build failed, unless one has succeeded since.
    failure: Option<TemplateFailure>,
    /// Whether the last copy that was lost had been refused for want of room. Unlike a failure, that delays no retry.
    had_no_room: bool,
    /// From the copy that was last reported ready.
    notes: Box<TemplateNotes>,
}

/// Why a template is wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// The version may be invoked at any moment, or is provisioned.
    Standby,
    /// Sandboxes of the version are being started for invokes.
    Traffic,
}

#[derive(Clone, Copy, Debug, Hash)]
struct TemplateCopy {
    member: MemberIndex,
    /// The member's [`call`](Member::call) at the time. When that changes, the host reports its templates afresh.
    call: u64,
    is_ready: bool,
}

impl Copies {
    fn back_off(&mut self, now: Time) {
        let delay = match self.backoff {
            // An init that can't be cloned is unlikely to change, and each try runs the tenant's code.
            _ if self.failure.as_ref().is_some_and(|failure| !failure.is_init_error) => MAX_TEMPLATE_BACKOFF,
            // Copies that were ordered together fail together, and count as one try.
            Some((at, delay)) if now - at < delay => delay,
            Some((at, delay)) if now - at < delay + MAX_TEMPLATE_BACKOFF => {
                MAX_TEMPLATE_BACKOFF.min(2 * delay)
            }
            _ => START_BACKOFF,
        };
        self.backoff = Some((now, delay));
    }

    fn is_backing_off(&self, need: Need, now: Time) -> bool {
        let max_delay = match need {
            Need::Standby => MAX_TEMPLATE_BACKOFF,
            Need::Traffic if self.failure.is_some() => TEMPLATE_IDLE_TIMEOUT,
            Need::Traffic => START_BACKOFF,
        };
        self.backoff.is_some_and(|(at, delay)| now - at < delay.min(max_delay))
    }
}

impl Templates {
    /// The first may be for one large run that will soon end. After that, building it again is likely to evict others, which
    /// would be built again in their turn.
    pub fn note_eviction(&mut self, version: VersionId) {
        if let Some((_, delay)) = self.versions.get_mut(&version).and_then(|copies| copies.backoff.as_mut())
            && *delay > START_BACKOFF
        {
            *delay = TEMPLATE_IDLE_TIMEOUT.max(*delay);
        }
    }

    /// How much longer a start is expected to take without a template.
    pub fn saving(&self, version: &Version) -> Duration {
        if version.snap_start {
            return TEMPLATE_BUILD_TIME;
        }
        let shared = self.versions.get(&version.id).and_then(|it| it.notes.shared_import.as_ref());
        Duration::from_millis(shared.map_or(0, |it| it.cpu_ms.into()))
            .clamp(RUNTIME_START_TIME, TEMPLATE_BUILD_TIME)
    }

    /// If not, workers decide for themselves when its traffic is worth a template.
    pub fn saves_much(&self, version: &Version) -> bool {
        self.saving(version) >= MIN_COSTLY_IMPORT
    }

    fn may_order(&self, version: VersionId, need: Need, now: Time) -> bool {
        !self.versions.get(&version).is_some_and(|copies| copies.is_backing_off(need, now))
    }

    fn entry(&mut self, version: VersionId, now: Time) -> &mut Copies {
        self.versions.entry(version).or_insert_with(|| Copies { last_start: now, ..Copies::default() })
    }
}

impl Owner {
    pub(super) fn hear_of_template(
        &mut self,
        member: MemberIndex,
        version: VersionId,
        state: TemplateState,
        now: Time,
    ) {
        let call = self.members[member].call;
        let entry = self.templates.entry(version, now);
        let known = entry.copies.iter().position(|copy| copy.member == member);
        let copy = TemplateCopy { member, call, is_ready: matches!(state, TemplateState::Ready { .. }) };
        if let TemplateState::Ready(notes) = &state {
            entry.failure = None;
            entry.notes.clone_from(notes);
        }
        match (state, known) {
            (TemplateState::Building | TemplateState::Ready { .. }, Some(index)) => {
                entry.copies[index] = copy
            }
            (TemplateState::Building | TemplateState::Ready { .. }, None) => entry.copies.push(copy),
            (gone, _) => {
                entry.copies.retain(|copy| copy.member != member);
                entry.had_no_room = gone == TemplateState::NoRoom;
                if let TemplateState::Failed(failure) = gone {
                    entry.failure = Some(TemplateFailure::new(failure.is_init_error, &failure.reason));
                }
                entry.back_off(now);
            }
        }
    }

    pub(super) fn maintain_templates(&mut self, context: &mut Context) {
        if !self.is_serving(context.now) {
            return;
        }
        if let Some(version) = self.accounts.recompiled.pop_first() {
            self.announce_bytecode(version, context);
        }
        // A `SnapStart` version that has just been published may evict anything for its first copies. Other copies may not, or
        // templates that don't all fit would evict one another for ever.
        for _ in 0..VERSIONS_PER_TICK {
            let Some(version) = self.accounts.newly_templated.pop_first() else { break };
            self.replenish_templates(version, |_| true, context);
        }
        for version in next_keys(&self.templates.versions, &mut self.templates.trimmed_up_to) {
            self.trim_templates(version, context);
        }
    }

    /// Returns false if this tick has checked enough.
    pub(super) fn check_next_standby(&mut self, checked: usize, context: &mut Context) -> bool {
        let now = context.now;
        let is_due = checked < VERSIONS_PER_TICK.min(self.accounts.standby.len()) && self.is_serving(now);
        let Some(version) = is_due.then(|| self.next_standby()).flatten() else { return false };
        let fit = |it: &Member| !it.capacity.is_short_of_memory && now >= it.next_standby_build;
        self.replenish_templates(version, fit, context);
        true
    }

    /// Each worker that has a template builds another, and goes on cloning the first meanwhile.
    fn announce_bytecode(&mut self, id: VersionId, context: &mut Context) {
        // A build may have failed only for being slow.
        self.templates.versions.entry(id).and_modify(|entry| (entry.backoff, entry.failure) = (None, None));
        let Some(standby) = self.accounts.standby_of(id) else { return };
        for copy in self.template_copies(id) {
            self.order(copy.member, HostCommand::BuildTemplate(standby.of.version.clone()), context);
        }
    }

    fn next_standby(&mut self) -> Option<VersionId> {
        let (standby, templates) = (&self.accounts.standby, &mut self.templates);
        let next = standby.range((Excluded(templates.replenished_up_to), Unbounded)).next();
        let (&tenant, versions) = next.or(standby.first_key_value())?;
        templates.round += usize::from(next.is_none());
        templates.replenished_up_to = tenant;
        Some(versions[templates.round % versions.len()].of.version.id)
    }

    /// A sandbox is about to be started on this host. Its worker gets a template, if it should have one.
    pub(super) fn note_start(
        &mut self,
        version: &Arc<Version>,
        index: MemberIndex,
        need: Need,
        context: &mut Context,
    ) {
        self.templates.versions.entry(version.id).and_modify(|copies| copies.last_start = context.now);
        let is_on_that_worker =
            |copy: TemplateCopy| self.members[copy.member].worker == self.members[index].worker;
        if self.templates.saves_much(version)
            && self.templates.may_order(version.id, need, context.now)
            && !self.template_copies(version.id).any(is_on_that_worker)
        {
            self.order_template(version, index, context);
        }
    }

    /// Orders the templates that a version needs for the concurrent runs that it is expected to have.
    pub(super) fn scale_out_templates(&mut self, startable: &Startable, runs: u32, context: &mut Context) {
        if self.templates.saves_much(&startable.version)
            && self.templates.may_order(startable.version.id, Need::Traffic, context.now)
        {
            self.order_templates(startable, (runs / RUNS_PER_TEMPLATE) as usize, |_| true, context);
        }
    }

    pub(super) fn is_building_template(&self, version: VersionId) -> bool {
        self.template_copies(version).any(|copy| !copy.is_ready)
    }

    pub(super) fn workers_with_template(&self, version: VersionId) -> Vec<SocketAddr> {
        let ready = self.template_copies(version).filter(|copy| copy.is_ready);
        ready.filter_map(|copy| self.members[copy.member].worker).collect()
    }

    /// Whether some worker has a template of this version, or is building one.
    pub(super) fn template_is_expected(&self, version: VersionId) -> bool {
        self.template_copies(version).next().is_some()
    }

    pub fn template_state(&self, version: VersionId) -> TemplateState {
        let failure = self.templates.versions.get(&version).and_then(|entry| entry.failure.clone());
        if !self.workers_with_template(version).is_empty() {
            TemplateState::Ready(self.templates.versions[&version].notes.clone())
        } else if let Some(failure) = failure {
            TemplateState::Failed(failure)
        } else if self.template_is_expected(version) || self.accounts.newly_templated.contains(&version) {
            TemplateState::Building
        } else if self.templates.versions.get(&version).is_some_and(|entry| entry.had_no_room) {
            TemplateState::NoRoom
        } else {
            TemplateState::Absent
        }
    }

    /// Leaves out those on hosts that are out of touch or being drained.
    fn template_copies(&self, version: VersionId) -> impl Iterator<Item = TemplateCopy> {
        let copies = self.templates.versions.get(&version).into_iter().flat_map(|entry| &entry.copies);
        copies.copied().filter(|copy| {
            let member = &self.members[copy.member];
            member.call == copy.call && member.order.is_none()
        })
    }

    fn replenish_templates(
        &mut self,
        version: VersionId,
        fit: impl Fn(&Member) -> bool,
        context: &mut Context,
    ) {
        let Some(standby) = self.accounts.standby_of(version) else { return };
        // An init that fails or hangs should not do so on every worker.
        let has_been_built = self.template_copies(version).any(|copy| copy.is_ready);
        let wanted = if has_been_built { standby.copies } else { MIN_STANDBY_TEMPLATES };
        let has_asked = standby.of.version.snap_start;
        // Neighbours' idle templates may hold that much of every disk for ever, and a burst can't wait for its code.
        let expects_burst = standby.copies > MIN_STANDBY_TEMPLATES;
        let has_room =
            |it: &Member| !it.capacity.is_short_of_memory && (expects_burst || !it.capacity.is_short_of_disk);
        let fit = |it: &Member| fit(it) && (has_asked || has_room(it));
        if self.templates.may_order(version, Need::Standby, context.now) {
            self.order_templates(&standby.of.clone(), wanted, fit, context);
        }
    }

    fn order_templates(
        &mut self,
        startable: &Startable,
        wanted: usize,
        fit: impl Fn(&Member) -> bool,
        context: &mut Context,
    ) {
        let version = &startable.version;
        let mut holders: FxHashSet<_> =
            self.template_copies(version.id).filter_map(|copy| self.members[copy.member].worker).collect();
        while holders.len() < wanted {
            let machines: FxHashSet<_> = holders.iter().map(SocketAddr::ip).collect();
            let zones: FxHashSet<_> =
                self.template_copies(version.id).map(|copy| self.members[copy.member].zone).collect();
            // Hashing the version spreads different versions' templates over different hosts.
            let hosts = self.hosts_in(self.spread_of(startable), version.id.0 as u32);
            let candidates = hosts.filter_map(|index| {
                let member = &self.members[index];
                let worker = member.worker.filter(|worker| !holders.contains(worker))?;
                let rank = (
                    member.capacity.is_failing,
                    member.capacity.is_out_of_memory,
                    zones.contains(&member.zone),
                    machines.contains(&worker.ip()),
                    member.is_slow,
                    member.capacity.is_short_of_memory,
                );
                (member.takes_new_work() && fit(member)).then_some((rank, index, worker))
            });
            let Some((_, index, worker)) = candidates.min_by_key(|&(rank, ..)| rank) else { return };
            holders.insert(worker);
            self.order_template(version, index, context);
        }
    }

    fn order_template(&mut self, version: &Arc<Version>, index: MemberIndex, context: &mut Context) {
        self.hear_of_template(index, version.id, TemplateState::Building, context.now);
        self.order(index, HostCommand::BuildTemplate(version.clone()), context);
        // After a worker is lost, thousands may need replacing. A busy worker gets them slowly, but does get them, so
        // that one tenant's starts can't keep another's templates away.
        let member = &mut self.members[index];
        let pause = if member.capacity.start_wait.is_zero() { HEARTBEAT } else { START_BACKOFF };
        member.next_standby_build = context.now + pause;
    }

    fn trim_templates(&mut self, version: VersionId, context: &mut Context) {
        let is_obsolete = self.accounts.is_obsolete(version);
        let standby = self.accounts.standby_of(version).map_or(0, |it| it.copies);
        let Some(entry) = self.templates.versions.get_mut(&version) else { return };
        let is_idle = context.now - entry.last_start >= TEMPLATE_IDLE_TIMEOUT.min(self.keep_alive);
        let to_keep = match (is_obsolete, is_idle) {
            (true, _) => 0,
            (false, true) => standby,
            (false, false) => usize::MAX,
        };
        entry.copies.retain(|copy| self.members[copy.member].call == copy.call);
        let (mut kept, mut dropped) = (Vec::new(), Vec::new());
        for copy in entry.copies.drain(..) {
            let is_draining = self.members[copy.member].order.is_some();
            if kept.len() < to_keep && !is_draining { kept.push(copy) } else { dropped.push(copy) }
        }
        entry.copies = kept;
        if to_keep == 0 {
            self.templates.versions.remove(&version);
        }
        for copy in dropped {
            self.order(copy.member, HostCommand::DropTemplate(version), context);
        }
    }
}

/// The next few keys after `cursor`, which starts again from the first when it has reached the last.
fn next_keys<V>(map: &BTreeMap<VersionId, V>, cursor: &mut VersionId) -> Vec<VersionId> {
    let keys: Vec<_> = map.range(*cursor..).map(|(&key, _)| key).take(VERSIONS_PER_TICK).collect();
    *cursor = keys.last().copied().filter(|_| keys.len() == VERSIONS_PER_TICK).unwrap_or_default();
    keys
}
