//! Control groups, three deep: the worker's, a tenant's, a sandbox's. Siblings have equal weights, so CPU is
//! shared among tenants first and among a tenant's sandboxes second. A template and its clones are one level deeper,
//! in a cgroup of their own that counts as one of the tenant's sandboxes.
//!
//! Limits use version 1 or 2, wherever the machine has put each controller. Freezing always uses version 2,
//! because a process frozen by version 1 can't be killed.

mod cluster;
mod cpu_quota;
mod grant;
mod janitor;
mod open_files;
mod run_times;
mod tmp_room;
mod tree;

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
pub use cluster::ClusterCgroup;
pub use open_files::OpenFiles;
pub use run_times::{RunTimes, RunWaits};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
pub use tree::{
    Charge, OwnedCgroup, PIDS_PER_SANDBOX, in_own_cgroup, is_managed_by_systemd, make_root, remove_recorded,
};

use crate::guard::Sweep;

/// What an empty cgroup may still be charged for, and be used again. It is mostly cached files, which can be dropped.
const MAX_LEFT_BEHIND: u64 = 4 << 20;

/// One cgroup's directory in each hierarchy. Under pure version 2 they are all the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cgroup {
    unified: PathBuf,
    cpu: PathBuf,
    memory: PathBuf,
    pids: PathBuf,
}

/// In bytes. The first two are of this worker's part of the machine, or of a cgroup around the worker if that is tighter.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub total: u64,
    pub available: u64,
    /// What this worker's sandboxes use.
    pub sandboxes: u64,
    /// The kernel's caches that dead sandboxes have left, which count as available.
    pub leftovers: u64,
}

/// As `/proc` names them.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum ThreadState {
    /// It is running, or waits for a core.
    Runnable = b'R',
    /// It waits in the kernel, as it does for memory.
    Uninterruptible = b'D',
}

impl Cgroup {
    /// For `clone3` to start a process in. Moving one in afterwards waits some 13 ms for the kernel's RCU.
    pub fn open_unified(&self) -> std::io::Result<File> {
        File::open(&self.unified)
    }

    /// Moves the calling thread into the version 1 hierarchies, which has no such wait.
    pub fn join_legacy(&self) -> anyhow::Result<()> {
        self.dirs().into_iter().filter(|dir| *dir != self.unified).try_for_each(|dir| write(dir, "tasks", 0))
    }

    /// One for each hierarchy, with the CPU controller's last. A process that has one thread is moved by writing its
    /// pid to each. Whoever has these can hold the kernel's cgroup lock, so tenant code must never get them.
    pub fn open_membership_files(&self) -> anyhow::Result<Vec<File>> {
        let open = |dir: &Path| {
            let path = dir.join(if dir == self.unified { "cgroup.procs" } else { "tasks" });
            File::options().write(true).open(&path).with_context(|| format!("opening {}", path.display()))
        };
        self.dirs().into_iter().map(open).collect()
    }

    /// Whether exactly these processes are in it, in every hierarchy. It is an error if the only difference is that one is
    /// missing, as when it has been killed.
    pub fn holds_only(&self, pids: &[u32]) -> anyhow::Result<bool> {
        let expected: Vec<_> = pids.iter().map(u32::to_string).collect();
        let mut has_all = true;
        for dir in self.dirs() {
            let listing = read(dir, "cgroup.procs")?;
            if listing.lines().any(|member| !expected.iter().any(|pid| pid == member)) {
                return Ok(false);
            }
            has_all &= expected.iter().all(|pid| listing.lines().any(|member| member == pid));
        }
        anyhow::ensure!(has_all, "a process has ended, or is not in its cgroup");
        Ok(true)
    }

    pub fn holds(&self, pid: u32) -> bool {
        let lists_it = |listing: String| listing.lines().any(|member| member.parse() == Ok(pid));
        self.dirs().into_iter().any(|dir| read(dir, "cgroup.procs").is_ok_and(lists_it))
    }

    pub fn limit_memory(&self, bytes: u64) -> anyhow::Result<()> {
        // The later files exist only where the kernel accounts for swap and for sockets.
        let (main, others): (_, &[_]) = if self.memory == self.unified {
            ("memory.max", &[("memory.swap.max", 0)])
        } else {
            let others = ["memory.memsw.limit_in_bytes", "memory.kmem.tcp.limit_in_bytes"];
            ("memory.limit_in_bytes", &others.map(|file| (file, bytes)))
        };
        write(&self.memory, main, bytes)?;
        let mut present = others.iter().filter(|(file, _)| self.memory.join(file).exists());
        present.try_for_each(|(file, value)| write(&self.memory, file, value))
    }

    /// Makes a cgroup that has no limit use no more than this, for now. The kernel first drops caches. If that is not
    /// enough, version 2 kills processes, and with version 1 this returns false.
    pub fn shrink_to(&self, bytes: u64) -> anyhow::Result<bool> {
        if self.memory_bytes()? <= bytes {
            return Ok(true);
        }
        let (file, unlimited) =
            if self.memory == self.unified { ("memory.max", "max") } else { ("memory.limit_in_bytes", "-1") };
        match write(&self.memory, file, bytes.saturating_sub(self.separate_socket_bytes())) {
            Err(error) if is_busy(&error) => Ok(false),
            limited => limited.and_then(|()| write(&self.memory, file, unlimited)).map(|()| true),
        }
    }

    /// Gives it sixteen times the CPU of a sibling, when both want it.
    pub fn raise_cpu_weight(&self) -> anyhow::Result<()> {
        self.set_cpu_weight(16.0)
    }

    /// As a multiple of the kernel's default.
    pub fn set_cpu_weight(&self, weight: f64) -> anyhow::Result<()> {
        let (file, default) =
            if self.cpu == self.unified { ("cpu.weight", 100.0) } else { ("cpu.shares", 1024.0) };
        write(&self.cpu, file, (weight * default).ceil() as u64)
    }

    pub fn set_frozen(&self, frozen: bool) -> anyhow::Result<()> {
        write(&self.unified, "cgroup.freeze", u8::from(frozen))
    }

    /// Whether all of its threads have stopped, after [`set_frozen`](Self::set_frozen).
    pub fn has_frozen(&self) -> anyhow::Result<bool> {
        Ok(read(&self.unified, "cgroup.events")?.contains("frozen 1"))
    }

    pub fn kill(&self) -> anyhow::Result<()> {
        write(&self.unified, "cgroup.kill", 1)
    }

    pub fn members(&self) -> anyhow::Result<HashSet<Pid>> {
        let listing = read(&self.unified, "cgroup.procs")?;
        Ok(listing.lines().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect())
    }

    /// It blocks.
    pub fn has_thread(&self, state: ThreadState) -> bool {
        self.count_threads(state, 1) > 0
    }

    /// It blocks.
    pub fn count_threads(&self, state: ThreadState, at_most: usize) -> usize {
        let is_in_state = |thread: &&str| {
            let stat = fs::read(format!("/proc/{thread}/task/{thread}/stat")).unwrap_or_default();
            // The state follows the thread's name, which may hold any bytes.
            stat.rsplit(|&byte| byte == b')')
                .next()
                .is_some_and(|rest| rest.starts_with(&[b' ', state as u8]))
        };
        read(&self.unified, "cgroup.threads")
            .map_or(0, |threads| threads.lines().filter(is_in_state).take(at_most).count())
    }

    /// Kills the processes of a cgroup that has no children one by one, which needs no lock that others hold. It blocks
    /// until none can run again.
    pub fn kill_each(&self) -> anyhow::Result<()> {
        write(&self.pids, "pids.max", 0)?;
        let mut sweep = Sweep::default();
        while !sweep.kill_members(&self.unified)? {
            std::thread::sleep(Sweep::ROUND);
        }
        Ok(())
    }

    /// All that the kernel charges to it and to its descendants.
    pub fn memory_bytes(&self) -> anyhow::Result<u64> {
        let file = if self.memory == self.unified { "memory.current" } else { "memory.usage_in_bytes" };
        Ok(read_number(&self.memory, file, "")? + self.separate_socket_bytes())
    }

    /// What it is charged for the buffers of TCP and UDP sockets.
    pub fn socket_bytes(&self) -> u64 {
        match self.memory == self.unified {
            true => read_number(&self.memory, "memory.stat", "sock ").unwrap_or(0),
            false => self.separate_socket_bytes(),
        }
    }

    /// The kernel's own memory that is charged to any cgroup that this process can see.
    pub fn kernel_bytes_of_all(&self) -> u64 {
        let (file, label) = match self.memory == self.unified {
            true => ("memory.stat", "kernel "),
            false => ("memory.kmem.usage_in_bytes", ""),
        };
        let ancestors: Vec<_> = self.memory.ancestors().collect();
        ancestors.into_iter().rev().find_map(|dir| read_number(dir, file, label).ok()).unwrap_or(0)
    }

    /// The kernel's name for it in version 2.
    pub fn id(&self) -> std::io::Result<u64> {
        Ok(fs::metadata(&self.unified)?.ino())
    }

    /// Version 1 leaves the buffers of TCP and UDP sockets out of its main count and its main limit.
    fn separate_socket_bytes(&self) -> u64 {
        if self.memory == self.unified {
            return 0;
        }
        read_number(&self.memory, "memory.kmem.tcp.usage_in_bytes", "").unwrap_or(0)
    }

    /// Version 2 has it from Linux 5.19.
    pub fn peak_memory_bytes(&self) -> anyhow::Result<u64> {
        let file = if self.memory == self.unified { "memory.peak" } else { "memory.max_usage_in_bytes" };
        read_number(&self.memory, file, "")
    }

    pub fn cached_file_bytes(&self) -> u64 {
        let prefix = if self.memory == self.unified { "" } else { "total_" };
        let list = |name| read_number(&self.memory, "memory.stat", &format!("{prefix}{name} ")).unwrap_or(0);
        list("active_file") + list("inactive_file")
    }

    /// Its files in tmpfs, and its shared memory.
    pub fn shared_bytes(&self) -> u64 {
        let label = if self.memory == self.unified { "shmem " } else { "total_shmem " };
        read_number(&self.memory, "memory.stat", label).unwrap_or(0)
    }

    /// An upper bound on the kernel's caches of names and inodes. Version 1 has only the figure for all kernel memory.
    pub fn kernel_cache_bytes(&self) -> u64 {
        let (file, label) = match self.memory == self.unified {
            true => ("memory.stat", "slab_reclaimable "),
            false => ("memory.kmem.usage_in_bytes", ""),
        };
        read_number(&self.memory, file, label).unwrap_or(0)
    }

    /// The total and the available memory of one worker's part of the machine, or of a cgroup around this one if that is
    /// tighter. Cached files and `kernel_caches` count as available in a cgroup, as they do in the machine's own figure.
    pub fn memory_around(&self, kernel_caches: u64, workers_on_machine: u64) -> (u64, u64) {
        // A reading fails if the worker is out of descriptors, which says nothing about memory.
        static LAST: [AtomicU64; 2] = [const { AtomicU64::new(i64::MAX as u64) }; 2];
        let machine = |label, last: &AtomicU64| {
            let _ = read_number(Path::new("/proc"), "meminfo", label).map(|kb| last.store(kb << 10, Relaxed));
            last.load(Relaxed)
        };
        let narrow = |(total, available): (u64, u64), dir: &Path| {
            let unified = if self.memory == self.unified { dir } else { &self.unified };
            let cgroup = Self { memory: dir.into(), unified: unified.into(), ..self.clone() };
            let Some(limit) =
                read_number(dir, self.memory_limit_file(), "").ok().filter(|limit| *limit <= total)
            else {
                return (total, available);
            };
            let used = cgroup.memory_bytes().unwrap_or(0);
            // That figure is costly, and matters only when memory may be short.
            let reclaimable = if used > limit / 2 { cgroup.cached_file_bytes() } else { 0 };
            (limit, available.min((limit + reclaimable + kernel_caches).saturating_sub(used)))
        };
        let whole = (machine("MemTotal:", &LAST[0]), machine("MemAvailable:", &LAST[1]));
        let (total, available) = self.memory.ancestors().skip(1).fold(whole, narrow);
        narrow((total / workers_on_machine, available / workers_on_machine), &self.memory)
    }

    /// For a cgroup of several sandboxes. At this limit the kernel drops its caches, and then kills one of its processes.
    pub fn limit_total_memory(&self, bytes: u64) -> anyhow::Result<()> {
        write(&self.memory, self.memory_limit_file(), bytes.min(i64::MAX as u64))
    }

    fn memory_limit_file(&self) -> &'static str {
        if self.memory == self.unified { "memory.max" } else { "memory.limit_in_bytes" }
    }

    /// How many processes and threads it has, and its limit on them.
    pub fn pids(&self) -> anyhow::Result<(u64, u64)> {
        Ok((self.tasks()?, read_number(&self.pids, "pids.max", "")?))
    }

    pub fn tasks(&self) -> anyhow::Result<u64> {
        read_number(&self.pids, "pids.current", "")
    }

    /// Processes and threads together.
    pub fn limit_tasks(&self, tasks: u64) -> anyhow::Result<()> {
        write(&self.pids, "pids.max", tasks)
    }

    /// The machine's pid numbers, and how many tasks the kernel and the cgroups around this one have room for in one worker's
    /// part of the machine. The numbers are not divided among the workers, because a small `pid_max` would leave them too few.
    pub fn pid_limits_around(&self, workers_on_machine: u64) -> anyhow::Result<(u64, u64)> {
        let limit = |name| read_number(Path::new("/proc/sys/kernel"), name, "");
        let around = self.pids.ancestors().skip(1).flat_map(|dir| read_number(dir, "pids.max", ""));
        Ok((limit("pid_max")?, around.fold(limit("threads-max")?, u64::min) / workers_on_machine))
    }

    pub fn oom_kills(&self) -> anyhow::Result<u64> {
        let file = if self.memory == self.unified { "memory.events" } else { "memory.oom_control" };
        read_number(&self.memory, file, "oom_kill ")
    }

    /// How often its own limit on memory has been in the way. Version 1 also counts the times that dropping caches was enough.
    pub fn memory_limit_hits(&self) -> u64 {
        let counts: &[_] = match self.memory == self.unified {
            true => &[("memory.events.local", "oom ")],
            false => &[("memory.failcnt", ""), ("memory.memsw.failcnt", "")],
        };
        counts.iter().flat_map(|(file, label)| read_number(&self.memory, file, label)).sum()
    }

    pub fn cpu_time(&self) -> anyhow::Result<Duration> {
        read_number(&self.unified, "cpu.stat", "usage_usec ").map(Duration::from_micros)
    }

    fn ensure_empty(&self) -> anyhow::Result<()> {
        ensure!(read_number(&self.unified, "cgroup.events", "populated ")? == 0, "it has processes");
        Ok(())
    }

    /// Makes a dead sandbox's cgroup ready for the next, unless that one would be blamed for anything of the last.
    fn refresh(&self) -> anyhow::Result<()> {
        self.ensure_empty()?;
        ensure!(self.oom_kills()? == 0 && self.memory_bytes()? <= MAX_LEFT_BEHIND, "it has been used hard");
        ensure!(self.socket_bytes() == 0, "its connections are still sending");
        self.lift_swap_limit()?;
        self.set_frozen(false)
    }

    /// Version 1 would refuse to raise the limit on memory above this one.
    fn lift_swap_limit(&self) -> anyhow::Result<()> {
        const FILE: &str = "memory.memsw.limit_in_bytes";
        if self.memory.join(FILE).exists() { write(&self.memory, FILE, -1) } else { Ok(()) }
    }

    /// Where it is beneath `ancestor`.
    pub fn path_from(&self, ancestor: &Self) -> &Path {
        let rest = self.unified.as_os_str().as_bytes().strip_prefix(ancestor.unified.as_os_str().as_bytes());
        OsStr::from_bytes(rest.and_then(|it| it.strip_prefix(b"/")).expect("it is beneath that cgroup"))
            .as_ref()
    }

    /// Its directories in version 2, and in the hierarchy that has the controller of pids.
    pub fn dirs_for_killing(&self) -> [PathBuf; 2] {
        [self.unified.clone(), self.pids.clone()]
    }

    fn child(&self, name: &str) -> Self {
        let [unified, cpu, memory, pids] =
            [&self.unified, &self.cpu, &self.memory, &self.pids].map(|dir| dir.join(name));
        Self { unified, cpu, memory, pids }
    }

    /// Each once. The CPU controller's is last, because a process that has joined it can be kept from running while it
    /// holds the kernel's cgroup lock.
    fn dirs(&self) -> Vec<&Path> {
        let all = [&self.unified, &self.memory, &self.pids, &self.cpu].map(PathBuf::as_path);
        (0..all.len())
            .filter(|&index| !all[index + 1..].contains(&all[index]))
            .map(|index| all[index])
            .collect()
    }
}

fn write(dir: &Path, file: &str, value: impl ToString) -> anyhow::Result<()> {
    let (path, value) = (dir.join(file), value.to_string());
    let written =
        File::options().write(true).open(&path).and_then(|mut file| file.write_all(value.as_bytes()));
    written.with_context(|| format!("writing {value} to {}", path.display()))
}

fn is_busy(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(std::io::Error::kind) == Some(std::io::ErrorKind::ResourceBusy)
}

fn read(dir: &Path, file: &str) -> anyhow::Result<String> {
    let path = dir.join(file);
    fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))
}

fn read_number(dir: &Path, file: &str, label: &str) -> anyhow::Result<u64> {
    let path = dir.join(file);
    let number = open_files::read(&path)
        .with_context(|| format!("reading {}", path.display()))?
        .lines()
        .find_map(|line| line.strip_prefix(label)?.trim_end_matches("kB").trim().parse().ok());
    number.with_context(|| format!("{file} lacks the number {label}"))
}
