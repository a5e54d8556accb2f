# Unpacking zips of many files takes memory that is charged to no tenant

Open.

**Showed:** On a worker in a cgroup of 800 MB, a tenant called three to seven functions of 60,000 empty files each, and then did nothing.
A neighbour's run of 220 MB, which lived alone, was killed 8 times of 9. With eight zips of 99,000 long names, the worker's own memory
reached 575 MB and was still 508 MB after 45 s, and up to 11 of a neighbour's 12 cold starts got 503.

**Cause:** There are two. Each unpacked file leaves 1.4 kB of inode and dentry in the worker's own cgroup. `memory_around` takes that for used,
so `growth.rs` sets tenants' limits low, and the kernel kills at those without ever reaching the outer limit, where it would drop these caches.
And `LoadingRoom` counts only a zip's bytes, not its table of contents: two zips of 99,000 files raised the worker's peak by 416 MB. The allocator then keeps much of that.

**Fix:** Not fixed. A fix probably has to unpack in a process in the tenant's cgroup, so that both are charged to it, and limited.

**Test:** `test_a_neighbours_unpacked_files_leave_room_for_a_run` and `test_one_tenants_loads_take_at_most_128_mb_of_the_worker`, both expected to fail.

**Tried:** On cgroup v1:

| Attempt | Result |
|---|---|
| Count the worker's own kernel memory, beyond 5% of the limit, as available | The neighbour's run lived 23 times of 23, and a steady run outlived a quick hog, 2 of 2. But a tenant can pin its files' inodes by mapping them, and they stay charged to the worker. With 324 MB pinned, a hog reached the outer limit before its own, and a steady run of 120 MB was killed. Without the change that run lived, and the pinned memory was freed. Each was run once. Neither cgroup version tells pinned caches from others |
| `mimalloc::collect` after each large unpack | The cgroup's anonymous memory still rose to 225 MB |
| `mimalloc::collect` as each unpacking thread ends | After two large zips, the worker did not come back to within 128 MB of its size in a minute |

Having the kernel drop the caches was not built. Version 1 can do that only for the worker's cgroup with all beneath it, so any tenant could have every sandbox's cached files dropped.

**Cost:** None.
