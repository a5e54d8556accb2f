//! Starting [the guard](linux::guard), with all the protection that this machine allows it.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, PipeWriter, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use linux::cgroup::Cgroup;
use linux::guard::{Arguments, OVERRUN};
use linux::sys;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd, retry_on_intr};
use rustix::process::{self, Pid, PidfdFlags, Resource, Rlimit, WaitOptions};
use rustix::thread::UnshareFlags;
use serde::{Deserialize, Serialize};

use crate::{JailConfig, spawners};

const PROGRAM_NAME: &str = "lanternfish-guard";
const HIGHEST_REAL_TIME_PRIORITY: u64 = 99;
const LEAST_NICE: i32 = -20;

/// What keeps the guard at work on a machine that is short of memory or CPU.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Protection {
    pub is_memory_locked: bool,
    pub is_real_time: bool,
    pub is_spared_by_oom_killer: bool,
}

impl Protection {
    /// What may make the guard late, and how to mend that. The OOM killer can't: every sandbox dies with the guard.
    pub fn lacks(self) -> Option<String> {
        let memory = "its memory is not locked, which needs root or 8 MB in `ulimit -l`";
        let cpu = "it has no real-time priority, which needs root or `ulimit -r`, in a cgroup that allows it";
        let lacks = [(!self.is_memory_locked).then_some(memory), (!self.is_real_time).then_some(cpu)];
        let lacks: Vec<_> = lacks.into_iter().flatten().collect();
        (!lacks.is_empty()).then(|| lacks.join("; "))
    }
}

/// The worker's files that each guard gets.
pub(crate) struct GuardFiles {
    pub program: OwnedFd,
    pub table: OwnedFd,
    pub timer: OwnedFd,
}

/// One guard, with the spawners and sandboxes of its pid namespace.
pub(crate) struct Guard {
    pid: Pid,
    pub protection: Protection,
    /// Becomes readable when it has ended, and all in its namespace have.
    pub ended: OwnedFd,
    /// Hangs up before the guard's end kills any sandbox.
    pub hang_up: OwnedFd,
    /// The spawners take no order until this is closed.
    hold: Option<PipeWriter>,
}

/// Writes the program out. In memory it can't be paged out even if it can't be locked, unless the machine swaps.
pub(crate) fn program(fallback_dir: &Path) -> io::Result<File> {
    // `EXEC` is unknown before Linux 6.3. From then on, `vm.memfd_noexec` may forbid it.
    let in_memory = memfd_create(PROGRAM_NAME, MemfdFlags::CLOEXEC | MemfdFlags::EXEC)
        .or_else(|_| memfd_create(PROGRAM_NAME, MemfdFlags::CLOEXEC));
    let write_to = |path: &Path| {
        fs::write(path, linux::GUARD_PROGRAM)?;
        fs::set_permissions(path, PermissionsExt::from_mode(0o700))?;
        File::open(path)
    };
    let written = in_memory.map_err(Into::into).and_then(|file| write_to(crate::path_of(&file).as_ref()));
    written.or_else(|_| {
        let path = fallback_dir.join(PROGRAM_NAME);
        write_to(&path).and_then(|file| fs::remove_file(path).map(|()| file))
    })
}

impl Guard {
    /// Returns once the guard has all that a kill needs.
    pub fn start(jail_config: &JailConfig, orders: &[OwnedFd], files: &GuardFiles) -> anyhow::Result<Self> {
        let (hang_up, alive) = rustix::pipe::pipe()?;
        let (mut report, ready) = io::pipe()?;
        let (held, hold) = io::pipe()?;
        let [unified, pids] = jail_config.setup.cgroup.dirs_for_killing();
        let arguments = Arguments {
            table: files.table.as_raw_fd(),
            timer: files.timer.as_raw_fd(),
            alive: alive.as_raw_fd(),
            ready: ready.as_raw_fd(),
            unified,
            pids,
        };
        let mut keep = Vec::from(arguments.descriptors());
        keep.extend(orders.iter().chain([&jail_config.root, &files.program]).map(AsRawFd::as_raw_fd));
        keep.push(held.as_raw_fd());
        let pid_max = spawners::pid_max();
        let become_guard = || -> io::Result<Infallible> {
            // They come first, so that no sandbox inherits the guard's privileges.
            spawners::start_all(jail_config, orders, &held, pid_max)?;
            (&ready)
                .write_all(&[raise_priority(&jail_config.setup.cgroup).into(), escape_oom_killer().into()])?;
            raise_limit(Resource::Memlock);
            let passed_on: [BorrowedFd; 4] =
                [files.table.as_fd(), files.timer.as_fd(), alive.as_fd(), ready.as_fd()];
            passed_on.into_iter().try_for_each(|fd| fcntl_setfd(fd, FdFlags::empty()))?;
            let mut program = Command::new(crate::path_of(&files.program));
            Err(program.arg0(PROGRAM_NAME).args(arguments.to_words()).exec())
        };
        let pid = sys::fork(UnshareFlags::NEWPID, None, &keep, || {
            let Err(error) = become_guard();
            _ = writeln!(io::stderr(), "{PROGRAM_NAME}: {error}");
        })?;
        drop((alive, ready));
        let mut flags = [0; 3];
        report.read_exact(&mut flags).context("the guard ended as it began")?;
        let [is_real_time, is_spared_by_oom_killer, is_memory_locked] = flags.map(|flag| flag == 1);
        let protection = Protection { is_memory_locked, is_real_time, is_spared_by_oom_killer };
        let ended = process::pidfd_open(pid, PidfdFlags::empty())?;
        Ok(Self { pid, protection, ended, hang_up, hold: Some(hold) })
    }

    pub fn let_spawners_begin(&mut self) {
        self.hold = None;
    }

    /// Waits for its end, and says what that was unless it was an ordinary one.
    pub fn reap(self) -> io::Result<Option<&'static str>> {
        let ended = retry_on_intr(|| process::waitpid(Some(self.pid), WaitOptions::empty()))?;
        Ok(match ended.and_then(|(_, status)| status.exit_status()) {
            Some(0) => None,
            Some(OVERRUN) => {
                Some("killed every sandbox, because a run was not known to be dead when its lease had ended")
            }
            _ => Some("the guard has died, and every sandbox with it"),
        })
    }
}

/// Takes the highest that it may. Returns whether that is a real-time one.
fn raise_priority(sandboxes: &Cgroup) -> bool {
    let priorities =
        [HIGHEST_REAL_TIME_PRIORITY, raise_limit(Resource::Rtprio).min(HIGHEST_REAL_TIME_PRIORITY)];
    let try_real_time = || priorities.into_iter().any(|it| sys::run_in_real_time(it as i32).is_ok());
    if try_real_time() || sandboxes.leave_cluster_for_real_time() && try_real_time() {
        return true;
    }
    raise_limit(Resource::Nice);
    _ = (LEAST_NICE..0).find(|&nice| process::setpriority_process(None, nice).is_ok());
    false
}

fn escape_oom_killer() -> bool {
    fs::write("/proc/self/oom_score_adj", "-1000").is_ok()
}

/// Raises the soft limit to the hard one, and returns that.
fn raise_limit(resource: Resource) -> u64 {
    let most = process::getrlimit(resource).maximum;
    _ = process::setrlimit(resource, Rlimit { current: most, maximum: most });
    most.unwrap_or(u64::MAX)
}
