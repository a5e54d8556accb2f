//! One placement node: for each partition, either its owner or a candidate to become it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use model::{
    Catalog, Epoch, FunctionId, HostId, HostSpec, InvokeError, PartitionId, PartitionWrite, PlacementId,
    Revision, TenantId, VersionId,
};
use protocol::*;

use crate::balance::Owned;
use crate::candidate::Candidate;
use crate::overload::{AcquireQueue, QueuedAcquire};
use crate::owner::{Incoming, Owner};
use crate::time::AwakeClock;
use crate::tuning::MAX_ACQUIRE_DELAY;
use crate::{Time, Zones};

/// The node promises to call [`tick`](Self::tick) every [`OWNER_TICK`](crate::time::OWNER_TICK), to show
/// catalogs in the order of their revisions, and to tell of every link that breaks.
#[derive(Clone, Debug, Hash)]
pub struct Placement {
    config: PlacementConfig,
    catalog: Arc<Catalog>,
    awake: AwakeClock,
    partitions: Vec<Standing>,
    unreachable: Unreachable,
    /// The node fills this in, if the cluster has zones.
    pub zones: Zones,
    /// The node sets this if it [was starved](crate::balance::Balancer::was_starved), or its zone is drained.
    pub bids_last: bool,
    queue: AcquireQueue,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct PlacementConfig {
    pub id: PlacementId,
    /// Drawn at random whenever the node starts.
    pub bid: u64,
    pub placements: u16,
    pub partitions: u16,
    pub keep_alive: Duration,
    /// This node's address, if the cluster has other machines. They go on if this one is paused with its clock.
    pub machine: Option<IpAddr>,
}

#[derive(Clone, Debug, Hash)]
enum Standing {
    Candidate(Candidate),
    Owner(Box<Owner>),
}

/// Names one link from a front-end or dispatcher. It is not used again when the link breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallerId(pub u32);

/// The workers that each caller can't reach.
pub(crate) type Unreachable = BTreeMap<CallerId, BTreeSet<SocketAddr>>;

/// Any of these may be lost. What matters is asked for again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    ToHost(ToHost),
    Respond(CallerId, Response),
    /// Send to every caller.
    Announce(Response),
    /// Try this transaction once. Its outcome is learned from the catalog.
    Write(PartitionId, PartitionWrite),
    /// Make a linearizable read of the epoch, and pass it with this time to [`Placement::confirmed`].
    Confirm(PartitionId, Time),
}

/// What every step of an owner is given.
pub(crate) struct Context<'a> {
    pub now: Time,
    /// The reading of the node's [`AwakeClock`].
    pub awake: Time,
    pub unreachable: &'a Unreachable,
    pub zones: &'a Zones,
    pub out: &'a mut Vec<Effect>,
}

impl Placement {
    pub fn new(config: PlacementConfig, catalog: Arc<Catalog>, now: Time) -> Self {
        let awake = AwakeClock::new(now);
        let candidate = |index| Standing::Candidate(Candidate::new(PartitionId(index), &catalog, awake.now));
        let partitions = (0..config.partitions).map(candidate).collect();
        Self {
            config,
            catalog,
            awake,
            partitions,
            unreachable: Unreachable::new(),
            zones: Zones::default(),
            bids_last: false,
            queue: AcquireQueue::default(),
        }
    }

    pub fn request(&mut self, caller: CallerId, request: Request, now: Time, out: &mut Vec<Effect>) {
        self.take_in(Incoming { caller, request, must_queue: false }, now, out);
    }

    /// Takes a request that the node has no time for just now. The node must then call
    /// [`serve_queued`](Self::serve_queued) until the queue is empty, and until then all acquires join it.
    pub fn enqueue(&mut self, caller: CallerId, request: Request, now: Time, out: &mut Vec<Effect>) {
        self.take_in(Incoming { caller, request, must_queue: true }, now, out);
    }

    fn take_in(&mut self, incoming: Incoming, now: Time, out: &mut Vec<Effect>) {
        match incoming.request.question().and_then(|(partition, _)| self.owner(partition, now, out)) {
            Some((owner, mut context)) if owner.needs_witness() => {
                owner.await_witness(incoming, &mut context)
            }
            _ => self.serve(incoming, now, out),
        }
    }

    fn serve_witnessed(&mut self, partition: PartitionId, now: Time, out: &mut Vec<Effect>) {
        while let Some((owner, mut context)) = self.owner(partition, now, out)
            && let Some(incoming) = owner.take_witnessed(&mut context)
        {
            self.serve(incoming, now, out);
        }
    }

    fn serve(
        &mut self,
        Incoming { caller, request, must_queue }: Incoming,
        now: Time,
        out: &mut Vec<Effect>,
    ) {
        match request {
            Request::Acquire(partition, acquire) if must_queue || self.has_queued() => {
                let queued = QueuedAcquire { caller, partition, acquire, queued_at: self.awake.now };
                self.queue.push(queued.acquire.target.tenant, 1, queued);
            }
            Request::Acquire(partition, acquire) => self.acquire(caller, partition, acquire, now, out),
            Request::Authorize(partition, acquire) => {
                let owner = self.owner(partition, now, out);
                let verdict = owner.map_or(Err(Denial::NotNow), |(owner, _)| owner.authorize(&acquire, now));
                let response = match verdict {
                    Ok(authorized) => Response::Authorized(acquire.ticket, authorized),
                    Err(denial) => Response::Denied(acquire.ticket, denial),
                };
                out.push(Effect::Respond(caller, response));
            }
            Request::Terms(partition, acquire) => {
                let owner = self.owner(partition, now, out);
                let response =
                    match owner.map_or(Err(Denial::NotNow), |(owner, _)| owner.event_terms(&acquire, now)) {
                        Ok(terms) => Response::Terms(acquire.ticket, Box::new(terms)),
                        Err(denial) => Response::Denied(acquire.ticket, denial),
                    };
                out.push(Effect::Respond(caller, response));
            }
            Request::AccountRevision(partition, ticket, tenant) => {
                let owner = self.serving_owner(partition, now).ok_or(Denial::NotNow);
                let response = match owner.and_then(|owner| owner.account_revision(tenant)) {
                    Ok(revision) => Response::AccountRevision(ticket, revision),
                    Err(denial) => Response::Denied(ticket, denial),
                };
                out.push(Effect::Respond(caller, response));
            }
            Request::OldRuns(partition, acquire, age_ms) => {
                let owner = self.serving_owner(partition, now).ok_or(Denial::NotNow);
                let age = std::time::Duration::from_millis(age_ms.into());
                let response = match owner.and_then(|owner| owner.old_runs(&acquire, age, now)) {
                    Ok(runs) => Response::OldRuns(acquire.ticket, runs),
                    Err(denial) => Response::Denied(acquire.ticket, denial),
                };
                out.push(Effect::Respond(caller, response));
            }
            Request::Unused(partition, unused) => {
                if let Some((owner, mut context)) = self.owner(partition, now, out) {
                    owner.unused(unused, &mut context);
                }
            }
            Request::Reach { worker, reachable } => {
                let workers = self.unreachable.entry(caller).or_default();
                _ = if reachable { workers.remove(&worker) } else { workers.insert(worker) };
                if workers.is_empty() {
                    self.unreachable.remove(&caller);
                }
                self.owners_mut().for_each(Owner::complaints_changed);
            }
            Request::Tallies { .. } => {}
        }
    }

    /// Answers up to `count` queued acquires, and returns how many of them it shed.
    pub fn serve_queued(&mut self, count: usize, now: Time, out: &mut Vec<Effect>) -> u64 {
        let mut shed = 0;
        for _ in 0..count {
            let is_live = |queued: &QueuedAcquire| self.awake.now - queued.queued_at <= MAX_ACQUIRE_DELAY;
            let Some(QueuedAcquire { caller, partition, acquire, queued_at }) =
                self.queue.pop_or_drop(is_live)
            else {
                break;
            };
            let delay = self.awake.now - queued_at;
            if let Some((owner, _)) = self.owner(partition, now, out) {
                owner.note_delay(acquire.target.tenant, delay, now);
            }
            if delay <= MAX_ACQUIRE_DELAY {
                self.acquire(caller, partition, acquire, now, out);
            } else {
                // A lease that comes too late is given back, so an owner that stayed behind would serve nobody.
                let denial = Denial::Because(InvokeError::Overloaded);
                out.push(Effect::Respond(caller, Response::Denied(acquire.ticket, denial)));
                shed += 1;
            }
        }
        shed
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    fn acquire(
        &mut self,
        caller: CallerId,
        partition: PartitionId,
        acquire: Acquire,
        now: Time,
        out: &mut Vec<Effect>,
    ) {
        match self.owner(partition, now, out) {
            Some((owner, mut context)) => owner.acquire(caller, acquire, &mut context),
            None => out.push(Effect::Respond(caller, Response::Denied(acquire.ticket, Denial::NotNow))),
        }
    }

    /// Changes nothing. It reads what [`hear`](Self::hear) will need for these messages, so that their cache misses overlap.
    pub fn read_ahead<'a>(&self, messages: impl Iterator<Item = &'a FromHost> + Clone) {
        let with_owners =
            messages.filter_map(|message| match self.partitions.get(usize::from(message.partition?.0))? {
                Standing::Owner(owner) => Some((owner, message)),
                Standing::Candidate(_) => None,
            });
        // Only a seat says where its run's counts are, so all the seats come first.
        for with_counts in [false, true] {
            let read =
                with_owners.clone().filter_map(|(owner, message)| owner.read_ahead(message, with_counts));
            std::hint::black_box(read.fold(0, u64::wrapping_add));
        }
    }

    /// `first_partition` is the one that the host's worker named in its hello.
    pub fn hear(
        &mut self,
        first_partition: PartitionId,
        message: FromHost,
        now: Time,
        out: &mut Vec<Effect>,
    ) {
        let host = HostSpec { id: message.host, partition: first_partition };
        let partition = message.partition.unwrap_or_else(|| self.catalog.partition_of(host));
        if let Some((owner, mut context)) = self.owner(partition, now, out) {
            owner.hear(message, &mut context);
            self.serve_witnessed(partition, now, out);
        } else if let Some(Standing::Candidate(candidate)) = self.partitions.get_mut(usize::from(partition.0))
        {
            candidate.hear(&message, &self.catalog, self.awake.now);
        }
    }

    /// Ownership changes only here. An owner therefore never sees configuration that was written after
    /// its successor's epoch, and a successor starts from all that its predecessors can have seen (rule 3).
    pub fn observe(&mut self, catalog: Arc<Catalog>, now: Time, out: &mut Vec<Effect>) {
        let context = &mut Context {
            now,
            awake: self.awake.now,
            unreachable: &self.unreachable,
            zones: &self.zones,
            out,
        };
        for (partition, standing) in (0..).map(PartitionId).zip(&mut self.partitions) {
            let cell = &catalog.cell(partition).cell;
            if cell.epoch == self.catalog.cell(partition).cell.epoch {
                match standing {
                    Standing::Owner(owner) => owner.observe(&catalog, context),
                    Standing::Candidate(candidate) => candidate.observe(&self.catalog, &catalog),
                }
                continue;
            }
            if let Standing::Owner(owner) = standing {
                owner.dismiss_waiters(context);
            }
            if (cell.owner, cell.bid) == (self.config.id, self.config.bid) {
                *standing = Standing::Owner(Box::new(Owner::new(partition, &catalog, &self.config, context)));
            } else {
                *standing = Standing::Candidate(Candidate::new(partition, &catalog, context.awake));
            }
        }
        self.catalog = catalog;
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<Effect>) {
        for partition in (0..self.config.partitions).map(PartitionId) {
            while self.tick_partition(partition, now, out) {}
        }
    }

    /// A short part of a [`tick`](Self::tick), so that a node can grant leases between the parts. Returns whether the
    /// partition's tick has more.
    pub fn tick_partition(&mut self, partition: PartitionId, now: Time, out: &mut Vec<Effect>) -> bool {
        self.awake.tick(now);
        self.serve_witnessed(partition, now, out);
        let context = &mut Context {
            now,
            awake: self.awake.now,
            unreachable: &self.unreachable,
            zones: &self.zones,
            out,
        };
        match &mut self.partitions[usize::from(partition.0)] {
            Standing::Candidate(candidate) => {
                candidate.tick(&self.config, self.bids_last, &self.catalog, context);
                false
            }
            Standing::Owner(owner) => owner.tick(context),
        }
    }

    /// A hand-over is a takeover that nobody had to wait for, so it needs no rule of its own.
    /// It ends `epoch` and no other, since a bid wins only if the cell is still as its bidder saw it.
    pub fn take_over(
        &mut self,
        partition: PartitionId,
        epoch: Epoch,
        node: PlacementId,
        now: Time,
        out: &mut Vec<Effect>,
    ) {
        let context = &mut Context {
            now,
            awake: self.awake.now,
            unreachable: &self.unreachable,
            zones: &self.zones,
            out,
        };
        if node == self.config.id
            && epoch == self.catalog.cell(partition).cell.epoch
            && let Some(Standing::Candidate(candidate)) = self.partitions.get_mut(usize::from(partition.0))
        {
            candidate.bid(&self.config, &self.catalog, context);
        }
    }

    pub fn confirmed(&mut self, partition: PartitionId, asked_at: Time, epoch: Epoch) {
        if let Some(Standing::Owner(owner)) = self.partitions.get_mut(usize::from(partition.0)) {
            owner.confirmed(asked_at, epoch);
        }
    }

    pub fn caller_joined(&self, caller: CallerId, now: Time, out: &mut Vec<Effect>) {
        let serving = self.owners().filter(|owner| owner.is_serving(now));
        out.extend(serving.map(|owner| Effect::Respond(caller, owner.announcement())));
    }

    /// This looks at every seat, so callers that are lost together should be told of together.
    pub fn callers_lost(&mut self, callers: &[CallerId], now: Time, out: &mut Vec<Effect>) {
        for caller in callers {
            self.unreachable.remove(caller);
            self.zones.callers.remove(caller);
        }
        // A lease for one of their acquires would take a slot and reach nobody.
        self.queue.retain(|queued| !callers.contains(&queued.caller));
        for partition in (0..self.config.partitions).map(PartitionId) {
            if let Some((owner, mut context)) = self.owner(partition, now, out) {
                owner.callers_lost(callers, &mut context);
            }
        }
    }

    pub fn host_lost(&mut self, host: HostId) {
        self.owners_mut().for_each(|owner| owner.host_lost(host));
    }

    /// The revision that every lease of this tenant reflects from now on, whoever grants it (rule 9).
    pub fn applied(&self, partition: PartitionId, tenant: TenantId, now: Time) -> Option<Revision> {
        match self.partitions.get(usize::from(partition.0))? {
            Standing::Owner(owner) => owner.applied_for(tenant, now),
            Standing::Candidate(_) => None,
        }
    }

    pub fn initialized(&self, partition: PartitionId, version: VersionId, now: Time) -> Option<u32> {
        self.serving_owner(partition, now).map(|owner| owner.initialized(version))
    }

    pub fn template(&self, partition: PartitionId, version: VersionId, now: Time) -> Option<TemplateState> {
        self.serving_owner(partition, now).map(|owner| owner.template_state(version))
    }

    /// Returns how far the sandboxes for the move are, if this node grants the partition's leases.
    pub fn prewarm_for(
        &mut self,
        partition: PartitionId,
        alias_move: AliasMove,
        now: Time,
        out: &mut Vec<Effect>,
    ) -> Option<PrewarmProgress> {
        let (owner, mut context) =
            self.owner(partition, now, out).filter(|(owner, _)| owner.is_serving(now))?;
        Some(owner.prewarm_for(alias_move, &mut context))
    }

    /// Starts a sandbox of the version unless it has one, if this node grants the partition's leases.
    pub fn check_init(
        &mut self,
        partition: PartitionId,
        (tenant, function, version): (TenantId, FunctionId, VersionId),
        now: Time,
        out: &mut Vec<Effect>,
    ) -> Option<InitCheck> {
        let (owner, mut context) =
            self.owner(partition, now, out).filter(|(owner, _)| owner.is_serving(now))?;
        Some(owner.check_init(tenant, function, version, &mut context))
    }

    /// How many leases each of a tenant's busy functions holds, if this node grants them.
    pub fn running(&self, tenant: TenantId, now: Time) -> Option<Vec<(String, u32)>> {
        self.owners().filter(|owner| owner.is_serving(now)).find_map(|owner| owner.running(tenant))
    }

    /// Whether a tenant's key has been revoked, if this node grants the tenant's leases. While that waits for a witness, ask again.
    pub fn is_revoked(
        &mut self,
        tenant: TenantId,
        key: &model::Seen,
        arrived: Time,
        now: Time,
        out: &mut Vec<Effect>,
    ) -> Poll<Option<bool>> {
        for partition in (0..self.config.partitions).map(PartitionId) {
            if let Some((owner, mut context)) =
                self.owner(partition, now, out).filter(|(owner, _)| owner.is_serving(now))
                && let Some(is_revoked) = owner.is_revoked(tenant, key)
            {
                let may_answer = !owner.needs_witness() || owner.has_witness_for(arrived, &mut context);
                return if may_answer { Poll::Ready(Some(is_revoked)) } else { Poll::Pending };
            }
        }
        Poll::Ready(None)
    }

    /// What a tenant's functions may reach, if this node grants the tenant's leases.
    pub fn private_networks(&self, tenant: TenantId, now: Time) -> Option<&model::PrivateNetworks> {
        self.owners().filter(|owner| owner.is_serving(now)).find_map(|owner| owner.private_networks(tenant))
    }

    pub fn status(&self, now: Time) -> Vec<PartitionStatus> {
        self.owners().map(|owner| owner.status(now)).collect()
    }

    pub fn recent_leases(&self, hosts: &WorkerHosts, within: Duration, now: Time) -> Vec<HostLeases> {
        self.owners().flat_map(|owner| owner.recent_leases(hosts, within, now)).collect()
    }

    pub fn owned(&self, now: Time) -> Vec<Owned> {
        self.owners().map(|owner| owner.summary(now, self.awake.now)).collect()
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn serving_owner(&self, partition: PartitionId, now: Time) -> Option<&Owner> {
        match self.partitions.get(usize::from(partition.0))? {
            Standing::Owner(owner) if owner.is_serving(now) => Some(owner),
            _ => None,
        }
    }

    fn owners(&self) -> impl Iterator<Item = &Owner> {
        self.partitions.iter().filter_map(|standing| match standing {
            Standing::Owner(owner) => Some(&**owner),
            Standing::Candidate(_) => None,
        })
    }

    fn owners_mut(&mut self) -> impl Iterator<Item = &mut Owner> {
        self.partitions.iter_mut().filter_map(|standing| match standing {
            Standing::Owner(owner) => Some(&mut **owner),
            Standing::Candidate(_) => None,
        })
    }

    fn owner<'a>(
        &'a mut self,
        partition: PartitionId,
        now: Time,
        out: &'a mut Vec<Effect>,
    ) -> Option<(&'a mut Owner, Context<'a>)> {
        let Standing::Owner(owner) = self.partitions.get_mut(usize::from(partition.0))? else { return None };
        Some((
            owner,
            Context { now, awake: self.awake.now, unreachable: &self.unreachable, zones: &self.zones, out },
        ))
    }
}
