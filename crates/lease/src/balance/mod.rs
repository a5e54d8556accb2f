//! Planned hand-overs: a partition leaves a node that is starved of CPU, that is cut off or stopping, or that owns two more than another node.
//!
//! Placement nodes send one another a [`NodeReport`] several times a second. An owner only *proposes* a hand-over, and
//! serves until another node's bid has been committed. That bid is an ordinary takeover (rule 3), so nothing
//! here matters to safety, and nothing happens while etcd is down.
//!
//! An idle node can't tell whether it would get CPU when it needed it. So before it bids it runs a *trial*, in which
//! it keeps its thread busy and measures its own [stalls](StallMeter) as the owner does.

mod stalls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use model::{Catalog, PartitionId, PlacementId};
use protocol::{HandOver, HandOverReason, LinkCounts, NodeReport};
pub use stalls::{Sample, StallMeter, ThreadReading};

use crate::Time;
use crate::tuning::*;

pub struct Balancer {
    /// Newest first.
    samples: VecDeque<Sample>,
    owned: BTreeSet<PartitionId>,
    proposal: Option<HandOver>,
    peers: BTreeMap<PlacementId, (NodeReport, Time)>,
    /// Since when there has been a proposal that this node might accept.
    proposed_since: Option<Time>,
    /// The stalled percentage of each sample of the trial so far.
    trial: Option<Vec<u8>>,
    next_trial: Backoff,
    /// A node that has lost a partition takes none for a while, which is what prevents flapping. Load can follow a partition
    /// from node to node. A cut does so only if load is its cause, so an owner that is cut off is relieved all the same.
    hold_down: Backoff,
    /// When it last lost a partition for want of CPU, unless it has passed a trial since.
    starved_at: Option<Time>,
    is_cut_from_etcd: bool,
    is_stopping: bool,
    /// Its zone is about to be taken down, so it takes a partition only from an owner in trouble, and only if no other node does.
    pub is_in_drained_zone: bool,
}

/// A partition that this node owns.
#[derive(Clone, Copy, Debug)]
pub struct Owned {
    pub partition: PartitionId,
    pub running: u32,
    /// It is serving, and its last takeover is complete.
    pub is_settled: bool,
    /// A successor would have to count a silent host as full (rule 4), so it would refuse all invokes of functions with
    /// small limits for as long as their timeouts.
    pub has_silent_host: bool,
}

impl Default for Balancer {
    fn default() -> Self {
        Self {
            samples: VecDeque::new(),
            owned: BTreeSet::new(),
            proposal: None,
            peers: BTreeMap::new(),
            proposed_since: None,
            trial: None,
            next_trial: Backoff::new(MIN_TRIAL_BACKOFF, MAX_TRIAL_BACKOFF),
            hold_down: Backoff::new(MIN_HOLD_DOWN, MAX_HOLD_DOWN),
            starved_at: None,
            is_cut_from_etcd: false,
            is_stopping: false,
            is_in_drained_zone: false,
        }
    }
}

impl Balancer {
    pub fn hear(&mut self, peer: PlacementId, report: NodeReport, now: Time) {
        self.peers.insert(peer, (report, now));
    }

    pub fn note_etcd(&mut self, is_reachable: bool) {
        self.is_cut_from_etcd = !is_reachable;
    }

    /// From now on this node offers all of its partitions, and takes none.
    pub fn begin_stopping(&mut self) {
        self.is_stopping = true;
    }

    /// Whether another node could take a partition from this one.
    pub fn has_heir(&self) -> bool {
        let is_stopping =
            |peer: &NodeReport| peer.proposal.is_some_and(|it| it.reason == HandOverReason::Stopping);
        !self.is_cut_from_etcd && self.peers.values().any(|(peer, _)| !is_stopping(peer))
    }

    /// A takeover has no time for a trial, so it goes by the node's recent past.
    pub fn was_starved(&self, now: Time) -> bool {
        self.starved_at.is_some_and(|at| now - at < MAX_HOLD_DOWN)
    }

    /// While this is true, the node must not let its thread sleep.
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Returns the report to send to the other nodes, and the proposal to bid for, if any.
    pub fn step(
        &mut self,
        sample: Sample,
        owned: &[Owned],
        links: LinkCounts,
        catalog: &Catalog,
        now: Time,
    ) -> (NodeReport, Option<HandOver>) {
        self.samples.push_front(sample);
        self.samples.truncate(STARVATION_WINDOW);
        self.peers.retain(|_, (_, heard_at)| now - *heard_at < NODE_REPORT_LIFE);
        self.note_changes(owned, now);
        self.proposal = self.choose_proposal(owned, links, catalog);
        let report = NodeReport { partitions: owned.len() as u16, links, proposal: self.proposal };
        (report, self.consider_proposals(links, catalog, now))
    }

    fn note_changes(&mut self, owned: &[Owned], now: Time) {
        let before = std::mem::replace(&mut self.owned, owned.iter().map(|it| it.partition).collect());
        let surplus = self.proposal.filter(|proposal| proposal.reason == HandOverReason::Surplus);
        let is_surplus = |partition| surplus.is_some_and(|proposal| proposal.partition == partition);
        if before.difference(&self.owned).any(|&lost| !is_surplus(lost)) && self.hold_down.is_over(now) {
            self.hold_down.begin(now);
        }
        if let Some(HandOver { partition, reason: HandOverReason::Starved { .. }, .. }) = self.proposal
            && !self.owned.contains(&partition)
        {
            self.starved_at = Some(now);
        }
        if !self.owned.is_subset(&before) {
            self.next_trial = Backoff::new(MIN_TRIAL_BACKOFF, MAX_TRIAL_BACKOFF);
        }
    }

    /// The mean stalled percentage, if this node is starved. One long pause is a single sample, so it is not enough.
    fn starvation(&self) -> Option<u8> {
        let is_starved = |sample: &&Sample| sample.was_behind && sample.stalled_percent >= STARVED_PERCENT;
        let is_current = self.samples.iter().take(2).any(|sample| is_starved(&sample));
        let total: usize = self.samples.iter().map(|sample| usize::from(sample.stalled_percent)).sum();
        (is_current && self.samples.iter().filter(is_starved).count() >= MIN_STARVED_SAMPLES)
            .then(|| (total / self.samples.len()) as u8)
    }

    /// A starved node gives up its busiest partition, which suffers most. Otherwise the quietest is the cheapest to move.
    fn choose_proposal(&self, owned: &[Owned], links: LinkCounts, catalog: &Catalog) -> Option<HandOver> {
        let movable = owned.iter().filter(|it| it.is_settled && !it.has_silent_host);
        let has_more_callers = |peer: LinkCounts| peer.callers > links.callers && peer.hosts >= links.hosts;
        let (chosen, reason) = if self.is_stopping {
            (owned.iter().max_by_key(|it| it.running)?, HandOverReason::Stopping)
        } else if self.is_cut_from_etcd {
            // Without etcd a silent host never leaves the roster, so waiting for that would be for ever.
            (owned.iter().filter(|it| it.is_settled).max_by_key(|it| it.running)?, HandOverReason::CutOff)
        } else if let Some(stalled_percent) = self.starvation() {
            (movable.max_by_key(|it| it.running)?, HandOverReason::Starved { stalled_percent })
        } else if self.peers.values().any(|(peer, _)| has_more_callers(peer.links)) {
            (movable.max_by_key(|it| it.running)?, HandOverReason::LacksCaller)
        } else if self.peers.values().any(|(peer, _)| usize::from(peer.partitions) + 2 <= owned.len()) {
            (movable.min_by_key(|it| it.running)?, HandOverReason::Surplus)
        } else {
            return None;
        };
        Some(HandOver {
            partition: chosen.partition,
            epoch: catalog.cell(chosen.partition).cell.epoch,
            reason,
        })
    }

    fn consider_proposals(&mut self, links: LinkCounts, catalog: &Catalog, now: Time) -> Option<HandOver> {
        let Some(proposal) = self.best_proposal(links, catalog, now) else {
            (self.proposed_since, self.trial) = (None, None);
            return None;
        };
        let waited = now - *self.proposed_since.get_or_insert(now);
        let handicap = if self.is_in_drained_zone { WAIT_IN_DRAINED_ZONE } else { Duration::ZERO };
        let waited = waited.checked_sub(handicap)?;
        let (wait, max_stalled_percent) = match proposal.reason {
            HandOverReason::Starved { stalled_percent } => {
                (Duration::ZERO, (stalled_percent / 3).max(STARVED_PERCENT / 2))
            }
            HandOverReason::Surplus => (REBALANCE_AFTER, STARVED_PERCENT - 1),
            HandOverReason::CutOff | HandOverReason::LacksCaller => (CUT_OFF_AFTER, 100),
            // Any node is better than none, so there is no trial. Those that own fewer partitions go first.
            HandOverReason::Stopping => {
                let owns_fewer = |peer: &NodeReport| {
                    peer.proposal.is_none() && usize::from(peer.partitions) < self.owned.len()
                };
                let goes_first = !self.peers.values().any(|(peer, _)| owns_fewer(peer));
                return (goes_first || waited >= WAIT_PER_OWNED_PARTITION).then_some(proposal);
            }
        };
        let Some(trial) = &mut self.trial else {
            let wait = wait + WAIT_PER_OWNED_PARTITION * self.owned.len() as u32;
            if waited >= wait && self.next_trial.is_over(now) {
                self.next_trial.begin(now);
                self.trial = Some(Vec::new());
            }
            return None;
        };
        trial.push(self.samples[0].stalled_percent);
        if trial.len() < TRIAL_SAMPLES {
            return None;
        }
        let has_passed = self.trial.take()?.into_iter().all(|stalled| stalled <= max_stalled_percent);
        if has_passed {
            (self.proposed_since, self.starved_at) = (None, None);
        }
        has_passed.then_some(proposal)
    }

    /// The proposal of an owner in trouble comes first, and then that of the node with the most partitions.
    fn best_proposal(&self, links: LinkCounts, catalog: &Catalog, now: Time) -> Option<HandOver> {
        let is_overloaded = self.samples.iter().filter(|it| it.was_behind).count() >= MIN_STARVED_SAMPLES;
        if is_overloaded || self.is_cut_from_etcd || self.is_stopping {
            return None;
        }
        let is_rested = self.hold_down.is_over(now);
        let acceptable = self.peers.values().filter_map(|(peer, _)| {
            let proposal = peer
                .proposal
                .filter(|proposal| proposal.epoch == catalog.cell(proposal.partition).cell.epoch)?;
            let is_urgent = proposal.reason != HandOverReason::Surplus;
            let is_as_connected = links.hosts >= peer.links.hosts && links.callers >= peer.links.callers;
            let helps = match proposal.reason {
                HandOverReason::Starved { .. } => is_rested,
                HandOverReason::CutOff | HandOverReason::Stopping => true,
                HandOverReason::LacksCaller => links.callers > peer.links.callers,
                HandOverReason::Surplus if self.is_in_drained_zone => false,
                HandOverReason::Surplus => is_rested && self.owned.len() + 2 <= usize::from(peer.partitions),
            };
            (is_as_connected && helps).then_some(((is_urgent, peer.partitions), proposal))
        });
        acceptable.max_by_key(|&(urgency, _)| urgency).map(|(_, proposal)| proposal)
    }
}

/// A wait that doubles each time it is begun, and is reset once it has been over for as long as its maximum.
struct Backoff {
    min: Duration,
    max: Duration,
    last: Duration,
    until: Time,
}

impl Backoff {
    fn new(min: Duration, max: Duration) -> Self {
        Self { min, max, last: Duration::ZERO, until: Time(0) }
    }

    fn begin(&mut self, now: Time) {
        self.last =
            if now - self.until > self.max { self.min } else { (2 * self.last).clamp(self.min, self.max) };
        self.until = now + self.last;
    }

    fn is_over(&self, now: Time) -> bool {
        now >= self.until
    }
}
