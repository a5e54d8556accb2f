//! The processes of which every init is a fork.
//!
//! All inits map the same pages. Whenever the kernel looks up who uses one of them, as it does to reclaim or move
//! memory, it visits every init, and forks wait. With thousands of sandboxes a lone spawner spent most of its time
//! so. Several wait side by side.

use std::io::{self, PipeReader, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use linux::cgroup::Cgroup;
use linux::{message, sys};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{self, WaitOptions};
use rustix::thread::UnshareFlags;
use serde::{Deserialize, Serialize};

use crate::{BuildError, JailConfig, Protection, Ready, sandbox_init};

pub(super) const COUNT: usize = 8;
const PID_MAX: &str = "/proc/sys/kernel/pid_max";

#[derive(Serialize, Deserialize)]
pub struct SpawnRequest {
    /// Init's, and an ordinary runtime's too.
    pub cgroup: Cgroup,
    /// Makes the runtime a template, in this cgroup.
    pub template: Option<Cgroup>,
    /// Keeps a template from signalling the inits of its clones.
    pub confines_signals: bool,
}

/// The worker's ends of their sockets.
pub struct Spawners {
    /// The guard kills everything when this closes. The helper sends each new guard's pipe on it.
    lifeline: UnixStream,
    keeper: Mutex<Keeper>,
    orders: Vec<UnixStream>,
    next: AtomicUsize,
    /// Whether the kernel keeps their sandboxes from an eighth of the machine's pid numbers.
    pub leave_pid_numbers: bool,
    pub guard_protection: Protection,
}

/// The guard in whose pid namespace a sandbox lives. It is a pipe that hangs up before that guard's end kills any sandbox.
#[derive(Clone)]
pub struct Keeper(Arc<OwnedFd>);

impl Keeper {
    pub fn has_died(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Default::default())) == Ok(1)
    }

    fn receive(lifeline: &UnixStream) -> Option<Self> {
        Some(Self(message::receive_bytes(lifeline, &mut [0]).ok()?.1.pop()?.into()))
    }
}

impl Spawners {
    pub(super) fn new(lifeline: UnixStream, orders: Vec<UnixStream>, ready: &Ready) -> io::Result<Self> {
        let keeper = Keeper::receive(&lifeline).ok_or(io::ErrorKind::UnexpectedEof)?.into();
        lifeline.set_nonblocking(true)?;
        Ok(Self {
            lifeline,
            keeper,
            orders,
            next: AtomicUsize::new(0),
            leave_pid_numbers: ready.leaves_pid_numbers,
            guard_protection: ready.protection,
        })
    }

    /// The keeper of every sandbox that is alive now.
    pub fn keeper(&self) -> Keeper {
        let mut keeper = self.keeper.lock().expect("nothing panics while holding it");
        while let Some(successor) = Keeper::receive(&self.lifeline) {
            *keeper = successor;
        }
        keeper.clone()
    }

    /// Asks for an init, which will answer on `channel`. It may block.
    pub fn order(&self, order: &SpawnRequest, channel: BorrowedFd, output: BorrowedFd) -> io::Result<()> {
        let spawner = &self.orders[self.next.fetch_add(1, Ordering::Relaxed) % COUNT];
        message::send(spawner, order, &[channel, output])
    }
}

/// For pid 1 of a new namespace, before it becomes the guard. They take no order until `held` hangs up.
pub(super) fn start_all(
    jail_config: &JailConfig,
    orders: &[OwnedFd],
    mut held: &PipeReader,
    machines_pid_max: Option<u32>,
) -> io::Result<()> {
    sys::set_ignored(libc::SIGCHLD, false);
    sys::set_ignored(libc::SIGCONT, true);
    leave_pid_numbers(machines_pid_max);
    for orders in orders {
        let keep = [jail_config.root.as_raw_fd(), orders.as_raw_fd(), held.as_raw_fd()];
        sys::fork(UnshareFlags::empty(), None, &keep, || {
            if held.read_to_end(&mut Vec::new()).is_ok() {
                take_orders(jail_config, orders);
            }
        })?;
    }
    Ok(())
}

/// That of the caller's pid namespace.
pub(super) fn pid_max() -> Option<u32> {
    std::fs::read_to_string(PID_MAX).ok()?.trim().parse().ok()
}

/// Has the kernel keep all sandboxes from an eighth of the machine's pid numbers. No cgroup counts those that only a dead leader
/// holds, and a worker that is paused lowers no limit. Returns whether it will.
fn leave_pid_numbers(machines_pid_max: Option<u32>) -> bool {
    const OF_A_NEW_NAMESPACE: u32 = 1 << 22;
    // Before Linux 6.14 the file is the machine's in every namespace. A container may have made it read-only.
    machines_pid_max
        .filter(|&machines| machines < OF_A_NEW_NAMESPACE && pid_max() == Some(OF_A_NEW_NAMESPACE))
        .is_some_and(|machines| std::fs::write(PID_MAX, (machines / 8 * 7).to_string()).is_ok())
}

/// Tries that in a namespace like a guard's.
pub(super) fn can_leave_pid_numbers() -> io::Result<bool> {
    let machines_pid_max = pid_max();
    let try_it = || sys::exit((!leave_pid_numbers(machines_pid_max)).into());
    let child = sys::fork(UnshareFlags::NEWPID, None, &[], try_it)?;
    let ended = retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()))?;
    Ok(ended.is_some_and(|(_, status)| status.exit_status() == Some(0)))
}

/// A spawner only forks. All else that waits for a kernel lock happens in its children.
fn take_orders(jail_config: &JailConfig, orders: &OwnedFd) {
    sys::set_ignored(libc::SIGCHLD, true);
    while let Ok((order, [channel, output])) = message::receive(orders) {
        let channel = UnixStream::from(channel);
        if let Err(error) = spawn(jail_config, &order, &channel, output.as_fd()) {
            // With cgroup v2 this fork already counts against the tenant's pids.
            let error = anyhow::Error::from(error).context("starting a sandbox's init");
            // The worker may have lost interest.
            let _ = BuildError::of(&error).send(channel);
        }
    }
}

fn spawn(
    jail_config: &JailConfig,
    order: &SpawnRequest,
    channel: &UnixStream,
    output: BorrowedFd,
) -> io::Result<()> {
    let keep = [jail_config.root.as_raw_fd(), channel.as_raw_fd(), output.as_raw_fd()];
    let init = || sandbox_init::run(jail_config, order, channel, output);
    sys::fork(UnshareFlags::NEWPID, Some(&order.cgroup.open_unified()?), &keep, init).map(drop)
}
