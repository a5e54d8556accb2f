# A Kafka record that always fails, or is too large for an invoke, holds up its partition

Open.

**Found by:** It was on record in the manual.

**Cause:** An offset is committed only after its record's run has succeeded, and retry limits and failure destinations are
refused.

**Done:** A record that is large or costly to filter holds nothing up. A partition that is held up is shown as a problem, with its
true lag. A new filter that leaves the record out frees it, as does moving the group's offset while the mapping is disabled.

**Why it is open:** Skipping the record unasked would lose it. Letting the tenant ask is a feature, which was not built.

**Test:** `test_a_record_that_always_fails_can_be_given_up` in `tests/test_mapping_progress.py`, expected to fail.
