//! Landlock's scope for signals. Linux has it from 6.12 on, unless Landlock is turned off.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::sync::LazyLock;

use crate::sys::check;

const ASK_FOR_VERSION: u32 = 1;
const FIRST_VERSION_WITH_SCOPES: libc::c_long = 6;
const SCOPE_SIGNAL: u64 = 1 << 1;

pub fn can_confine_signals() -> bool {
    // SAFETY: with this flag the kernel touches no memory.
    static VERSION: LazyLock<libc::c_long> = LazyLock::new(|| unsafe {
        libc::syscall(libc::SYS_landlock_create_ruleset, 0_usize, 0_usize, ASK_FOR_VERSION)
    });
    *VERSION >= FIRST_VERSION_WITH_SCOPES
}

/// From now on this thread and its descendants can signal only one another.
pub fn confine_signals() -> io::Result<()> {
    // The first two would restrict files and the network.
    let rules = [0, 0, SCOPE_SIGNAL];
    // SAFETY: the kernel only reads the rules, and the first call's result is a new descriptor.
    unsafe {
        let made = libc::syscall(libc::SYS_landlock_create_ruleset, &raw const rules, size_of_val(&rules), 0);
        let ruleset = OwnedFd::from_raw_fd(check(made)? as RawFd);
        check(libc::syscall(libc::SYS_landlock_restrict_self, ruleset.as_raw_fd(), 0)).map(drop)
    }
}
