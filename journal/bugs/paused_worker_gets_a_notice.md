# No bug: a worker that is only paused or cut off for a minute is announced

**Found by:** It was on record in `docs/logs.md`.

**What happens:** After a minute its functions' logs say "a worker that ran this function is out of reach, so the last lines that it printed there may be missing", and when it returns, that it "is back, and has kept this function's lines".

**Why that is right:** Both are true when they are written: while the worker is away, a read can lack its lines. Only a worker whose next life does not vouch for the last is called lost.
Until it returns, a paused worker and a dead one look the same to every other node. A log that said nothing of the first would say nothing of the second, and whatever is dropped must be announced.

**Test:** `functions_are_told_once_of_each_long_silence_of_their_worker_and_once_of_its_return`, and `test_a_worker_that_is_stopped_after_the_control_nodes_is_not_called_lost`.

**Cost:** None, since no code changed.
