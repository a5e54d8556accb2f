# A cold start outlasted its message's visibility

**Found by:** A model testing the triggers.

**Showed:** With an init of 17 s, a run of 19 s and a timeout of 20 s, a FIFO message ran twice.

**Cause:** A delivery was extended once, by the timeout, which leaves out the init.

**Fix:** It is extended again and again until its run ends. So is a queued event's note that it is running.

**Test:** `events_stay_hidden_through_a_slow_init_and_their_run` in `crates/event_source`.

**Cost:** One more call to SQS in a run that takes over half of its timeout.
