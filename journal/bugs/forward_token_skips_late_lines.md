# GetLogEvents' forward token skips a batch that is stored after a newer one

Open.

**Showed:** A batch that was put in the stores with a time of sending 10 s before the token's never came by that token, though a fresh read had it. Read from the code, not seen: it arises when a stream's
lines and its reports land out of order after a stall, or when a request's ID is the stream and its retry runs on a worker with a slower clock. `lanternfish logs --follow` and the console show such a batch.

**Cause:** The token is a place in the order of sending. A batch keeps its time of sending when it is sent again.

**Tried:** The token was made of each store's last time of arrival, by which `--follow` goes. The late batch then came, but lines were repeated with no fault at all: 71 were given for 60 printed, since a
batch reaches the stores at different moments, and may do so during a read. After one store's disk was replaced, all 60 came once more. `--follow` drops repeats by their IDs. GetLogEvents' events have none, and a token
can't hold all that it has given. That was worse than the bug, and was undone.

A second attempt, of some 300 lines, kept the present token and added a mark of how far each store had come. A read left out what arrived beyond its marks, and the next added each batch behind the token that no
store had before its mark. A repair's copy carried its original's time of arrival, and the token named up to eight batches that only one store had. The test below passed. Under load, with one worker's clock 8 s slow,
no line was lost or repeated with no fault, with each store down in turn, or with two stalled. But with all three disks replaced within some six seconds, a reader missed about 50 of 5,500 lines in 3 of 13 runs.
In the one that was checked, a fresh read had them. The cause was not found, so the change was not kept.

Left to try: find that cause. Nothing shows that the design can't work.

**Test:** `test_a_forward_token_gives_a_batch_that_is_sent_again_late` in `tests/test_log_store.py`, expected to fail.

**Cost:** None.
