# A running store dropped events, and nobody noticed

**Showed:** One bit flipped under each running store in turn. Each cut its file at its next write and stayed "whole". When the
dispatchers restarted, all dead letters were gone.

**Cause:** A dispatcher read a log once for each connection, and the server drops damaged messages without closing any. Nothing
read events from the disk again.

**Fix:** The warden scrubs the disk (`nats/scrub.rs`): it verifies every checksum past the page cache, and compares the number of
messages in the files with the server's. Every second it also looks for a file that the server has cut. On any finding it
disconnects all clients, closes the streams, mends the files and reopens them, so dispatchers and control nodes read that store
afresh. Besides, a dispatcher checks every second that its log has lost no start, end or entry.

**Test:** `tests/test_damaged_stores.py`: `test_damage_under_a_running_store_is_repaired`.

**Cost:** Reasoned: up to 16 MB/s of reads on each store, a fifth of the time on a small one. A store is out of service while it
is mended, also after a failed write. Damage still goes unseen until the scrub gets there, which takes about two hours for 100 GB.
A file of code that is deleted under a running server, and that the server misses before the scrub does, waits for control's daily
check.
