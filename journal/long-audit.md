# The long audit, and a plant that it missed

[The long audit](../audit/README.md#long) began as a script outside the project. Its first two rounds of faults, its load and its 41 checks were kept as they were. The
half-alive faults come after them, with random numbers and a tenant of their own, so that a seed that once found a bug still deals the same faults.

On the saved record of seed 33381 (`977df16`, 44,509 calls) the new checks and the script's gave the same verdict on every case, with the same 48 violations.
The one difference is that `account_limits_hold` now judges every tenant, where it judged three.

## The missed plant

Twice a run ended with no verdict, because `a_timeout_is_true` had not noticed the violation that was planted for it.

**Cause:** The check leaves out a call that spans a stall of the recorder. The plant turned an early success into a timeout that was answered at
time 10¹², so it spanned every later stall, and any one of them excused it. The thread that notes stalls also went on during judging, and added to the very list that
was being judged. So on a busy machine the plant could be missed in the run, and noticed when the saved record was judged again. The saved record of seed 33381 has no stall,
and the script notices its plant; with one stall added after its last call, it does not. The other run's record was not examined. Real calls
were never affected, since they end when they are answered.

**Fix:** The check is unchanged. The plant now answers at the call's own deadline, as a real false timeout does, and chooses a call with no stall near it. The thread stops
with the recording, and only the saved file is judged. `test_a_later_stall_of_the_recorder_does_not_hide_a_false_timeout` holds this.

A plant that finds no place in the record used to pass, and now fails the run. And the plant for an account's limit is now in the account whose reservation moves.

## The scripts' names

That script was `faults_under_load`. At 7454c13 it failed with every seed, for three bugs: an account's limit could be passed, functions were blamed for the
platform's faults, and runs began late. [The list](README.md#bugs) has each. `make audit-calm` began as `unchecked_promises`, which tried the promises that
no other check reached. Neither is a bug of its own. [Their runs](audit-runs.md) are with the audit's.

## A check that was wrong

With seed 41927, `a_long_event_is_not_started_again_early` was broken once, though no dispatcher had failed. An event's handler began 1.19 s after it was sent, was killed at its timeout of 3 s, and began again at 4.09 s.
The check counted the timeout from the handler's beginning, where [it includes a cold start](../docs/events.md). It now allows a second run sooner only if the first was a cold start, was cut short, was last heard before it, and the whole timeout has passed since the event was sent.
