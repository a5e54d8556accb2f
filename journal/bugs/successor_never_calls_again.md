# A new owner whose call was lost never called again

**Showed:** In the simulator. A successor was cut from its hosts for a few seconds, while the old owner could not hear from etcd. The hosts went on
following the old owner, so no change was acknowledged, and callers that reached only the successor got 503, until the old owner heard from etcd.

**Cause:** An owner repeated its call only in answer to a heartbeat, and hosts that are content send those to their own owner alone.

**Fix:** It repeats the call twice a second to each host on its roster that has not reported.

**Test:** `a_successor_whose_call_was_lost_calls_again` in `crates/proof/src/stories/routine.rs`, and the clause `call-again`.

**Cost:** None.
