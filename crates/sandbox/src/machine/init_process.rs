//! A sandbox's init as the worker holds it, and the receipts that it sends while it builds the sandbox.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, anyhow};
use init::Keeper;
use linux::{message, sys};
use model::limits;
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::UnixStream;

/// A sandbox's pid 1. The kernel ends it only after all the others.
pub(crate) struct Init {
    pidfd: AsyncFd<OwnedFd>,
    pub keeper: Keeper,
    /// Only a worker without root keeps them.
    network_figures: OnceLock<[OwnedFd; 2]>,
}

impl Init {
    pub fn new(pidfd: OwnedFd, keeper: Keeper) -> io::Result<Self> {
        Ok(Self { pidfd: sys::watch(pidfd)?, keeper, network_figures: OnceLock::new() })
    }

    /// Takes what came with its last receipt.
    pub fn keep_network_figures(&self, received: Vec<OwnedFd>) {
        if let Ok(figures) = received.try_into() {
            self.network_figures.get_or_init(|| figures);
        }
    }

    /// The sandbox's `/proc/net/sockstat`, and its `sock_diag` socket.
    pub fn network_figures(&self) -> io::Result<[OwnedFd; 2]> {
        if let Some([sockstat, sock_diag]) = self.network_figures.get() {
            return Ok([sockstat.try_clone()?, sock_diag.try_clone()?]);
        }
        let borrow = |fd| pidfd_getfd(self, fd, PidfdGetfdFlags::empty());
        Ok([borrow(init::SOCKSTAT_FD)?, borrow(init::SOCK_DIAG_FD)?])
    }

    pub fn kill(&self) {
        // This fails only if it is dead already.
        let _ = rustix::process::pidfd_send_signal(&self.pidfd, rustix::process::Signal::KILL);
    }

    pub async fn ended(&self) {
        // This fails only while the runtime shuts down.
        let _ = self.pidfd.readable().await;
    }

    /// Init loses its descriptors as it begins to end. The end itself waits for every other process in the sandbox.
    pub fn has_begun_to_end(&self) -> bool {
        let stderr = pidfd_getfd(self, libc::STDERR_FILENO, PidfdGetfdFlags::empty());
        matches!(stderr, Err(rustix::io::Errno::SRCH | rustix::io::Errno::BADF))
    }

    /// A `SIGKILL` stays pending until the process is reaped. One from inside the sandbox is never queued.
    fn has_pending_kill(&self) -> bool {
        let field = |path: String, name: &str| {
            let text = std::fs::read_to_string(path).ok()?;
            text.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().to_owned()))
        };
        field(format!("/proc/self/fdinfo/{}", self.pidfd.as_raw_fd()), "Pid:")
            .and_then(|pid| field(format!("/proc/{pid}/status"), "ShdPnd:"))
            .and_then(|pending| u64::from_str_radix(&pending, 16).ok())
            .is_some_and(|pending| pending & (1 << (libc::SIGKILL - 1)) != 0)
    }

    /// Whether its end is by `SIGKILL`. A no waits for that end. It fails if the kernel can't tell.
    pub async fn was_killed(&self) -> io::Result<bool> {
        if sys::wait_status(self)?.is_none() && self.has_pending_kill() {
            return Ok(true);
        }
        loop {
            match sys::wait_status(self)? {
                None => tokio::time::sleep(Duration::from_millis(1)).await,
                Some(status) => {
                    return Ok([libc::SIGKILL, init::channel::KILLED_EXIT_CODE << 8].contains(&status));
                }
            }
        }
    }
}

impl AsFd for Init {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pidfd.as_fd()
    }
}

impl Drop for Init {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Waits for init to say that it has done a step. Tenant code runs only after the last, so can't forge one.
pub(crate) async fn receipt(channel: &UnixStream) -> anyhow::Result<Vec<OwnedFd>> {
    let read = channel.async_io(Interest::READABLE, || read_receipt(channel));
    tokio::time::timeout(limits::INIT_TIMEOUT, read).await.context("building a sandbox")??
}

/// A receipt is one zero byte, perhaps with descriptors. Anything else is an error.
pub(super) fn read_receipt(channel: impl AsFd) -> io::Result<anyhow::Result<Vec<OwnedFd>>> {
    let mut text = [0; 1024];
    let (length, fds) = message::receive_bytes(&channel, &mut text[..1])?;
    if length == 1 && text[0] == 0 {
        return Ok(Ok(fds));
    }
    let rest = rustix::io::read(&channel, &mut text[1..]).unwrap_or(0);
    Ok(match length {
        0 => Err(anyhow!("the sandbox was killed while it was being built")),
        _ => Err(init::BuildError::parse(text[0], &text[1..][..rest]).into()),
    })
}
