# An upload failed on a busy bucket, and waited long for a hung one

**Found by:** It was on record in `journal/many-machines.md`: 64 uploads of 22 MB at once got 503 after 18 s.

**Cause:** A write had a total time, of 7 s and 0.5 s for each MB. That was too short for writes that share a store, and for 50 MB it was 32 s where 8 are promised if the bucket is down.

**Fix:** Beside each write to S3 runs a `HEAD` every second. The write fails when one of those has gone unanswered for 7 s, and otherwise has eight times as long for its bytes.

**Test:** `a_large_write_waits_for_a_busy_store_and_not_for_one_that_falls_silent`. The 64 uploads were not repeated. Eight of 5 MB at once, with each of three Garage nodes paused in turn, all succeeded within 4.6 s.

**Cost:** A deploy to a slow bucket waits longer for its 503.

A folder is watched in the same way (`nor_for_a_folder_that_does`). One that answers lookups and takes no write keeps its total time, since a probe that wrote would wait behind a slow disk's large writes.
Its test, `nor_for_a_folder_that_answers_lookups_and_takes_no_write`, is expected to fail.

**Not ours:** How fast Garage refills an emptied node is Garage's setting, which `docs/bucket.md` gives.

**A fault in that fix,** found by a model testing the operator's tools: with one Garage node dead and two hung, a deploy of 30 MB got 500 after 45 s. A refused connection made the probe fail in place of timing out, and only timeouts counted.
A write now ends when no probe has succeeded for 8 s, its spare ends with it, and a deploy stores for at most 35 s. The test is `nor_for_one_of_which_a_node_is_dead_and_the_rest_hang`.

## Many uploads while a node hangs

**Found by** a model reading this code. It was shown only in the crate's test.

**Cause:** A write can't be hedged, so a `HEAD` first finds an endpoint that answers. It left that in a counter which all of a node's calls share, and which each slow upload turned on for its spare.
So one upload could send another's write to the hung node, where it waited out its time.

**Fix:** A write goes through the endpoint that answered its own `HEAD`, and a spare turns nothing for others. The test is `other_calls_turn_no_write_to_an_endpoint_that_hangs`.

**Cost:** None that was measured. These are the slowest of 24 deploys of 12 MB at once, on three Garage nodes and a loaded machine, one run each. All succeeded.

| One node is paused | Before | After |
|---|---|---|
| Never | 4.4 s | 6.0 s |
| From the start | 8.5 s | 9.0 s |
| After 1 s | 7.0 s | 5.9 s |
| After 2 s | 3.5 s | 3.6 s |

**Left:** Uploads share the bucket, so those that together take it over 35 s get 503. A slow one is also sent again as a spare, which adds to that.
S3 shows no progress of a write, and a Garage node that waits for a hung peer still answers a `HEAD`, so a busy store looks like one for which the spare is needed. Having uploads take turns at the bucket was not built.
`a_store_that_is_only_busy_is_sent_no_spare` is expected to fail.
