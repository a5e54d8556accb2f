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
    // Its threads mostly free what others have allocated, and that is reused only once its page is looked at again.
    if role == Role::Control {
        mimalloc::option_set(mimalloc::sys::mi_option_generic_collect, 100);
        mimalloc::option_set(mimalloc::sys::mi_option_page_full_retain, 0);
        // Or a page that is reused for one small object keeps all that its last use touched.
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    }
}

/// Releases the memory that has been free for some seconds. By itself the allocator does that only while it is busy.
pub fn purge() {
    mimalloc::collect(false);
}
