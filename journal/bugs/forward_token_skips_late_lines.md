# GetLogEvents' forward token skipped a batch that was stored after a newer one

**Showed:** A batch that was put in the stores with a time of sending 10 s before the token's never came by that token, though a fresh read had it. With one of two workers' clocks 8 s slow,
a reader of both workers' streams missed half of all lines, with or without faults (2,850 of 5,790 without).

**Cause:** The token was a place in the order of sending. A batch keeps its time of sending when it is sent again.

**Fix:** The token also marks how far each store had come (`logs/follow.rs`). A read leaves out what arrives beyond its marks, and the next adds each batch behind the token that no store had before its mark.
A repair's copy names the store, sequence number and time of its original, so it counts as that did. The token names up to eight batches that not all stores had yet. If one store alone had more, calls get 503 while it is down.
That holds for a token's first read too, which at first repeated such batches (75 lines for 60).
A further page is not read without a store that alone has one of the read's batches: the call waits for it, and gets 503 if it is down. Before, half a second's delay of that store ended the read, and the token skipped the rest (2 lines of 40 given).
[What a lost disk can still do](forward_token_repeats_after_a_lost_disk.md) is open.

Under the same load, two readers lost and repeated nothing in 32 runs of 5,000 to 11,000 lines: 24 with all three disks replaced in turn, 3 with each store down in turn, 3 with two stalled, and 2 with no fault.

**Tried:** A token of only each store's last time of arrival repeated lines with no fault at all (71 for 60), since a batch reaches the stores at different moments.

The first build of the present design missed one batch in 3 of 13 runs with the disks replaced. A store that came back in the middle of a call was read up to its old mark's sequence number, without the mark's time.
On a new disk that covered batches which had only just arrived, and the next read took them for given. `test_and_though_a_store_with_a_new_disk_answers_only_in_the_middle_of_a_call` failed with that build.

**Test:** `test_a_forward_token_gives_a_batch_that_is_sent_again_late` in `tests/test_log_store.py`, and the six that follow it.

**Cost:** A call asks the stores twice, or three times if a batch is late, and the first page of a read scans all that was stored since the last read, or in the last minute if there was none. On a busy machine, a poll at the end of a log took 28 to 37 ms for 20 to 23,
and six pages of 1 MB 1.5 to 2.4 s for 0.9 to 1.8. A slow store delays a call by a second, not half. Tokens are longer, and those of earlier releases get 400. A repair's copy has a header of some 35 bytes, which earlier releases ignore.

At first every page made that scan, so reading a backlog was quadratic. Now it is left out once the cursor is beyond all late batches. Pages among late batches still make it, and so do backward pages from a page that a forward token gave.
With a backlog of 90 MB, the first page takes 0.9 to 1.1 s for 0.5 to 0.6 before the marks, and each further one 0.3 s, as then. With the scan it took 0.7 to 1.0 s.
A page that a store misses in the middle of a read is read twice. The 503 lasts as long as that store is down, so for good if it never returns.
