# A Kafka record that always fails, or is too large for an invoke, holds up its partition

Open.

**Found by:** It was on record in the manual.

**Cause:** An offset is committed only after its record's run has succeeded, and retry limits and failure destinations are
refused.

**Done:** A record that is large or costly to filter holds nothing up. A partition that is held up is shown as a problem, with its
true lag. A new filter that leaves the record out frees it, as does moving the group's offset while the mapping is disabled.

**Why the default can't change:** P131 says that an offset is committed only after its record's run has succeeded, and that a partition's
records first run in order. Kafka keeps one offset for a partition, so committing any later record commits this one.

- A record that is too large never runs, so no later one may: that would break the order.
- Past one that always fails, later records could run with nothing committed. Every takeover would then repeat all of them, without
  bound. Nor can a poller tell "always" from a database that is down for an hour, after which the record would take effect after
  its successors, where the manual promises order within a partition.

Lambda's default is the same. Only the tenant can give the record up, and can today, in the two ways above. Retry limits would be a third.

**Test:** `test_a_record_that_always_fails_holds_up_no_other` in `tests/test_mapping_progress.py`, expected to fail.
