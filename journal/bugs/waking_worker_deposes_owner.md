# A worker that woke from a pause deposed a healthy owner

**Showed:** `test_no_small_function_depends_on_one_worker` failed once, at a load average of about 100. One of two workers woke, a takeover
followed, and the other was paused before it had reported to the new owner. So small functions got 503 until their timeouts.

**Cause:** An owner closes a link that has been silent for 1.5 s. A host took any closed link for a dead owner, and complained at once. Half
a roster is enough for a takeover, and the bid could be made before the new link was up.

**Fix:** For 300 ms after a pause of its own, a host does not take a closed link as evidence.

**Test:** `a_worker_that_wakes_to_a_closed_link_deposes_nobody` in `crates/proof/src/stories/routine.rs`, and the clause `own-pause-is-no-evidence`.

**Cost:** If the owner did die during such a pause, that host complains up to 300 ms later.
