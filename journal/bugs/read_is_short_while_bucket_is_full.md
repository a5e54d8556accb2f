# A read of a log was short while the bucket was full or slow

**Found by:** The audit, in which three reads lacked a line 3 s after its run, and a model testing the bucket.

**Showed:** With a full bucket, a read answered 200 without any line that had been printed since.

**Cause:** A read waited for slow appends, but went ahead after 10 s, at once if the last write had failed, and never knew of appends that waited for room on a folder's disk.
One write that fails on a hung Garage node is enough. The audit's records were not kept, so that this was its cause is likely and not shown.

**Fix:** Every waiting append counts, and a read that still has one in its range after 10 s gets 503, with the time until which the log is whole.

**Test:** `test_and_while_the_bucket_is_full_or_down`. It had asked for the short answer. It now asks for the refusal, and for the same lines from a read that ends at the time named.

**Cost:** While the bucket is full, a read needs an end time.

**What can't be fixed:** Lines that wait on a worker which no control node hears. That looks like an idle or dead worker, so reads would have to fail whenever one is down. They get a notice after a minute.

**Two gaps in that fix,** found by a model testing the operator's tools. A read whose 10 s ended between an append's timeout and its resend went ahead. So did the first read after an outage, since appends that were turned away at once had never counted.
A node now expects the resend of every append that it did not store, and the sequel of a full one, for 3 s, and dates each from its first try. A read that times out always fails. The tests are in `crates/function_logs/src/backlog.rs`.
A read can wait those 3 s for a worker that has died.

That model's script still got one short read in 18. By reading, an append that a second control node had taken could wait there for longer than the first expected it. The second now offers it to the first again every 1.5 s.
It still got one. A second node that had stored the waiting append waited for the lines behind it, which went to the first node as that came back. So a read that a later node has served is offered to the earlier ones again.
Only that script tests these two.

A token from before a missing segment could also be given back unchanged for ever, if none of the lines up to the gap were its own. It now moves to the gap, and gets 503 (`a_token_from_before_a_missing_segment_is_not_given_back_for_ever`).

A model testing stored data found that a holder which was paused during an outage answered at once on its return, since only the other node expected the resends. A node that finds it was paused now holds reads for 2 s
(`a_node_that_was_paused_gives_workers_time_to_come_back_before_it_reads`). One that was only cut off from a worker does not know, like one that never hears it.
