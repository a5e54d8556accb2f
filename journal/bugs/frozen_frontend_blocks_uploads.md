# A frozen front-end blocked uploads through the others

**Showed:** After one front-end froze in mid-upload, the tenant's uploads through another hung for 45 s and got 500, until it
woke.

**Cause:** A control node read an upload's body with no timeout, while it held the tenant's turn and one of the node's eight. No
internal connection had TCP keep-alive, so a dead machine's were kept for ever.

**Fix:** `control/bodies.rs` gives up a body that makes no progress for 5 s, and the same front-end's other bodies after 250 ms,
until that front-end calls again. Bodies of up to 256 KiB are read before any turn. Every connection between nodes has keep-alive,
which ends it 30 s after its peer's machine has gone.

**Test:** `test_uploads_that_one_front_end_leaves_unfinished_do_not_block_those_of_another` in `tests/test_control_faults.py`.
Keep-alive has no test of its own.

**Cost:** An upload whose front-end pauses for over 5 s gets 503, with nothing changed.
