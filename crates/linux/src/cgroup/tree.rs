//! Making cgroups beneath the one that the worker was started in, and removing them again.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, bail, ensure};

use super::grant::Grant;
use super::janitor::{Janitor, Refresh, reset_connections_of};
use super::tmp_room::TmpRoom;
use super::{Cgroup, RunTimes, is_busy, read, write};

/// Processes and threads together.
pub const PIDS_PER_SANDBOX: u64 = 256;
/// The CPU weight of all sandboxes on a machine, where an ordinary process has 1. Every invoke waits for the platform's
/// event loops several times, so several workers' sandboxes must not outweigh them. A lower weight makes invokes cost more.
const SANDBOXES_CPU_WEIGHT: f64 = 1.0;
/// Names the cgroup in which a worker ran, since the next one may be started in another.
const RECORD_FILE: &str = "cgroup.json";
/// Version 2 gives controllers only to the children of a cgroup that has no processes, so they move here.
pub(super) const PROCESSES_LEAF: &str = "lanternfish-nodes";
pub(super) const TIMEOUT: Duration = Duration::from_secs(30);

const DELEGATION_ADVICE: &str = "a worker needs root, or a cgroup of its own with the cpu, memory and pids \
    controllers (systemd's Delegate=yes); see \"Without root\" in docs/security.md";

/// A cgroup that goes to the janitor when this is dropped, and before its parent does.
pub struct OwnedCgroup {
    cgroup: Cgroup,
    is_reusable: AtomicBool,
    /// The worker has killed its processes for a reason that is not the tenant's fault.
    pub killed_by_platform: AtomicBool,
    /// The worker has killed them because their sockets or locks held too much memory.
    pub killed_for_kernel_memory: AtomicBool,
    /// The worker has killed them because they used the room for `/tmp` as memory.
    pub killed_for_own_memory: AtomicBool,
    /// Whether the tenant has a CPU quota now. It is set only on a tenant's own cgroup.
    pub is_throttled: AtomicBool,
    /// How many invokes or inits are running in it. They are counted only on a sandbox's cgroup and on its tenant's.
    pub runs: AtomicU32,
    run_times: Mutex<RunTimes>,
    /// A run or a start has begun since the sampler last asked. This and the next four are only on a tenant's cgroup.
    has_worked: AtomicBool,
    /// The sampler wants to know at once when one does.
    pub wakes_sampler: AtomicBool,
    pub(super) grant: Grant,
    /// How many clones are being made.
    pub starts: AtomicU32,
    /// As of the tenant's last run, and zero before its first.
    pub concurrency_limit: AtomicU32,
    /// Only the worker's cgroup has one.
    sampler: OnceLock<thread::Thread>,
    is_sandbox: AtomicBool,
    /// How many sandboxes it is or contains.
    sandboxes: AtomicU64,
    /// What the worker holds in its own memory for this cgroup and its descendants.
    charged_bytes: AtomicU64,
    pub(super) tmp_room: TmpRoom,
    janitor: Arc<Janitor>,
    parent: Option<Arc<OwnedCgroup>>,
}

/// Some of the worker's own memory, which counts as a cgroup's until this is dropped.
pub struct Charge {
    cgroup: Arc<OwnedCgroup>,
    bytes: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.cgroup.counters().for_each(|counter| _ = counter.fetch_sub(self.bytes, Ordering::Relaxed));
    }
}

/// One invoke, which counts as running until this is dropped.
pub struct Running(Arc<OwnedCgroup>);

impl Drop for Running {
    fn drop(&mut self) {
        let mut times = self.0.run_times();
        times.took = Some(crate::now().saturating_sub(times.began));
        self.0.runs.fetch_sub(1, Ordering::Relaxed);
        self.0.tenant().runs.fetch_sub(1, Ordering::Relaxed);
    }
}

/// One clone, which counts as being made until this is dropped.
pub struct Starting(Arc<OwnedCgroup>);

impl Drop for Starting {
    fn drop(&mut self) {
        self.0.tenant().starts.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A command for starting a worker. Where systemd manages cgroup v2, a login session's cgroup is not the
/// user's to divide, so it asks systemd for one that is. The worker keeps the command's pid.
pub fn in_own_cgroup(program: &Path) -> Command {
    if !is_managed_by_systemd() {
        return Command::new(program);
    }
    let mut command = Command::new("systemd-run");
    command.arg(if rustix::process::geteuid().is_root() { "--system" } else { "--user" });
    command.args(["--scope", "--quiet", "--collect", "-pDelegate=yes", "-pTasksMax=infinity"]).arg(program);
    command
}

/// Whether the machine has only cgroup v2, and a systemd that takes this user's requests.
pub fn is_managed_by_systemd() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    let runtime_dir = if is_root { Some("/run".into()) } else { std::env::var_os("XDG_RUNTIME_DIR") };
    let has_manager = runtime_dir.is_some_and(|dir| Path::new(&dir).join("systemd/private").exists());
    has_manager && Path::new("/sys/fs/cgroup/cgroup.controllers").exists()
}

/// Makes the cgroup for all of a worker's sandboxes, once those of its predecessors in `state_dir` are dead.
pub fn make_root(state_dir: &Path, workers_on_machine: usize) -> anyhow::Result<Arc<OwnedCgroup>> {
    let base = Cgroup::of_this_process()?;
    let old_roots: Vec<_> =
        recorded(state_dir).iter().chain([&base]).flat_map(|base| base.roots_of(state_dir)).collect();
    old_roots.iter().try_for_each(Cgroup::empty_for_good)?;
    // On a busy machine, removing thousands of cgroups takes minutes.
    thread::Builder::new().name("old-cgroups".into()).spawn(move || {
        for error in old_roots.iter().filter_map(|root| root.remove().err()) {
            tracing::warn!("{error:#}");
        }
    })?;
    fs::write(state_dir.join(RECORD_FILE), serde_json::to_vec(&base)?)?;
    base.vacate_and_delegate().context(DELEGATION_ADVICE)?;

    let janitor = Janitor::start(workers_on_machine)?;
    // The last worker's guard may still be removing its own root, so the name is new each time.
    let name = format!("{}{:08x}", root_prefix(state_dir), rand::random::<u32>());
    let root = OwnedCgroup::new(base.child(&name), janitor, None);
    root.create().context(DELEGATION_ADVICE)?;
    root.delegate()?;
    root.set_cpu_weight(SANDBOXES_CPU_WEIGHT / workers_on_machine as f64)?;
    root.limit_total_memory(root.memory_around(0, workers_on_machine as u64).0)?;
    Ok(root)
}

/// Returns when no sandbox of an earlier worker in `state_dir` is alive.
pub fn remove_recorded(state_dir: &Path) -> anyhow::Result<()> {
    recorded(state_dir).iter().flat_map(|base| base.roots_of(state_dir)).try_for_each(|root| root.remove())
}

fn recorded(state_dir: &Path) -> Option<Cgroup> {
    // A record is cut short only by a crash before its cgroups were made, or by one of the whole machine.
    serde_json::from_slice(&fs::read(state_dir.join(RECORD_FILE)).ok()?).ok()
}

impl OwnedCgroup {
    pub fn add_tenant(self: &Arc<Self>, max_tasks: u64) -> anyhow::Result<Arc<Self>> {
        let tenant = self.add_child(max_tasks, Cgroup::ensure_empty)?;
        tenant.delegate()?;
        tenant.begin_without_grant()?;
        tenant.set_reusable(true);
        Ok(tenant)
    }

    /// For a template and its clones. It is never a vacated one, which would have a sandbox's limits.
    pub fn add_family(self: &Arc<Self>) -> anyhow::Result<Arc<Self>> {
        let family = self.create_child()?;
        family.delegate()?;
        Ok(family)
    }

    /// For our own processes that take the kernel's global locks on behalf of tenants. No tenant can keep them from running.
    pub fn add_builders(self: &Arc<Self>) -> anyhow::Result<Arc<Self>> {
        let builders = self.create_child()?;
        builders.raise_cpu_weight()?;
        Ok(builders)
    }

    pub fn add_sandbox(self: &Arc<Self>) -> anyhow::Result<Arc<Self>> {
        let sandbox = self.add_child(PIDS_PER_SANDBOX, Cgroup::refresh)?;
        sandbox.is_sandbox.store(true, Ordering::Relaxed);
        sandbox.and_ancestors().for_each(|cgroup| _ = cgroup.sandboxes.fetch_add(1, Ordering::Relaxed));
        sandbox.note_activity();
        Ok(sandbox)
    }

    /// All the memory that exists because of it: what the kernel counts, and what the worker has charged to it.
    pub fn total_memory_bytes(&self) -> u64 {
        self.memory_bytes().unwrap_or(0) + self.charged_bytes.load(Ordering::Relaxed)
    }

    /// The total and the available memory of the worker that it belongs to.
    pub fn memory_of_worker(&self) -> (u64, u64) {
        let root = self.and_ancestors().last().unwrap_or(self);
        root.memory_around(0, self.janitor.workers_on_machine as u64)
    }

    pub fn charge(self: &Arc<Self>, bytes: u64) -> Charge {
        self.counters().for_each(|counter| _ = counter.fetch_add(bytes, Ordering::Relaxed));
        Charge { cgroup: self.clone(), bytes }
    }

    pub fn run_times(&self) -> MutexGuard<'_, RunTimes> {
        self.run_times.lock().expect("nothing panics while holding it")
    }

    pub fn count_run(self: &Arc<Self>, began: Duration, allowed: Duration) -> Running {
        *self.run_times() = RunTimes { began, allowed, ..RunTimes::default() };
        self.runs.fetch_add(1, Ordering::Relaxed);
        self.tenant().runs.fetch_add(1, Ordering::Relaxed);
        self.note_activity();
        Running(self.clone())
    }

    pub fn count_start(self: &Arc<Self>) -> Starting {
        self.tenant().starts.fetch_add(1, Ordering::Relaxed);
        Starting(self.clone())
    }

    /// Whether a tenant has runs or starts, or has had any since the last call.
    pub fn take_activity(&self) -> bool {
        self.has_worked.swap(false, Ordering::Relaxed)
            || self.runs.load(Ordering::Relaxed) + self.starts.load(Ordering::Relaxed) > 0
    }

    pub fn set_sampler(&self, sampler: thread::Thread) {
        self.sampler.get_or_init(|| sampler);
    }

    fn note_activity(&self) {
        let tenant = self.tenant();
        tenant.has_worked.store(true, Ordering::Relaxed);
        if tenant.wakes_sampler.load(Ordering::Relaxed) {
            tenant.parent.as_ref().and_then(|root| root.sampler.get()).inspect(|sampler| sampler.unpark());
        }
    }

    pub fn sandboxes(&self) -> u64 {
        self.sandboxes.load(Ordering::Relaxed)
    }

    /// The tenant's cgroup that this one is in, which is a child of the worker's.
    pub fn tenant(&self) -> &Self {
        self.and_ancestors().filter(|cgroup| cgroup.parent.is_some()).last().unwrap_or(self)
    }

    /// The outermost of [those within its tenant's](Self::within_tenant).
    pub fn family_or_self(self: &Arc<Self>) -> &Arc<Self> {
        self.parent.as_ref().filter(|parent| !std::ptr::eq(&***parent, self.tenant())).unwrap_or(self)
    }

    /// This one, and those between it and its tenant's.
    pub fn within_tenant(&self) -> impl Iterator<Item = &Self> {
        self.and_ancestors().take_while(|cgroup| !std::ptr::eq(*cgroup, self.tenant()))
    }

    pub fn and_ancestors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |cgroup| cgroup.parent.as_deref())
    }

    fn counters(&self) -> impl Iterator<Item = &AtomicU64> {
        self.and_ancestors().map(|cgroup| &cgroup.charged_bytes)
    }

    /// It blocks, and is for the whole worker.
    pub fn reset_connections_of_the_dead(&self) {
        self.janitor.reset_connections();
    }

    /// Whether another may have this cgroup afterwards. Until this is called, none may.
    pub fn set_reusable(&self, is_reusable: bool) {
        self.is_reusable.store(is_reusable, Ordering::Relaxed);
    }

    fn add_child(self: &Arc<Self>, pids: u64, refresh: Refresh) -> anyhow::Result<Arc<Self>> {
        if let Some(vacant) = self.janitor.reclaim(self, refresh) {
            return Ok(Self::new(vacant, self.janitor.clone(), Some(self.clone())));
        }
        let child = self.create_child()?;
        child.limit_tasks(pids)?;
        Ok(child)
    }

    fn create_child(self: &Arc<Self>) -> anyhow::Result<Arc<Self>> {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let name = MADE.fetch_add(1, Ordering::Relaxed).to_string();
        let child = Self::new(self.child(&name), self.janitor.clone(), Some(self.clone()));
        child.create()?;
        if self.parent.is_some() && std::ptr::eq(&**self, self.tenant()) {
            child.set_oom_killer(true)?;
        }
        Ok(child)
    }

    fn new(cgroup: Cgroup, janitor: Arc<Janitor>, parent: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            cgroup,
            is_reusable: false.into(),
            killed_by_platform: false.into(),
            killed_for_kernel_memory: false.into(),
            killed_for_own_memory: false.into(),
            is_throttled: false.into(),
            runs: 0.into(),
            run_times: Mutex::default(),
            has_worked: false.into(),
            wakes_sampler: false.into(),
            grant: Grant::default(),
            sampler: OnceLock::new(),
            starts: 0.into(),
            concurrency_limit: 0.into(),
            is_sandbox: false.into(),
            sandboxes: 0.into(),
            charged_bytes: 0.into(),
            tmp_room: TmpRoom::default(),
            janitor,
            parent,
        })
    }
}

impl Deref for OwnedCgroup {
    type Target = Cgroup;

    fn deref(&self) -> &Cgroup {
        &self.cgroup
    }
}

impl Drop for OwnedCgroup {
    fn drop(&mut self) {
        self.give_up_room_for_tmp();
        if *self.is_sandbox.get_mut() {
            self.and_ancestors().for_each(|cgroup| _ = cgroup.sandboxes.fetch_sub(1, Ordering::Relaxed));
        }
        self.janitor.take_over(self.cgroup.clone(), *self.is_reusable.get_mut());
    }
}

impl Cgroup {
    /// Kills whatever is in it or beneath it, and waits until that is dead.
    pub fn remove(&self) -> anyhow::Result<()> {
        if self.socket_bytes() > 0 {
            reset_connections_of(std::slice::from_ref(self));
        }
        self.lift_cpu_limit_for_removal();
        let began = Instant::now();
        while let Err(error) = self.dirs().into_iter().try_for_each(remove_tree) {
            if error.kind() != io::ErrorKind::ResourceBusy || began.elapsed() > TIMEOUT {
                return Err(error).with_context(|| format!("removing {}", self.unified.display()));
            }
            // This fails if someone else has just removed it.
            let _ = self.kill();
            thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// Returns when all that was in it or beneath it is dead. Whatever a dying spawner still puts there is frozen.
    fn empty_for_good(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        while let Err(error) =
            self.set_frozen(true).and_then(|()| self.kill()).and_then(|()| self.ensure_empty())
        {
            // The last worker's guard is removing it meanwhile.
            if !self.unified.try_exists()? {
                break;
            }
            if began.elapsed() > TIMEOUT {
                return Err(error.context(format!("emptying {}", self.unified.display())));
            }
            thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    fn create(&self) -> anyhow::Result<()> {
        let create = |dir: &Path| fs::create_dir(dir).with_context(|| format!("creating {}", dir.display()));
        self.dirs().into_iter().try_for_each(create)
    }

    fn roots_of(&self, state_dir: &Path) -> Vec<Self> {
        let prefix = root_prefix(state_dir);
        let entries = self.dirs().into_iter().flat_map(fs::read_dir).flatten().flatten();
        let names: BTreeSet<_> = entries.filter_map(|entry| entry.file_name().into_string().ok()).collect();
        names.iter().filter(|name| name.starts_with(&prefix)).map(|name| self.child(name)).collect()
    }

    pub(super) fn of_this_process() -> anyhow::Result<Self> {
        let proc = Path::new("/proc/self");
        let (memberships, mounts) = (read(proc, "cgroup")?, read(proc, "mountinfo")?);
        let Some(unified) = locate("", &memberships, &mounts) else {
            bail!("cgroup v2 is not mounted; try `mount -t cgroup2 none /sys/fs/cgroup/unified`");
        };
        let offered = read(&unified, "cgroup.controllers")?;
        let find = |controller| {
            let in_unified = offered.split_whitespace().any(|name| name == controller);
            let dir = locate(controller, &memberships, &mounts).or(in_unified.then(|| unified.clone()));
            dir.with_context(|| format!("this cgroup has no {controller} controller; {DELEGATION_ADVICE}"))
        };
        Ok(Self { cpu: find("cpu")?, memory: find("memory")?, pids: find("pids")?, unified })
    }

    /// Lets its children use those of our controllers that are in version 2.
    pub(super) fn delegate(&self) -> anyhow::Result<()> {
        let controllers = [(&self.cpu, "+cpu "), (&self.memory, "+memory "), (&self.pids, "+pids ")];
        let unified = controllers.into_iter().filter(|(dir, _)| **dir == self.unified);
        match unified.map(|(_, word)| word).collect::<String>() {
            none if none.is_empty() => Ok(()),
            words => write(&self.unified, "cgroup.subtree_control", words),
        }
    }

    pub(super) fn vacate_and_delegate(&self) -> anyhow::Result<()> {
        let (leaf, began) = (self.unified.join(PROCESSES_LEAF), Instant::now());
        while let Err(error) = self.delegate() {
            ensure!(is_busy(&error) && began.elapsed() < TIMEOUT, error);
            fs::create_dir_all(&leaf)?;
            for pid in read(&self.unified, "cgroup.procs")?.lines() {
                // It may have exited. If it is still here, so will the error be.
                let _ = write(&leaf, "cgroup.procs", pid);
            }
        }
        // Memory that is protected for the worker would otherwise be shared with its sandboxes, or lost. Version 1 has none.
        if let Ok(protected) = read(&self.unified, "memory.min") {
            _ = write(&leaf, "memory.min", protected.trim());
        }
        Ok(())
    }
}

/// Our directory in the version 1 hierarchy of a controller, or with `""` in the unified one. A leaf for processes stands for its parent.
fn locate(controller: &str, memberships: &str, mounts: &str) -> Option<PathBuf> {
    let lists = |names: &str| names.split(',').any(|name| name == controller);
    let ours = memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        lists(controllers).then_some(Path::new(path))
    })?;
    mounts.lines().find_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [_, _, _, root, mount_point, .., kind, _, options]
            if (kind == "cgroup2" && controller.is_empty()) || (kind == "cgroup" && lists(options)) =>
        {
            let mut dir = Path::new(mount_point).join(ours.strip_prefix(root).ok()?);
            if dir.ends_with(PROCESSES_LEAF) {
                dir.pop();
            }
            Some(dir)
        }
        _ => None,
    })
}

pub(super) fn remove_tree(dir: &Path) -> io::Result<()> {
    let removed = fs::remove_dir(dir).or_else(|_| {
        for entry in fs::read_dir(dir)?.flatten() {
            if entry.file_type()?.is_dir() {
                remove_tree(&entry.path())?;
            }
        }
        fs::remove_dir(dir)
    });
    // Someone else may be removing it too.
    removed.or_else(|error| if dir.exists() { Err(error) } else { Ok(()) })
}

fn root_prefix(state_dir: &Path) -> String {
    format!("lanternfish-{:016x}-", hash_of(state_dir))
}

pub(super) fn hash_of(path: &Path) -> u64 {
    let mut hasher = DefaultHasher::new();
    path.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn controllers_are_found_in_a_container_that_sees_part_of_a_shared_hierarchy() {
        let memberships = "3:cpuset:/\n2:cpu,cpuacct:/docker/1/app\n0::/app\n";
        let mounts = "1 0 0:1 / /cg/cpuset rw - cgroup cgroup rw,cpuset\n\
            2 0 0:2 /docker/1 /cg/cpu rw shared:7 - cgroup cgroup rw,cpu,cpuacct\n\
            3 0 0:3 / /cg/unified rw - cgroup2 cgroup2 rw\n";
        assert_eq!(locate("cpu", memberships, mounts), Some("/cg/cpu/app".into()));
        assert_eq!(locate("", memberships, mounts), Some("/cg/unified/app".into()));
        assert_eq!(locate("memory", memberships, mounts), None);
    }

    #[test]
    fn a_run_that_begins_and_ends_between_two_samples_makes_only_its_tenant_active() {
        let janitor = Janitor::start(1).unwrap();
        let never_made = Cgroup::of_this_process().unwrap().child("never-made");
        let within = |parent| OwnedCgroup::new(never_made.clone(), janitor.clone(), parent);
        let root = within(None);
        let (tenant, neighbour) = (within(Some(root.clone())), within(Some(root)));
        let clone = within(Some(within(Some(tenant.clone()))));

        drop(clone.count_run(Duration::ZERO, TIMEOUT));

        assert!(tenant.take_activity() && !neighbour.take_activity());
        assert!(!tenant.take_activity(), "it has been idle since");
    }
}
