//! Has the allocator give freed memory back to the kernel. See `journal/allocator.md`.

use model::Role;

/// A huge page stays resident while any part of it is in use, and each thread's heap pins a few. So only roles whose
/// few threads work on a large heap keep them.
pub fn configure(role: Role) {
    const MIN_PURGE_KB: i64 = 64;
    if !matches!(role, Role::Frontend | Role::Placement) {
        _ = linux::sys::disable_huge_pages();
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, MIN_PURGE_KB);
    }
}

/// Releases the memory that has been free for some seconds. By itself the allocator does that only while it is busy.
pub fn purge() {
    mimalloc::collect(false);
}
