# The time that the tests take

**The problem.** `make test` took 32 minutes on 32 cores, and every cluster test needed a release build. The target is 20.

| Stage | Seconds | Runs |
|---|---|---|
| The release build and the runtimes | 424 | Together with the next three |
| Proofs; the crates' test programs; lint | 279; 331; 430 | |
| The crates' tests | 439 beside the clusters' | Alone |
| The clusters' tests, 14 at a time | 1,142, partly beside those and a build | Alone |

The previous release takes 22 minutes of CPU more, once on a machine.

| Tried | Result |
|---|---|
| A profile without LTO, with incremental builds | Kept as `quick`. A change to the lab rebuilds in 40 s, and one to `model` in two to four minutes |
| 14 clusters at once, not 10 | Kept. Tests mostly wait: the load average is about 50, and a third of the cores idle |
| The crates' tests beside the clusters' | **Dropped.** The whole took 26 minutes, but a test of sandboxes failed in each of two runs, both times on a machine that also ran other builds |
| The lab's tests first, since they are the longest | **Dropped.** With the row above, the load passed 200, and `test_failover` [starved](flaky-tests.md) |
| Starting only the roles that a test needs | Not built. A start takes about 5 s, of which 2.5 are a wait for the first owner, which fewer roles would not shorten |

**The target is missed.** The clusters' tests add up to about 16,000 s, so 20 minutes would take over 20 at once after the build. They would have to wait less: for elections, for leases to lapse, and for upgrades.

Two tests were wrong. `test_a_worker_leaves_debians_kernel_untainted` had failed in CI for want of Debian's kernel, which its old mark hid.
`test_and_while_the_bucket_is_full_or_down` could fill the disk between a run's lines and its REPORT, and the log is then rightly whole only until just before those lines. It now waits for the reports first, and asserts the same.
