//! The lines that wait in a worker, and their bounds.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fairness::{FairShare, TokenBucket};
use model::{LogEntry, LogId};
use tokio::sync::{Notify, oneshot};

use super::draft::{Draft, Drafts, weight};
use crate::batch::Batch;
use crate::ledger::{MAX_SPANS_PER_SOURCE, OverQuota};
use crate::shard::Shard;
use crate::tuning::{BATCH_BYTES, MAX_REPLICATED_BATCHES, SHARDS, SHIPMENT_BYTES};

pub const LINES: Policy =
    Policy { flush_interval: Duration::from_millis(50), max_entries_per_function: usize::MAX };
pub const ROUTINE_REPORTS: Policy =
    Policy { flush_interval: Duration::from_secs(5), max_entries_per_function: 500 };
/// What may wait in a worker, for one tenant and for all. Lines beyond it are dropped.
const TENANT_BYTES: usize = 8 << 20;
const TOTAL_BYTES: FairShare = FairShare { capacity: 64 << 20, guaranteed: 256 << 10 };
/// A tenant may print this much of its rate limit at once.
const BURST: Duration = Duration::from_secs(2);
/// Short, since a new day may begin.
const OVER_QUOTA_MEMORY: Duration = Duration::from_secs(2);
/// So many of a group's batches may be sent out of turn. Each takes a span of the ledger until the rest have come.
const MAX_EARLY_BATCHES: usize = MAX_SPANS_PER_SOURCE / 4;

#[derive(Clone, Copy)]
pub struct Policy {
    pub flush_interval: Duration,
    /// Between two flushes.
    max_entries_per_function: usize,
}

pub struct Queue {
    pub policy: Policy,
    pub flush_now: Arc<Notify>,
    /// With those that have been sent and not confirmed.
    bytes: usize,
    lanes: [Lane; SHARDS],
    bytes_per_s: u64,
    /// Of the tenants that have printed.
    rates: HashMap<LogId, TokenBucket>,
}

/// One shard's lines. A shard that is slow holds up no other.
#[derive(Default)]
struct Lane {
    waiting: Group,
    /// The `since` of the group that is being sent. The next waits until that is confirmed, which keeps lines in order.
    sending_since: Option<Instant>,
    next_number: u64,
    /// Earlier batches take no more lines, since a replica may have them.
    closed_until: u64,
    replicated_until: u64,
    confirmed: Range<u64>,
}

/// The batches that are sent together.
#[derive(Default)]
pub struct Group {
    drafts: Drafts,
    tenants: HashMap<LogId, TenantLines>,
    /// When it stopped being empty.
    since: Option<Instant>,
    /// Dropped once these lines are stored.
    flushes: Vec<oneshot::Sender<()>>,
    /// What the holder said of the group before, and when.
    over_quota: Option<(OverQuota, Instant)>,
    /// The number after its last.
    end: u64,
}

#[derive(Default)]
struct TenantLines {
    bytes: usize,
    functions: HashMap<String, FunctionLines>,
}

#[derive(Default)]
struct FunctionLines {
    entries: usize,
    /// The number of its last batch, and the weight that this can still take.
    last_batch: Option<(u64, usize)>,
}

/// Where an entry went.
#[derive(Clone, Copy)]
pub struct Admission {
    pub number: u64,
    pub is_kept: bool,
}

impl Queue {
    pub fn new(policy: Policy, bytes_per_s: u64) -> Self {
        let lanes = std::array::from_fn(|_| {
            let first = rand::random::<u64>() >> 1;
            Lane { next_number: first, confirmed: first..first, ..Lane::default() }
        });
        Self { policy, flush_now: Arc::default(), bytes: 0, lanes, bytes_per_s, rates: HashMap::new() }
    }

    pub fn push(&mut self, log: LogId, name: &str, line: LogEntry, now: Instant) -> Admission {
        let Lane { waiting, next_number, closed_until, .. } = &mut self.lanes[Shard::of(log).index()];
        waiting.since.get_or_insert(now);
        let tenant = waiting.tenants.entry(log).or_default();
        let function = match tenant.functions.get_mut(name) {
            Some(lines) => lines,
            None => tenant.functions.entry(name.to_owned()).or_default(),
        };
        let mut is_kept = function.entries < self.policy.max_entries_per_function;
        if is_kept {
            let has_room = tenant.bytes + weight(&line) <= TENANT_BYTES
                && TOTAL_BYTES.admits(tenant.bytes as u64, self.bytes as u64);
            let rate =
                self.rates.entry(log).or_insert_with(|| TokenBucket::new(self.bytes_per_s, BURST, now));
            if !has_room || rate.reserve(weight(&line) as u64, Duration::ZERO, now).is_none() {
                is_kept = false;
                metrics::counter!("lanternfish_log_lines_dropped_total").increment(1);
            }
        }
        let bytes = if is_kept { weight(&line) } else { 0 };
        let open = function.last_batch.filter(|(number, room)| number >= closed_until && bytes <= *room);
        let (number, room) = open.unwrap_or_else(|| {
            *next_number += 1;
            (*next_number - 1, BATCH_BYTES)
        });
        function.last_batch = Some((number, room.saturating_sub(bytes)));
        function.entries += usize::from(is_kept);
        tenant.bytes += bytes;
        self.bytes += bytes;
        let new = || Draft::new(log, name, line.is_routine_report());
        waiting.drafts.entry(number).or_insert_with(new).add(line, is_kept);
        Admission { number, is_kept }
    }

    /// Takes a batch of the worker's last life. It counts against the bounds, and is kept even beyond them.
    pub fn inherit(&mut self, number: u64, draft: Draft, now: Instant) {
        let (waiting, bytes) = (&mut self.lanes[Shard::of(draft.log).index()].waiting, draft.weight());
        waiting.since.get_or_insert(now);
        waiting.tenants.entry(draft.log).or_default().bytes += bytes;
        waiting.drafts.insert(number, draft);
        self.bytes += bytes;
    }

    /// Gives this life's waiting batches that the replica lacks.
    pub fn close_and_copy_batches(&mut self) -> Vec<(u64, Draft)> {
        let mut copies = Vec::new();
        let is_full =
            self.lanes.iter().map(|lane| lane.waiting.drafts.len()).sum::<usize>() >= MAX_REPLICATED_BATCHES;
        // A shard that is stuck must not end the copies of the others.
        let has_room =
            |lane: &&mut Lane| !is_full || lane.waiting.drafts.len() < MAX_REPLICATED_BATCHES / SHARDS / 4;
        for lane in self.lanes.iter_mut().filter(has_room) {
            let new = lane.replicated_until.max(lane.confirmed.end)..lane.next_number;
            copies.extend(lane.waiting.drafts.range(new).map(|(number, draft)| (*number, draft.clone())));
            (lane.closed_until, lane.replicated_until) = (lane.next_number, lane.next_number);
        }
        copies
    }

    pub fn forget_replica(&mut self) {
        self.lanes.iter_mut().for_each(|lane| lane.replicated_until = 0);
    }

    pub fn begin_sending(&mut self, shard: Shard) -> Option<Group> {
        let lane = Some(&mut self.lanes[shard.index()]).filter(|lane| lane.sending_since.is_none())?;
        lane.sending_since = Some(lane.waiting.since?);
        Some(Group { end: lane.next_number, ..std::mem::take(&mut lane.waiting) })
    }

    /// Returns the numbers of all that the shard has confirmed.
    pub fn confirm(
        &mut self,
        shard: Shard,
        group: &Group,
        over_quota: OverQuota,
        now: Instant,
    ) -> Range<u64> {
        self.bytes -= group.tenants.values().map(|lines| lines.bytes).sum::<usize>();
        let lane = &mut self.lanes[shard.index()];
        (lane.sending_since, lane.confirmed.end) = (None, group.end);
        lane.waiting.over_quota = Some((over_quota, now));
        if !lane.waiting.flushes.is_empty() {
            self.flush_now.notify_one();
        }
        lane.confirmed.clone()
    }

    /// The receivers end once all that has been pushed is stored.
    pub fn flush(&mut self, now: Instant) -> Vec<oneshot::Receiver<()>> {
        self.flush_now.notify_one();
        let flush = |lane: &mut Lane| {
            let (stored, done) = oneshot::channel();
            lane.waiting.flushes.push(stored);
            lane.waiting.since.get_or_insert(now);
            done
        };
        self.lanes.iter_mut().filter(|lane| lane.unconfirmed_since().is_some()).map(flush).collect()
    }

    /// All that was pushed earlier has been stored.
    pub fn unconfirmed_since(&self) -> Option<Instant> {
        self.lanes.iter().filter_map(Lane::unconfirmed_since).min()
    }

    /// The numbers of this life's batches that have been stored.
    pub fn confirmed(&self) -> impl Iterator<Item = Range<u64>> {
        self.lanes.iter().map(|lane| lane.confirmed.clone())
    }
}

impl Lane {
    fn unconfirmed_since(&self) -> Option<Instant> {
        self.sending_since.or(self.waiting.since)
    }
}

impl Group {
    /// Functions that were just over their quota send only counts, so that a flood from many workers never reaches the holder.
    pub fn take_batches(&mut self, now: Instant) -> impl Iterator<Item = Batch> + use<> {
        let recent = self.over_quota.take().filter(|(_, said)| now < *said + OVER_QUOTA_MEMORY);
        let over_quota = recent.map(|(functions, _)| functions).unwrap_or_default();
        self.take_quietest().into_iter().chain(std::mem::take(&mut self.drafts)).map(
            move |(number, mut draft)| {
                if !over_quota.is_empty() && over_quota.contains(&(draft.log, draft.function.clone())) {
                    draft.drop_over_quota();
                }
                draft.into_batch(number)
            },
        )
    }

    /// If the group needs several shipments, its quietest tenants get the first. Each tenant's batches stay in order.
    fn take_quietest(&mut self) -> Vec<(u64, Draft)> {
        if self.tenants.values().map(|lines| lines.bytes).sum::<usize>() <= SHIPMENT_BYTES {
            return Vec::new();
        }
        let mut turns =
            Vec::from_iter(self.drafts.iter().map(|(number, it)| (self.tenants[&it.log].bytes, *number)));
        turns.sort_unstable();
        turns
            .iter()
            .take(MAX_EARLY_BATCHES)
            .filter_map(|(_, number)| self.drafts.remove_entry(number))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::Source;
    use crate::ledger::Ledger;
    use crate::tests::line;

    fn take(queue: &mut Queue, log: LogId, now: Instant) -> Vec<Batch> {
        queue.begin_sending(Shard::of(log)).unwrap().take_batches(now).collect()
    }

    #[test]
    fn a_flood_loses_only_its_own_lines_and_is_told_how_many() {
        let (mut queue, now) = (Queue::new(LINES, 8 << 20), Instant::now());
        for _ in 0..100 {
            queue.push(LogId(1), "flood", line(0, &"x".repeat(200_000)), now);
        }
        queue.push(LogId(2), "quiet", line(0, "hello"), now);

        assert_eq!(take(&mut queue, LogId(2), now)[0].entries(), [line(0, "hello")]);
        let flood = take(&mut queue, LogId(1), now);
        assert!(flood.is_sorted_by(|a, b| a.number + 1 == b.number));
        let flood: Vec<_> = flood.iter().flat_map(Batch::entries).collect();
        let (notice, kept) = flood.split_last().unwrap();
        let count = format!(" {} lines were dropped", 100 - kept.len());
        assert!(notice.clone().into_lines()[0].message.contains(&count));
    }

    #[test]
    fn a_batch_never_changes_once_it_has_been_copied() {
        let (mut queue, now, mut copies) = (Queue::new(LINES, 8 << 20), Instant::now(), Vec::new());
        for text in ["one", "two"] {
            queue.push(LogId(1), "sample", line(0, text), now);
            copies
                .extend(queue.close_and_copy_batches().into_iter().map(|(number, it)| it.into_batch(number)));
        }
        queue.forget_replica();
        assert_eq!(queue.close_and_copy_batches().len(), 2);

        queue.push(LogId(1), "sample", line(0, "three"), now);

        assert_eq!(take(&mut queue, LogId(1), now)[..2], copies);
    }

    #[test]
    fn twelve_functions_of_a_shard_are_copied_through_two_minutes_of_an_outage() {
        let (mut queue, now) = (Queue::new(LINES, 8 << 20), Instant::now());
        for _flush in 0..120 * 20 {
            (0..12).for_each(|function| _ = queue.push(LogId(1), &function.to_string(), line(0, "x"), now));
            assert_eq!(queue.close_and_copy_batches().len(), 12);
        }
    }

    #[test]
    fn a_function_that_was_just_over_its_daily_quota_sends_only_a_count() {
        let (mut queue, now, log) = (Queue::new(LINES, 8 << 20), Instant::now(), LogId(1));
        for (age, expected) in [(Duration::ZERO, [1, 50]), (OVER_QUOTA_MEMORY, [50, 50])] {
            for function in ["flood", "quiet"].repeat(50) {
                queue.push(log, function, line(0, "x"), now);
            }

            queue.confirm(Shard::of(log), &Group::default(), [(log, "flood".into())].into(), now);

            let sent = take(&mut queue, log, now + age);
            assert_eq!(Vec::from_iter(sent.iter().map(|batch| batch.entries().len())), expected);
        }
    }

    #[test]
    fn the_floods_of_twenty_tenants_leave_room_for_a_neighbour_whose_lines_go_first() {
        let (mut queue, now) = (Queue::new(LINES, 8 << 20), Instant::now());
        for tenant in (1..=20).map(|n| 2 + n * SHARDS as u64) {
            (0..9000).for_each(|_| _ = queue.push(LogId(tenant), "flood", line(0, &"x".repeat(1000)), now));
        }
        let hello = line(0, &"hello".repeat(1000));
        queue.push(LogId(2), "quiet", hello.clone(), now);

        assert_eq!(take(&mut queue, LogId(2), now)[0].entries(), [hello]);
    }

    #[test]
    fn a_ledger_knows_every_resend_though_a_thousand_quiet_tenants_print_amid_a_flood() {
        let (mut queue, now) = (Queue::new(LINES, 8 << 20), Instant::now());
        for n in 1..=1000 {
            queue.push(LogId(2), &format!("flood-{n}"), line(0, &"x".repeat(6000)), now);
            queue.push(LogId(2 + n * SHARDS as u64), "quiet", line(0, "hello"), now);
        }

        let (sent, mut ledger) = (take(&mut queue, LogId(2), now), Ledger::default());
        let sent = Vec::from_iter(sent.into_iter().map(|it| Batch { source: Source::worker("w"), ..it }));
        assert_eq!(sent.len(), 2000);
        assert!(sent.iter().filter(|it| it.log == LogId(2)).is_sorted_by_key(|it| it.number));
        sent.iter().for_each(|batch| ledger.mark(batch));
        assert!(sent.iter().all(|batch| ledger.has(batch)));
    }
}
