# A chain through over 1,000 functions can be stopped before any has run 16 times

Open, beyond 1,000 functions, where any fix breaks another promise. It began at 25.

**Showed:** A ring of 100 functions was stopped after 384 runs, when none had run more than 4 times.

**Cause:** The trace header had room for 24 functions' counts, and [further ones share them](long_loop_is_never_stopped.md).

**Fix:** It has room for 1,000. So a chain is stopped early only after 16,000 runs, one after another, through more functions than that.

**Tried:** No header is enough for every chain. To stop each function at exactly its 17th run takes a count for each, and a chain can meet any number, as functions
are created while it goes on. Even the 10,000 that an account may have at once take 120 KB, or 60 KB packed, where a front-end takes 32 KiB of headers and
Node's HTTP client 16. So beyond some number of functions, counts in a header are either too high or too low. We modelled two rules that never count too high.
The table has the most runs that any one function had when its chain was stopped, which should be 16.

| Chain | A further function takes over the lowest count, as now | It is not counted | Nor that, but all counts start again after 16,000 runs, 32,000 and so on |
|---|---|---|---|
| A ring of 2,000 | 8 | 16 | 48 |
| 1,000 functions, then one that calls itself | 15 | Never stopped | 15,015 |

Both let a real loop run on, which is worse: a chain that is stopped early is told why, and can be allowed to recurse.

Counts outside the header can't keep both promises either. A chain's next call may reach any front-end, after any wait in the queue, so its counts would have to be in a store. Invokes must go on
while the stores are out. A call that can't read its counts then is refused, which is this bug again, or is let through, which lets a loop run. Nor could they ever be deleted safely, since nothing says that a chain has
ended. And a function writes its own header, so it can have each call overflow it: one sandbox made 360 such calls a second, which would be 4 MB a second to keep.

One design would fit. If each function had a stored number below 10,000, five bits for each would take 8.2 KiB, and a revision in the header would tell a reused number from an old one. But a front-end that is cut off from etcd
lacks new functions' numbers, and one that restarted meanwhile lacks nearly all. It would count those by name, as now. So that needs a new stored format, and leaves the bug for outages. It was not built.

**Test:** `test_a_chain_through_many_functions_is_not_taken_for_a_loop` in `tests/test_calls_from_functions.py`, whose last case is expected to fail, and
`no_function_of_a_loop_runs_more_than_sixteen_times` in `crates/invoker`.

**Cost:** The header grows by up to 12 bytes for each function in a chain, to 12 KiB. What exceeds 512 bytes counts toward an event's size in the backlog. Beyond some 680 functions it passes the 8 KB that some other services take, and the AWS SDKs send it to those too. A real loop
through over 24 functions runs for longer before it is stopped.
