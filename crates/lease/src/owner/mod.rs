//! The owner of one partition, for one epoch. All that it knows comes from the catalog and from hosts.
//!
//! Each module adds one concern to [`Owner`]. Read them in this order:
//!
//! - an invoke: `grant`, by the limits in `accounts`, with a `choice` from `seats` that avoids `core_queues`, counted in `work`, and perhaps an `eviction`; `recount` before a 429; `sweep` afterwards;
//! - hosts: `member`, `hearing`, `host_clock`, `suspicion`;
//! - a takeover: `leader_lease`, `witness`, `unreported`, `recording`, `roster`, `demand`, `backlog`;
//! - starts ahead of demand: `prewarm`, `alias_move`, `provisioning`, `templates`;
//! - the rest: `moving`, `status`.

mod accounts;
mod alias_move;
mod backlog;
mod choice;
mod core_queues;
mod demand;
mod eviction;
mod grant;
mod hearing;
mod host_clock;
mod init_check;
mod leader_lease;
mod member;
mod moving;
mod prewarm;
mod provisioning;
mod recent_leases;
mod recording;
mod recount;
mod roster;
mod seats;
mod standby;
mod status;
mod surplus;
mod suspicion;
mod sweep;
mod templates;
mod unreported;
mod witness;
mod work;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use accounts::Accounts;
use backlog::Backlog;
use demand::Demand;
use leader_lease::LeaderLease;
use member::{Member, MemberIndex};
use model::{Catalog, Epoch, HostId, HostOrder, HostSpec, PartitionId, Revision, VersionId};
use prewarm::Prewarmer;
use protocol::*;
use provisioning::Provisioning;
use recording::Recorder;
use recount::Recounts;
use seats::{SeatId, Seats};
use templates::Templates;
use unreported::UnreportedUsage;
pub(crate) use witness::Incoming;
use witness::Witnesses;

use crate::budget::Rank;
use crate::placement::Context;
use crate::table::Table;
use crate::{Effect, PlacementConfig, Time};

/// Granting before the reports are in would start sandboxes where warm ones exist, so a new owner waits
/// until they are, or until they have stopped coming for this long.
const LULL_IN_REPORTS: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Hash)]
pub struct Owner {
    partition: PartitionId,
    epoch: Epoch,
    keep_alive: Duration,
    catalog: Arc<Catalog>,
    leader_lease: LeaderLease,
    witnesses: Witnesses,
    unreported: UnreportedUsage,
    accounts: Accounts,
    recorder: Recorder,
    demand: Demand,
    /// Every host that this owner has had dealings with.
    members: Vec<Member>,
    member_index: Table<HostId, MemberIndex>,
    /// The committed roster, of which majorities are counted.
    roster: Vec<MemberIndex>,
    /// Those of its hosts that have allowances, in the order that allowances refer to.
    ring: Vec<MemberIndex>,
    seats: Seats,
    /// Since the last tick.
    failed_searches: Table<model::VersionId, u32>,
    core_queues: core_queues::CoreQueues,
    suspicion: suspicion::Suspicion,
    prewarmer: Prewarmer,
    shifts: alias_move::Shifts,
    provisioning: Provisioning,
    templates: Templates,
    backlog: Backlog,
    recounts: Recounts,
    /// While the first reports are coming in: when the last one did, on the awake clock.
    gathering: Option<Time>,
    announced: bool,
    next_part: TickPart,
    lost_callers: sweep::LostCallers,
    sweep_progress: usize,
    /// The sandboxes that have been cleared on the host that is being swept.
    cleared_on_host: usize,
    /// Its cheapest seats to evict so far, if it needs new proposals.
    ranked_on_host: Option<Vec<(Rank, SeatNumber)>>,
    /// The versions that had sandboxes but no longer existed, when this round of the sweep began.
    obsolete: BTreeSet<VersionId>,
    surplus: surplus::Surplus,
    leases_granted: u64,
}

/// Leases may be granted between the parts of a tick.
#[derive(Clone, Copy, Debug, Hash)]
enum TickPart {
    First,
    LostCallers,
    /// From this seat on.
    Sweep(SeatId),
    Planning,
    /// So many versions' standby templates have been checked.
    Standby(usize),
    Last,
}

impl Owner {
    pub fn new(
        partition: PartitionId,
        catalog: &Arc<Catalog>,
        config: &PlacementConfig,
        context: &mut Context,
    ) -> Self {
        let epoch = catalog.cell(partition).cell.epoch;
        let mut owner = Self {
            partition,
            epoch,
            keep_alive: config.keep_alive,
            catalog: catalog.clone(),
            leader_lease: LeaderLease::new(epoch),
            witnesses: Witnesses::new(config.machine),
            unreported: UnreportedUsage::new(partition, catalog),
            accounts: Accounts::new(partition, catalog, context.now),
            recorder: Recorder::new(context.now),
            demand: Demand::default(),
            members: Vec::new(),
            member_index: Table::default(),
            roster: Vec::new(),
            ring: Vec::new(),
            seats: Seats::default(),
            failed_searches: Table::default(),
            core_queues: core_queues::CoreQueues::default(),
            suspicion: suspicion::Suspicion::default(),
            prewarmer: Prewarmer::default(),
            shifts: alias_move::Shifts::default(),
            provisioning: Provisioning::default(),
            templates: Templates::default(),
            backlog: Backlog::default(),
            recounts: Recounts::default(),
            gathering: Some(context.awake),
            announced: false,
            next_part: TickPart::First,
            lost_callers: sweep::LostCallers::default(),
            sweep_progress: 0,
            cleared_on_host: 0,
            ranked_on_host: None,
            obsolete: BTreeSet::new(),
            surplus: surplus::Surplus::default(),
            leases_granted: 0,
        };
        owner.adopt_roster(context);
        owner.adopt_stopped();
        for index in owner.roster.clone() {
            owner.fence(index, context);
        }
        while owner.tick(context) {}
        owner
    }

    pub fn observe(&mut self, catalog: &Arc<Catalog>, context: &mut Context) {
        let previous = std::mem::replace(&mut self.catalog, catalog.clone());
        let (before, after) = (previous.cell(self.partition), catalog.cell(self.partition));
        self.recorder.observe(&before, &after, context.now);
        if !roster::is_same(&before.cell, &after.cell) {
            self.adopt_roster(context);
        }
        if before.revision != after.revision {
            self.adopt_stopped();
        }
        let rosters_matter = !catalog.host_moves.is_empty() && previous.cells != catalog.cells;
        if previous.host_orders != catalog.host_orders
            || previous.host_moves != catalog.host_moves
            || rosters_matter
        {
            for index in 0..self.members.len() {
                self.obey_operator(index as MemberIndex);
            }
        }
        self.accounts.observe(&previous, catalog, self.recorder.in_flight(), context.now);
        self.record(context);
    }

    /// For an owner that steps down. Their callers would not ask again if this node were to own the partition next.
    pub fn dismiss_waiters(&self, context: &mut Context) {
        for (caller, ticket) in
            self.recounts.waiters().chain(self.backlog.waiters()).chain(self.witnesses.waiters())
        {
            context.out.push(Effect::Respond(caller, Response::Denied(ticket, Denial::NotNow)));
        }
    }

    /// Takes the next part of a tick, and says whether it has more.
    pub fn tick(&mut self, context: &mut Context) -> bool {
        self.next_part = match self.next_part {
            TickPart::First => {
                // A caller that linked while our proof had lapsed was told nothing.
                self.announced &= self.is_serving(context.now);
                self.renew_authority(context);
                self.tend_witnesses(context);
                self.suspect(context);
                self.mark_slow_hosts();
                TickPart::LostCallers
            }
            TickPart::LostCallers => match self.revoke_for_lost_callers(context) {
                true => TickPart::LostCallers,
                false => self.begin_sweep(context).map_or(TickPart::Planning, TickPart::Sweep),
            },
            TickPart::Sweep(first) => self.sweep(first, context).map_or(TickPart::Planning, TickPart::Sweep),
            TickPart::Planning => {
                self.plan(context);
                TickPart::Standby(0)
            }
            TickPart::Standby(checked) => match self.check_next_standby(checked, context) {
                true => TickPart::Standby(checked + 1),
                false => TickPart::Last,
            },
            TickPart::Last => {
                self.next_part = TickPart::First;
                self.end_tick(context);
                return false;
            }
        };
        true
    }

    fn plan(&mut self, context: &mut Context) {
        self.accounts.expire_left_behind(&self.catalog, self.recorder.in_flight(), context.now);
        self.tend_levels(context);
        self.failed_searches.clear();
        self.core_queues.expire(context.now);
        self.prewarmer.expire(context.now);
        self.provision(context);
        self.maintain_templates(context);
    }

    fn end_tick(&mut self, context: &mut Context) {
        self.work_off_all(context);
        self.advance_recounts(context);
        self.record(context);

        if self.leader_lease.is_established()
            && self
                .gathering
                .is_some_and(|last| self.unreported.is_settled() || context.awake - last >= LULL_IN_REPORTS)
        {
            self.gathering = None;
        }
        let serving = self.is_serving(context.now);
        if serving && !self.announced {
            if self.epoch > Epoch(1) {
                self.expect_backlog(context.now);
            }
            context.out.push(Effect::Announce(self.announcement()));
        }
        self.announced = serving;
    }

    pub fn is_serving(&self, now: Time) -> bool {
        self.gathering.is_none() && self.leader_lease.has_proof(now)
    }

    pub fn authorize(&self, acquire: &Acquire, now: Time) -> Result<model::Authorized, Denial> {
        if !self.is_serving(now) {
            return Err(Denial::NotNow);
        }
        let function = self.resolve(acquire)?.claim.function;
        let settings =
            acquire.pass.newer_url_settings(&acquire.target, &self.catalog).map_err(Denial::Because)?;
        Ok(model::Authorized { function, url_settings: settings.map(Box::new) })
    }

    /// `None` unless the tenant is ours, since a revocation waits only for its own owner (rule 9). That of an
    /// operator's key waits for every owner that has hosts.
    pub fn is_revoked(&self, tenant: model::TenantId, key: &model::Seen) -> Option<bool> {
        let is_ours = match tenant {
            model::TenantId::OPERATOR => !self.roster.is_empty(),
            _ => self.accounts.terms(tenant).is_some(),
        };
        is_ours.then(|| key.is_revoked_key_in(&self.catalog))
    }

    /// `None` unless the tenant is ours, for the same reason.
    pub fn private_networks(&self, tenant: model::TenantId) -> Option<&model::PrivateNetworks> {
        self.accounts.terms(tenant)?;
        Some(&self.catalog.accounts.get(&tenant)?.tenant.private_networks)
    }

    pub fn event_terms(&self, acquire: &Acquire, now: Time) -> Result<model::EventTerms, Denial> {
        self.authorize(acquire, now)?;
        let found = self.resolve(acquire)?;
        Ok(model::EventTerms::of(&found.terms.account, found.function, &acquire.target, found.version))
    }

    /// How many of a function's runs were granted at least this long ago, with or without a reservation. Those that it has left
    /// behind in another partition all count.
    pub fn old_runs(&self, acquire: &Acquire, age: std::time::Duration, now: Time) -> Result<u32, Denial> {
        let found = self.resolve(acquire)?;
        let left_behind = found.terms.account.left_behind().filter(|_| found.terms.all_left_behind > 0);
        let left_behind =
            left_behind.and_then(|it| it.runs.get(&found.claim.function)).map_or(0, |runs| runs.all);
        if self.seats.runs_of(found.claim) == 0 {
            return Ok(left_behind);
        }
        let count = |reserved| {
            let claim = Claim { reserved, ..found.claim };
            let seats = self.seats.runs_by_host(claim.pool()).flat_map(|(member, _)| self.seats.of(member));
            let is_old = |seat: &&seats::Seat| matches!(seat.state, seats::State::Leased(run) if run.claim == claim && now - run.granted_at >= age);
            seats.filter(is_old).count() as u32
        };
        Ok(count(false) + count(true) + left_behind)
    }

    pub fn announcement(&self) -> Response {
        Response::Owns(self.partition, self.epoch)
    }

    pub fn applied(&self, now: Time) -> Option<Revision> {
        self.leader_lease.alone_for(now)?;
        Some(self.accounts.oldest_unapplied().unwrap_or(self.catalog.revision))
    }

    /// Finds the host among the members, or adds it.
    fn enrol(&mut self, host: HostId, context: &Context) -> MemberIndex {
        self.member_index.get(&host).copied().unwrap_or_else(|| {
            let index = self.seats.add_host();
            self.members.push(Member::new(host, context.awake));
            self.member_index.insert(host, index);
            self.obey_operator(index);
            index
        })
    }

    fn obey_operator(&mut self, index: MemberIndex) {
        let member = &mut self.members[index];
        // A late write can put a host back on the roster that it left. Both partitions then let go of it.
        let serves = self.catalog.partition_of(HostSpec { id: member.host, partition: self.partition });
        let sent_to = self.catalog.host_moves.get(&member.host);
        member.belongs_elsewhere =
            sent_to.is_some_and(|&to| to != self.partition || serves != self.partition);
        let order = self.catalog.host_orders.get(&member.host).copied();
        member.order = order.or(member.belongs_elsewhere.then_some(HostOrder::Drain));
        if member.order == Some(HostOrder::Retire) {
            member.lose_track();
            self.seats.reset(index, 0);
            self.unreported.account_for(member.host);
        }
    }

    fn order(&self, index: MemberIndex, order: HostCommand, context: &mut Context) {
        let Member { host, incarnation, .. } = self.members[index];
        context.out.push(Effect::ToHost(ToHost {
            host,
            incarnation,
            partition: self.partition,
            epoch: self.epoch,
            order,
        }));
    }
}
