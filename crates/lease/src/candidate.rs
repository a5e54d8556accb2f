//! When a node that does not own a partition bids for it (rule 3). A needless bid costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{Catalog, Epoch, HostId, HostOrder, PartitionId, PartitionRecord, PartitionWrite, PlacementId};
use protocol::{FromHost, HostEvent};

use crate::placement::Context;
use crate::{Effect, PlacementConfig, Time, Zones};

/// Hosts complain with every heartbeat, so a complaint this old has been withdrawn.
const COMPLAINT_LIFE: Duration = Duration::from_millis(100);
/// The time that a new owner gets to call its roster.
const GRACE: Duration = Duration::from_millis(500);
/// How long each candidate leaves to the one before it, when hosts have lost their owner.
const TURN: Duration = Duration::from_millis(60);
/// The same when the whole cell is starting, and the better candidate may not be up yet.
const TURN_AT_START: Duration = Duration::from_millis(400);
/// A node that was starved, or is in a drained zone, waits this much longer. It owns nothing, so it would otherwise be the first to bid.
const WAIT_IF_LAST: Duration = Duration::from_millis(200);
/// A live owner takes retired hosts off its roster well within this. No host is left to complain of one that does not.
const WAIT_IF_ALL_RETIRED: Duration = Duration::from_secs(5);
const BID_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// All times are on the node's awake clock.
#[derive(Clone, Debug, Hash)]
pub struct Candidate {
    partition: PartitionId,
    not_before: Time,
    complaints: BTreeMap<HostId, Complaint>,
    wanted_since: Option<Time>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Complaint {
    at: Time,
    had_owner: bool,
}

impl Candidate {
    pub fn new(partition: PartitionId, catalog: &Catalog, awake: Time) -> Self {
        let never_owned = catalog.cell(partition).cell.epoch == Epoch(0);
        let not_before = if never_owned { awake } else { awake + GRACE };
        Self { partition, not_before, complaints: BTreeMap::new(), wanted_since: None }
    }

    /// No owner answers a retired host, so it complains of every one.
    pub fn hear(&mut self, message: &FromHost, catalog: &Catalog, awake: Time) {
        let is_retired = catalog.host_orders.get(&message.host) == Some(&HostOrder::Retire);
        if !is_retired && matches!(message.news, HostEvent::Heartbeat(heartbeat) if heartbeat.complaining) {
            self.complaints.insert(message.host, Complaint { at: awake, had_owner: message.epoch.is_some() });
        }
    }

    /// A host that has just been put on the roster was heard by the owner, so it has had what it complained of.
    pub fn observe(&mut self, before: &Catalog, after: &Catalog) {
        let (before, after) = (before.cell(self.partition), after.cell(self.partition));
        self.complaints
            .retain(|host, _| before.cell.roster.contains(host) || !after.cell.roster.contains(host));
    }

    pub fn tick(
        &mut self,
        config: &PlacementConfig,
        bids_last: bool,
        catalog: &Catalog,
        context: &mut Context,
    ) {
        self.complaints.retain(|_, complaint| context.awake - complaint.at < COMPLAINT_LIFE);
        if context.awake < self.not_before || !self.is_wanted(catalog) {
            self.wanted_since = self.wanted_since.filter(|_| !self.complaints.is_empty());
            return;
        }
        let urgent = self.complaints.values().any(|complaint| complaint.had_owner);
        let wait = if urgent { TURN } else { TURN_AT_START } * self.rank(config, catalog, context.zones);
        let wait = if bids_last { wait + WAIT_IF_LAST } else { wait };
        if context.awake - *self.wanted_since.get_or_insert(context.awake) >= wait + self.doubt(catalog) {
            self.bid(config, catalog, context);
        }
    }

    pub fn bid(&mut self, config: &PlacementConfig, catalog: &Catalog, context: &mut Context) {
        self.not_before = context.awake + BID_AGAIN_AFTER;
        let stored = catalog.cell(self.partition);
        let epoch = Epoch(stored.cell.epoch.0 + 1);
        let cell = PartitionRecord { epoch, owner: config.id, bid: config.bid, ..stored.cell.clone() };
        let write = PartitionWrite::new(stored.revision, cell);
        context.out.push(Effect::Write(self.partition, write));
    }

    fn is_wanted(&self, catalog: &Catalog) -> bool {
        let roster = &catalog.cell(self.partition).cell.roster;
        let is_retired = |host| catalog.host_orders.get(host) == Some(&HostOrder::Retire);
        if self.complaints.is_empty() {
            return !roster.is_empty() && roster.iter().all(is_retired);
        }
        let against = roster.iter().filter(|host| self.complaints.contains_key(host) || is_retired(*host));
        2 * against.count() >= roster.len()
    }

    /// An owner calls only its roster, so any other host finds it by complaining. If that were enough for a
    /// bid, each owner would be deposed by the very complaint that it was answering.
    fn doubt(&self, catalog: &Catalog) -> Duration {
        let cell = &catalog.cell(self.partition).cell;
        let only_strangers = !self.complaints.keys().any(|host| cell.roster.contains(host));
        if self.complaints.is_empty() {
            WAIT_IF_ALL_RETIRED
        } else if only_strangers && cell.epoch > Epoch(0) {
            3 * COMPLAINT_LIFE
        } else {
            Duration::ZERO
        }
    }

    /// How many nodes should try first. Every node works out the same order, which spreads the partitions over nodes and
    /// zones. The last owner's zone comes last, since it may have failed as a whole.
    fn rank(&self, config: &PlacementConfig, catalog: &Catalog, zones: &Zones) -> u32 {
        let mut in_turn = zones.interleaved_placements(config.placements);
        in_turn.rotate_left((self.partition.0 % config.placements).into());
        let failed_zone =
            catalog.cells.get(&self.partition).and_then(|stored| zones.of_placement(stored.cell.owner));
        let merit = |node: PlacementId| {
            let owns =
                |partition| catalog.cells.get(&partition).is_some_and(|stored| stored.cell.owner == node);
            let load = (0..config.partitions).map(PartitionId).filter(|&partition| owns(partition)).count();
            let distance = in_turn.iter().position(|&other| other == node);
            (owns(self.partition), zones.of_placement(node) == failed_zone, load, distance)
        };
        let ours = merit(config.id);
        (0..config.placements).filter(|&node| merit(PlacementId(node)) < ours).count() as u32
    }
}
