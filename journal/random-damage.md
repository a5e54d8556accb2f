# Random damage to the stores, with twenty seeds

CI runs one seed of the first test and four of the second. These runs took twenty of each, on one machine at load averages of 40 to 280.
No seed was dropped or run again.

| Test | Commit | Seeds | Result |
|---|---|---|---|
| `tests/test_random_store_damage.py` (NATS) | c0fd0f0 | `LANTERNFISH_SEEDS`, 1 to 20 | All passed |
| The same, after [the repair of logs had changed](bugs/refill_reads_every_log_nine_times.md) | ec650ae | 1 to 20 | All passed |
| `test_random_damage_to_one_disk_after_another_loses_nothing` in `tests/test_etcd_damage.py` | c0fd0f0 | `DAMAGE_SEEDS=20`, which is 0 to 19 | All passed |
| The same, after the start gate had changed | b9a1637 | 0 to 19 | All passed |

At 7454c13 the first fails with four of the seeds 1 to 6, in a form that sleeps where it now waits for a scrub.
