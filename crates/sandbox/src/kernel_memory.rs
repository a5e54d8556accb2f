//! A thread that kills sandboxes whose sockets or [locks](linux::locks) hold memory that their limits miss.
//!
//! The kernel charges a queued packet for its bytes, but each of its 17 fragments keeps a whole page of 32 KB in use, however
//! small it is. No figure says how many pages a socket pins. So when the machine loses memory that nothing in `/proc/meminfo`
//! explains, this works out the most that each sandbox can be pinning, from its number of packets.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use init::{count_sockets, max_sockets};
use linux::cgroup::OwnedCgroup;
use linux::sock_diag::{Queue, Socket};
use linux::{locks, sock_diag, thread_cpu_time};

use crate::machine::Init;

const ROUND: Duration = Duration::from_millis(200);
/// The pause after a round is at least this many times its CPU time.
const PAUSE_PER_ROUND_TIME: u32 = 2;
/// Sockets are looked at whenever the machine's unexplained memory has grown by this much, and locks whenever the part that
/// no cgroup is charged for has.
const GROWTH_BETWEEN_SURVEYS: i64 = 48 << 20;
/// Enough for some 100,000 descriptors. A sandbox whose locks then take longer to count could be hiding anything.
const MAX_LOCK_COUNT_TIME: Duration = Duration::from_secs(1);
/// Memory that the kernel frees meanwhile hides that growth. So a sandbox's locks also get a *routine* count once it has used this
/// much CPU, in which it can make about as many bytes of them.
const CPU_BETWEEN_ROUTINE_COUNTS: Duration = Duration::from_millis(250);
const ROUTINE_COUNT_TIME_PER_ROUND: Duration = Duration::from_millis(50);
/// One whose routine counts run out of time gets a whole count once it has used this much, so it can't keep the thread busy for free.
const CPU_BETWEEN_WHOLE_COUNTS: Duration = Duration::from_secs(2);
/// Sandboxes take turns to have their CPU time read for that, which costs 15 µs.
const ROUTINE_READINGS_PER_ROUND: usize = 100;
const PAGE_BYTES: u64 = 32 << 10;
/// A packet's own structures take at least 768 bytes.
const PINNED_PER_OVERHEAD_BYTE: u64 = 17 * PAGE_BYTES / 768;
/// What has been read of the first packet in a queue looks like overhead.
const MAX_PACKET_BYTES: u64 = 64 << 10;
/// What a queue counts for if all of its overhead may be that.
const MAX_PINNED_IN_DOUBT: u64 = 8 << 20;
const UNACCEPTED_BUFFER_BYTES: u64 = 128 << 10;
/// A sandbox with no more sockets than this, and little in them, is not worth a walk through the kernel's table.
const FEW_SOCKETS: u64 = 8;
/// Sandboxes that merely may be pinning it are killed once the machine has lost this fraction of its memory.
const TOLERATED_LOSS_DIVISOR: u64 = 32;

pub(crate) struct KernelMemory(Sender<Record>);

struct Record {
    cgroup: Weak<OwnedCgroup>,
    /// It has the way into the sandbox's own network.
    init: Weak<Init>,
    limit: u64,
    /// Its CPU time when it was last found to hold little. Until that changes, it still does.
    idle_since: Option<Duration>,
    /// The machine's at that time.
    unlisted_before: Unlisted,
    /// The most that it was pinning when it was last looked at.
    pinned: u64,
    is_suspect: bool,
    /// Its CPU time when its locks were last counted.
    locks_counted_at: Duration,
    is_lock_count_due: bool,
    /// The same for the last routine count, which may have run out of time.
    routine_count_at: Duration,
}

/// In bytes.
#[derive(Clone, Copy, Default)]
struct Holding {
    /// In its sockets' queues, charged or not.
    queued: u64,
    /// The most that those can pin.
    pinned: u64,
    /// The part of that which is due to packets with less payload than overhead. Few programs leave many of those waiting.
    pinned_by_scraps: u64,
}

impl KernelMemory {
    pub fn start(root: &Arc<OwnedCgroup>, workers_on_machine: usize) -> io::Result<Self> {
        let (sender, admitted) = mpsc::channel();
        let root = Arc::downgrade(root);
        let auditor = Auditor::new(workers_on_machine)?;
        std::thread::Builder::new()
            .name("kernel-memory".into())
            .spawn(move || auditor.run(&root, &admitted))?;
        Ok(Self(sender))
    }

    /// Without an init, only the outbound connections that were made in this cgroup are looked at.
    pub fn admit(&self, cgroup: &Arc<OwnedCgroup>, init: Option<&Arc<Init>>, memory_mb: u32) {
        let record = Record {
            cgroup: Arc::downgrade(cgroup),
            init: init.map(Arc::downgrade).unwrap_or_default(),
            limit: u64::from(memory_mb) << 20,
            idle_since: None,
            unlisted_before: Unlisted::UNKNOWN,
            pinned: 0,
            is_suspect: false,
            locks_counted_at: Duration::ZERO,
            is_lock_count_due: false,
            routine_count_at: Duration::ZERO,
        };
        self.0.send(record).expect("the thread outlives its sender");
    }
}

struct Auditor {
    diag: OwnedFd,
    workers_on_machine: u64,
    records: Vec<Record>,
    last_routine_turn: usize,
    least_since_survey: i64,
    least_uncharged_since_lock_count: i64,
    /// The machine's unlisted memory, when this worker's sandboxes last could not account for much of it.
    unlisted_before: Unlisted,
}

impl Auditor {
    fn new(workers_on_machine: usize) -> io::Result<Self> {
        Ok(Self {
            diag: sock_diag::open()?,
            workers_on_machine: workers_on_machine as u64,
            records: Vec::new(),
            last_routine_turn: 0,
            least_since_survey: i64::MAX,
            least_uncharged_since_lock_count: i64::MAX,
            unlisted_before: Unlisted::UNKNOWN,
        })
    }

    fn run(mut self, root: &Weak<OwnedCgroup>, admitted: &Receiver<Record>) {
        let mut unlisted = Unlisted::UNKNOWN;
        while let Some(root) = root.upgrade() {
            let began = thread_cpu_time();
            self.records.retain(|record| record.cgroup.strong_count() > 0);
            self.records
                .extend(admitted.try_iter().map(|record| Record { unlisted_before: unlisted, ..record }));
            root.reset_connections_of_the_dead();
            match MachineMemory::read(&root).and_then(|memory| self.review(&memory).map(|()| memory)) {
                Ok(memory) => unlisted = memory.unlisted,
                Err(error) => tracing::warn!("can't look at the sandboxes' sockets: {error}"),
            }
            drop(root);
            let pause = if self.records.iter().any(|record| record.is_suspect) { ROUND / 2 } else { ROUND };
            std::thread::sleep(pause.max((thread_cpu_time() - began) * PAUSE_PER_ROUND_TIME));
        }
    }

    fn review(&mut self, memory: &MachineMemory) -> io::Result<()> {
        self.count_locks(memory.unlisted.0[1]);
        self.count_locks_routinely();
        self.unlisted_before.lower_to(memory.unlisted);
        self.records.iter_mut().for_each(|record| record.unlisted_before.lower_to(memory.unlisted));
        self.least_since_survey = self.least_since_survey.min(memory.unexplained);
        let has_grown = memory.unexplained.saturating_sub(self.least_since_survey) >= GROWTH_BETWEEN_SURVEYS;
        if !has_grown && !self.records.iter().any(|record| record.is_suspect) {
            return Ok(());
        }
        self.least_since_survey = memory.unexplained;
        self.survey(memory.unlisted)?;

        let holder = |record: &Record| {
            let cgroup = record.cgroup.upgrade()?;
            let tenant = std::ptr::from_ref(cgroup.tenant()).addr();
            Some(Holder { sandbox: cgroup, tenant, pinned: record.pinned, limit: record.limit })
        };
        let holders: Vec<_> = self.records.iter().filter_map(holder).collect();
        let (lost, workers) = (memory.unlisted.since(self.unlisted_before), self.workers_on_machine);
        let allowed: u64 = holders.iter().map(|holder| holder.pinned.min(holder.limit)).sum();
        match blame(&holders, lost / workers) {
            None => self.unlisted_before = memory.unlisted,
            Some(cgroup) if lost > allowed * workers + memory.total / TOLERATED_LOSS_DIVISOR => {
                let lost_mb = lost >> 20;
                tracing::warn!(
                    lost_mb,
                    "killing a sandbox whose sockets may hold memory that the machine has lost"
                );
                cgroup.killed_by_platform.store(true, Ordering::SeqCst);
                kill(cgroup);
                // There may be more.
                self.least_since_survey = i64::MIN;
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Does a round's worth. Making locks takes CPU, so those that have used the most come first.
    fn count_locks(&mut self, uncharged: i64) {
        let least = &mut self.least_uncharged_since_lock_count;
        *least = uncharged.min(*least);
        if uncharged - *least >= GROWTH_BETWEEN_SURVEYS {
            *least = uncharged;
            self.records.iter_mut().for_each(|record| record.is_lock_count_due = true);
        }
        let mut due = Vec::new();
        for record in self.records.iter_mut().filter(|record| record.is_lock_count_due) {
            let used = record.cgroup.upgrade().and_then(|cgroup| cgroup.cpu_time().ok()).unwrap_or_default();
            match used.saturating_sub(record.locks_counted_at) {
                Duration::ZERO => record.is_lock_count_due = false,
                since => due.push((since, used, record)),
            }
        }
        due.sort_by_key(|(since, ..)| Reverse(*since));
        let began = Instant::now();
        for (_, used, record) in due.into_iter().take_while(|_| began.elapsed() < ROUND) {
            (record.locks_counted_at, record.is_lock_count_due) = (used, false);
            let Some(cgroup) = record.cgroup.upgrade() else { continue };
            if locks::has_too_many(&cgroup, MAX_LOCK_COUNT_TIME).unwrap_or(true) {
                record.kill_at_own_limit();
            }
        }
    }

    fn count_locks_routinely(&mut self) {
        let (sandboxes, until) = (self.records.len(), thread_cpu_time() + ROUTINE_COUNT_TIME_PER_ROUND);
        for _ in (0..sandboxes.min(ROUTINE_READINGS_PER_ROUND)).take_while(|_| thread_cpu_time() < until) {
            self.last_routine_turn = (self.last_routine_turn + 1) % sandboxes;
            let record = &mut self.records[self.last_routine_turn];
            if let Some(cgroup) = record.cgroup.upgrade()
                && let Ok(used) = cgroup.cpu_time()
                && used >= record.routine_count_at + CPU_BETWEEN_ROUTINE_COUNTS
            {
                record.routine_count_at = used;
                let verdict = locks::has_too_many(&cgroup, ROUTINE_COUNT_TIME_PER_ROUND);
                record.is_lock_count_due |=
                    verdict.is_none() && used >= record.locks_counted_at + CPU_BETWEEN_WHOLE_COUNTS;
                if verdict == Some(true) {
                    record.kill_at_own_limit();
                    // The memory that its death frees would hide others' growth.
                    self.records.iter_mut().for_each(|record| record.is_lock_count_due = true);
                }
            }
        }
    }

    /// Kills those that are plainly over their limits for the second time in a row.
    fn survey(&mut self, unlisted: Unlisted) -> io::Result<()> {
        let mut outbound = None;
        for record in &mut self.records {
            let Some(cgroup) = record.cgroup.upgrade() else { continue };
            let used = cgroup.cpu_time().ok();
            if used.is_none() || used != record.idle_since {
                let outbound = match &mut outbound {
                    Some(listed) => listed,
                    none => none.insert(by_cgroup(sock_diag::list(&self.diag, libc::IPPROTO_TCP)?)),
                };
                let outbound = cgroup.id().ok().and_then(|id| outbound.remove(&id)).unwrap_or_default();
                let charged = cgroup.socket_bytes();
                // A dying init has none to lend.
                let inner = record.init.upgrade().and_then(|init| inner_sockets(&init, charged).ok());
                let (count, inner) = inner.unwrap_or_default();
                let holding = Holding::of(&inner, &outbound, charged);
                let has_too_many = count > 2 * max_sockets((record.limit >> 20) as u32);
                record.pinned = holding.pinned;
                if has_too_many || holding.pinned.max(holding.queued) > record.limit / 4 {
                    let is_over =
                        has_too_many || holding.is_over(record.limit, unlisted.since(record.unlisted_before));
                    if std::mem::replace(&mut record.is_suspect, is_over) && is_over {
                        record.kill_at_own_limit();
                    }
                    continue;
                }
            }
            (record.idle_since, record.unlisted_before, record.is_suspect) = (used, unlisted, false);
        }
        Ok(())
    }
}

impl Record {
    fn kill_at_own_limit(&mut self) {
        if let Some(cgroup) = std::mem::take(&mut self.cgroup).upgrade() {
            cgroup.killed_for_kernel_memory.store(true, Ordering::SeqCst);
            kill(&cgroup);
        }
    }
}

struct Holder<T> {
    sandbox: T,
    tenant: usize,
    pinned: u64,
    limit: u64,
}

/// The worst sandbox of the tenant that may be furthest over its limits. None, unless all together can account for half of
/// what is lost.
fn blame<T>(holders: &[Holder<T>], lost: u64) -> Option<&T> {
    let excess = |holder: &Holder<T>| holder.pinned.saturating_sub(holder.limit);
    let mut by_tenant = HashMap::<_, u64>::new();
    holders.iter().for_each(|holder| *by_tenant.entry(holder.tenant).or_default() += excess(holder));
    let total: u64 = holders.iter().map(|holder| holder.pinned).sum();
    let worst = holders.iter().max_by_key(|holder| (by_tenant[&holder.tenant], excess(holder)))?;
    (excess(worst) > 0 && total >= lost / 2).then_some(&worst.sandbox)
}

fn kill(cgroup: &OwnedCgroup) {
    cgroup.set_reusable(false);
    if let Err(error) = cgroup.kill_each() {
        tracing::warn!("can't kill a sandbox: {error:#}");
    }
}

fn by_cgroup(sockets: Vec<Socket>) -> HashMap<u64, Vec<Socket>> {
    let mut groups: HashMap<_, Vec<_>> = HashMap::new();
    sockets.into_iter().for_each(|socket| groups.entry(socket.cgroup_id).or_default().push(socket));
    groups
}

/// Also returns how many it has, with those that the kernel does not list.
fn inner_sockets(init: &Init, charged: u64) -> io::Result<(u64, Vec<Socket>)> {
    let [sockstat, diag] = init.network_figures()?;
    let count = count_sockets(&File::from(sockstat))?;
    if charged <= PAGE_BYTES && count <= FEW_SOCKETS {
        return Ok((count, Vec::new()));
    }
    Ok((
        count,
        [sock_diag::list(&diag, libc::IPPROTO_TCP)?, sock_diag::list(&diag, libc::IPPROTO_UDP)?].concat(),
    ))
}

impl Holding {
    fn of(inner: &[Socket], outbound: &[Socket], charged: u64) -> Self {
        let mut holding = Self::default();
        let mut charge_seen = 0;
        for (socket, is_inner) in
            inner.iter().map(|it| (it, true)).chain(outbound.iter().map(|it| (it, false)))
        {
            let total = socket.received.total_bytes + socket.unsent.total_bytes;
            holding.queued += total;
            charge_seen += if is_inner && socket.is_orphan { 0 } else { total + socket.reserved_bytes };
            // What comes from outside is in the network card's buffers, which are charged in full.
            match (socket.is_tcp, is_inner) {
                (true, true) => [socket.received, socket.unsent].into_iter().for_each(|it| holding.add(it)),
                (true, false) => holding.add(socket.unsent),
                (false, _) => {
                    holding.pinned += total + (17 * PAGE_BYTES).min(socket.unsent.total_bytes * PAGE_BYTES)
                }
            }
        }
        // The kernel does not list a connection that has ended, though it keeps the unread packets.
        let unaccepted: u64 = inner.iter().map(|socket| socket.backlog).sum();
        let unaccepted_seen =
            inner.iter().filter(|socket| socket.is_orphan && socket.received.total_bytes > 0).count();
        let unseen = charged.saturating_sub(charge_seen)
            + unaccepted.saturating_sub(unaccepted_seen as u64) * UNACCEPTED_BUFFER_BYTES;
        holding.pinned += unseen * PINNED_PER_OVERHEAD_BYTE;
        holding.queued = holding.queued.max(charged);
        holding
    }

    fn add(&mut self, Queue { payload_bytes, total_bytes }: Queue) {
        let overhead = total_bytes.saturating_sub(payload_bytes);
        let pinned = (overhead * PINNED_PER_OVERHEAD_BYTE).min(payload_bytes * PAGE_BYTES);
        self.pinned += pinned.max(total_bytes);
        if payload_bytes < overhead {
            let is_in_doubt = overhead <= MAX_PACKET_BYTES;
            let but_for_first_packet = pinned.saturating_sub(17 * PAGE_BYTES);
            self.pinned_by_scraps +=
                but_for_first_packet.min(if is_in_doubt { MAX_PINNED_IN_DOUBT } else { u64::MAX });
        }
    }

    /// Whether it is plainly over its limit. `lost` is what the machine has lost since it held little.
    fn is_over(self, limit: u64, lost: u64) -> bool {
        self.queued > 2 * limit || self.pinned_by_scraps.min(lost) > limit
    }
}

/// In bytes. Only changes in the last two mean anything.
struct MachineMemory {
    total: u64,
    /// Neither free, nor processes' pages, nor a cache.
    unexplained: i64,
    unlisted: Unlisted,
}

/// The machine's memory that neither TCP nor `/proc/meminfo` accounts for, and that which neither TCP nor any cgroup does.
/// Pinned pages are in both. A tenant can fill the first with pipes, within its limit, and the machine's own caches the second.
#[derive(Clone, Copy)]
struct Unlisted([i64; 2]);

impl Unlisted {
    const UNKNOWN: Self = Self([i64::MAX; 2]);

    fn lower_to(&mut self, now: Self) {
        self.0 = [0, 1].map(|index| self.0[index].min(now.0[index]));
    }

    fn since(self, before: Self) -> u64 {
        let [first, second] = [0, 1].map(|index| self.0[index].saturating_sub(before.0[index]));
        first.min(second).max(0) as u64
    }
}

impl MachineMemory {
    fn read(root: &OwnedCgroup) -> io::Result<Self> {
        let [figures, zones, sockets] =
            ["meminfo", "zoneinfo", "net/sockstat"].map(|file| fs::read_to_string(format!("/proc/{file}")));
        let (figures, zones, sockets) = (figures?, zones?, sockets?);
        let sum = |text: &str, label: &str| -> i64 {
            let number = |line: &str| {
                line.trim_start().strip_prefix(label)?.split_whitespace().next()?.parse::<i64>().ok()
            };
            text.lines().filter_map(number).sum()
        };
        let bytes = |labels: &[&str]| labels.iter().map(|label| sum(&figures, label) << 10).sum::<i64>();
        let page_size = rustix::param::page_size() as i64;
        // Each core keeps a list of free pages, which count as used.
        let free = bytes(&["MemFree:"]) + sum(&zones, "count:") * page_size;
        let kernels =
            bytes(&["MemTotal:"]) - free - bytes(&["Buffers:", "Cached:", "AnonPages:", "Hugetlb:"]);
        let unexplained = kernels - bytes(&["SReclaimable:", "PageTables:", "VmallocUsed:"]);
        let tcp_pages = sockets
            .lines()
            .find(|line| line.starts_with("TCP:"))
            .and_then(|line| line.rsplit(' ').next()?.parse::<i64>().ok());
        let others = [unexplained - bytes(&["SUnreclaim:"]), kernels - root.kernel_bytes_of_all() as i64];
        let unlisted = Unlisted(others.map(|bytes| bytes - tcp_pages.unwrap_or(0) * page_size));
        Ok(Self { total: bytes(&["MemTotal:"]) as u64, unexplained, unlisted })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    use super::*;

    const MB: u64 = 1 << 20;

    fn sending(sockets: usize, packets: u64, bytes_in_each: u64) -> Holding {
        let mut socket = Socket::default();
        socket.is_tcp = true;
        socket.unsent =
            Queue { payload_bytes: packets * bytes_in_each, total_bytes: packets * (bytes_in_each + 900) };
        Holding::of(&[], &vec![socket; sockets], 0)
    }

    /// The last of thirty processes, with a thousand descriptors each, has the locks.
    const HIDES_LOCKS: &str = "import fcntl, os, sys, tempfile, time
input()
file, others = tempfile.TemporaryFile(), [os.dup(0) for _ in range(1000)]
for _ in range(29): os.fork() and os._exit(len(sys.stdin.read()))
for index in range(12_000, 0, -1): fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * index)
while time.process_time() < 2: pass
print(flush=True)
sys.stdin.read()";

    #[test]
    fn locks_behind_many_descriptors_are_found_though_the_machines_memory_does_not_grow() {
        let dir = tempfile::tempdir().unwrap();
        let root = linux::cgroup::make_root(dir.path(), 1).unwrap();
        let cgroup = root.add_tenant(100).unwrap().add_sandbox().unwrap();
        let mut python = Command::new("python3");
        let mut hoarder =
            python.args(["-c", HIDES_LOCKS]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        for mut file in cgroup.open_membership_files().unwrap() {
            file.write_all(hoarder.id().to_string().as_bytes()).unwrap();
        }
        hoarder.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        hoarder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let (sender, admitted) = mpsc::channel();
        KernelMemory(sender).admit(&cgroup, None, 128);
        let mut auditor = Auditor { records: admitted.iter().collect(), ..Auditor::new(1).unwrap() };

        auditor.count_locks_routinely();
        auditor.count_locks(0);

        hoarder.wait().unwrap();
        let was_killed = cgroup.killed_for_kernel_memory.load(Ordering::SeqCst);
        drop((cgroup, root));
        linux::cgroup::remove_recorded(dir.path()).unwrap();
        assert!(was_killed);
    }

    #[test]
    fn uploads_and_many_small_requests_are_not_over_the_limit_whatever_the_machine_has_lost() {
        assert!(!sending(30, 64, 64 << 10).is_over(128 * MB, u64::MAX));
        assert!(!sending(1000, 1, 300).is_over(128 * MB, u64::MAX));
    }

    #[test]
    fn scraps_are_over_the_limit_only_if_the_machine_has_lost_that_much() {
        assert!(sending(48, 12, 17).is_over(128 * MB, 300 * MB));
        assert!(!sending(48, 12, 17).is_over(128 * MB, 10 * MB));
    }

    #[test]
    fn a_large_loss_is_blamed_on_the_tenant_that_can_pin_the_most_unless_none_can_explain_it() {
        let holder = |sandbox, tenant, holding: Holding| Holder {
            sandbox,
            tenant,
            pinned: holding.pinned,
            limit: 128 * MB,
        };
        let mut holders = vec![holder("uploads", 1, sending(30, 64, 64 << 10))];
        assert_eq!(blame(&holders, 4000 * MB), None);

        holders.extend((0..8).map(|_| holder("has ended its connections", 2, Holding::of(&[], &[], MB))));
        assert_eq!(blame(&holders, 4000 * MB), Some(&"has ended its connections"));
    }
}
