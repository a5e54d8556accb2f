# A failing topic's backlog stopped other mappings, and other tenants'

**Found by:** A model testing the triggers.

**Showed:** Beside a topic of 32 partitions whose function threw, the account's queue was not polled, and said `OK`. With 56
compressed partitions, nor was another tenant's.

**Cause:** A lane kept all that it had fetched while it retried. Room was checked before an answer came, and not as it was
unpacked, so one tenant could pass the point at which the others' guarantee ends.

**Fix:** Room is checked at each record. Records beyond a batch are kept only within half of the tenant's share. A batch that
fails keeps only itself, or beyond that half nothing, and is fetched again. A mapping that holds no other batch may always gather
one, up to the tenant's hard limit. A mapping reads 8 MiB of long answers at a time. A wait for memory is shown as a problem.

**Test:** `test_a_failing_topics_backlog_holds_up_neither_its_other_partitions_nor_a_queue` in `tests/test_mapping_progress.py`.
Also the tests of `budget.rs`.

**Cost:** Under pressure records are fetched more than once, and batches are smaller.
