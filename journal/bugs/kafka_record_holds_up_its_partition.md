# A Kafka record that was too large for an invoke held up its partition

Fixed up to 32 MiB.

**Found by:** It was on record in the manual.

**Cause:** An offset is committed only after its record's run has succeeded, and a record of over about 4.5 MiB made an event of over 6 MiB.

**Fix:** Only front-ends need that limit. Such a record now runs alone, as a larger event. One of 31 MiB ran, in a function of 512 MB.

**What is left:** A producer's batch of over 32 MiB, once decompressed, still holds up its partition, and is shown as a problem. Kafka's default limit is 1 MB, compressed.
A higher bound would only move this: a few kB can unpack to any size, the dispatcher's memory is shared among tenants, and a link carries at most 64 MiB at once. Skipping the record would break P131.
The tenant can move the group's offset while the mapping is disabled.

**Test:** `test_a_record_that_is_too_large_for_a_clients_invoke_runs_alone` in `tests/test_mapping_progress.py`. With 33 MiB it is expected to fail.

**Cost:** Such a record takes up to 96 MiB of its tenant's share of a dispatcher while it runs.

## A record that always fails

It holds up its partition too, and must. P131 says that an offset is committed only after its record's run has succeeded, and that a partition's records first run in order. Kafka keeps one offset for a partition, so committing any later record commits this one.
Later records could run with nothing committed, but every takeover would then repeat all of them, without bound. Nor can a poller tell "always" from a database that is down for an hour, after which the record would take effect after its successors.
Lambda's default is the same. The partition is shown as a problem, with its true lag, and a new filter that leaves the record out frees it.

A test that expected the next record to run could never have passed. In its place, `test_a_record_that_always_fails_is_neither_committed_nor_overtaken_until_it_succeeds` checks the promise.
