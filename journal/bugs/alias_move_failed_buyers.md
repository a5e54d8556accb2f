# An alias move in mid-sale once failed 12% of buyers

Fixed, as far as runs can show.

**Found by:** the lab's `alias-move`, [once](../starts-made-ahead.md#built-but-not-settled). Another run had failed one bystander.

**Cause:** Most likely open files, both times. A move holds two versions' sandboxes, about 4,500. The build that failed the buyers had a ledger of files with room for 3,900 to 4,300, and it also failed 11.6% of two sales' buyers.
The earlier one counted no files at all. Neither run's errors were kept, so this is arithmetic. That host also took 50 s of CPU, which [slows starts](slow_starts_refuse_buyers.md).

**Fix:** The ledger gave way to [seats that the files hold](../open-files.md#seats-that-the-files-hold), of which there are 5,280. Five moves at full size then failed nobody. Nor did one more before 0.4.0, whose p99 was 12 ms in the ramp.

**Test:** `test_two_sales_in_a_row_through_a_url_with_a_hotfix`, which is small, and `crates/scheduler/tests/partition/alias_moves.rs`.

**Cost:** A worker has only as many seats as its open files hold.
