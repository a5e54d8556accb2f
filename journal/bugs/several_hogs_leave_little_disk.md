# Several tenants' long runs can leave a neighbour less than its share of the disk for code

Open. Beside three or more hogs, no fix is possible on a disk of twice the cache, without killing runs or leaving it empty. Beside two, a full share would fit, and leave the next tenant almost nothing.

**Showed:** Three tenants in turn start runs in all the code that they may load. A newcomer's zip of a quarter of the cache is then refused, though that is its share. Smaller ones load.

**Cause:** Code can't be removed while a run has it. [Each tenant may have 60% of what the others leave](running_code_outgrows_the_disk.md), so beside one, two, three and four such hogs a newcomer gets 60%, 24%, 10% and 4% of the cache.

**Fix:** None. If the nth tenant to arrive could always have 1/n of the cache and keep it, the disk would need 1 + 1/2 + 1/3 + ... caches, which has no bound.

**Test:** `known_issue_a_newcomer_gets_its_share_beside_three_hogs` in `crates/worker/src/code/cache/tests.rs`, expected to fail.

**Tried:** [Honouring every share](sleeping_runs_keep_neighbours_code_out.md): four hogs took 3.4 caches. On a disk of the documented size, even small loads then failed.
