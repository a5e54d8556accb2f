# A repaired event log was cut at the next restart

**Showed:** One bit flipped in a dead letter on each store in turn, after a clean stop. Each was repaired and called whole. After
a restart of the cluster all dead letters and all later events were gone.

**Cause:** After a clean stop NATS trusts its `index.db` and leaves a bad message in its file. Repairs and new events were
appended behind it. The next time that the server rebuilt its index, it cut the file at the bad message. Our tests only ever
killed stores, after which the cut comes before the repair.

**Fix:** The server is only given sound files. Before its streams are opened, `nats/blocks.rs` verifies the checksum of every
record, removes those that fail, and deletes the index. Sound records behind a bad one are kept if its length is intact, so damage
to different messages on all three stores at once usually loses nothing. A dispatcher reads back each copy that it makes before it
counts it.

**Test:** `tests/test_damaged_stores.py`: `test_a_repaired_log_outlasts_a_restart_of_every_store`, and
`test_damage_to_different_messages_on_every_store_at_once_loses_nothing`.

**Cost:** Reasoned, not measured: a start reads the whole disk twice, and repair and compaction read back what they write. We now
depend on the format of the pinned server's files, as the start gate does on etcd's. Every test that restarts a store would fail
if it changed.

**Tried:** Deleting the index alone. The server then drops the rest of the file, and refuses to open the stream at that try.
Searching for the next sound record after a bad length was rejected: the checksum's key is public, so a tenant could plant a
record in a payload.
