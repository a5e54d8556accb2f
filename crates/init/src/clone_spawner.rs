//! The process of which the inits of one template's clones are forks.
//!
//! A template can fork only into a pid namespace beneath its own, and can enter only namespaces that belong to its
//! user namespace. So this process lives in both, where it has every capability. It takes orders only from the worker.
//!
//! Building a clone takes the kernel's cgroup, mount and network locks, which other tenants' starts need. So this process
//! is outside its tenant's CPU cgroup, where it could be kept from running while it held them.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;

use anyhow::Context;
use linux::{message, sys};
use rustix::mount::{self, UnmountFlags};
use rustix::process::{self, DumpableBehavior, Pid, PidfdFlags};
use rustix::thread::{self, ThreadNameSpaceType, UnshareFlags};

use crate::BuildError;
use crate::clone_init;
use crate::clone_init::Inheritance;

/// Called by the template's init, while it is still privileged. `builders` is the membership file of the CPU cgroup to join.
pub(super) fn start(
    template: Pid,
    orders: OwnedFd,
    builders: OwnedFd,
    inheritance: &Inheritance,
) -> std::io::Result<()> {
    let template = process::pidfd_open(template, PidfdFlags::empty())?;
    let keep =
        [&inheritance.descriptors()[..], &[&orders, &template, &builders].map(AsRawFd::as_raw_fd)].concat();
    sys::fork(UnshareFlags::empty(), None, &keep, || take_orders(&orders, &template, builders, inheritance))
        .map(drop)
}

/// Each order is a clone's channel and output socket.
fn take_orders(orders: &OwnedFd, template: &OwnedFd, builders: OwnedFd, inheritance: &Inheritance) {
    sys::set_ignored(libc::SIGCHLD, true);
    let prepared = prepare(template, builders).context("preparing to clone");
    while let Ok((1, fds)) = message::receive_bytes(orders, &mut [0]) {
        let Ok([channel, output]) = <[OwnedFd; 2]>::try_from(fds) else { continue };
        let channel = UnixStream::from(channel);
        let keep = [&inheritance.descriptors()[..], &[channel.as_raw_fd(), output.as_raw_fd()]].concat();
        let init = || clone_init::run(inheritance, &channel, output.as_fd());
        let failure = match &prepared {
            Ok(()) => match sys::fork(UnshareFlags::NEWPID, None, &keep, init) {
                Ok(_) => continue,
                Err(error) => BuildError::of(&anyhow::Error::from(error).context("starting a clone's init")),
            },
            Err(error) => BuildError::of(error),
        };
        // The worker may have lost interest.
        let _ = failure.send(&channel);
    }
}

/// Takes a copy of the template's mounts, without its `/tmp` and `/proc`, and enters its user namespace.
fn prepare(template: &OwnedFd, builders: OwnedFd) -> std::io::Result<()> {
    rustix::io::write(builders, b"0")?;
    sys::unshare(UnshareFlags::NEWNS)?;
    mount::unmount("/tmp", UnmountFlags::DETACH)?;
    mount::unmount("/proc", UnmountFlags::DETACH)?;
    thread::move_into_thread_name_spaces(template.as_fd(), ThreadNameSpaceType::USER)?;
    Ok(process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}
