# A chain through over 1,000 functions can be stopped before any has run 16 times

Open, beyond 1,000 functions. It began at 25.

**Showed:** A ring of 100 functions was stopped after 384 runs, when none had run more than 4 times.

**Cause:** The trace header had room for 24 functions' counts, and [further ones share them](long_loop_is_never_stopped.md).

**Fix:** It has room for 1,000. So a chain is stopped early only after 16,000 runs, one after another, through more functions than that.

**Tried:** No header is enough for every chain. To stop each function at exactly its 17th run takes a count for each, and a chain can meet any number, as functions
are created while it goes on. Even the 10,000 that an account may have at once take 120 KB, or 60 KB packed, where a front-end takes 32 KiB of headers and
Node's HTTP client 16. Forgetting counts, as we once did, leaves a real loop running for ever, which is worse. Counts that are kept outside the header would need
a durable write for each call of a chain that has outgrown the header, since a chain can wait in the queue; that was not built.

**Test:** `test_a_chain_through_many_functions_is_not_taken_for_a_loop` in `tests/test_calls_from_functions.py`, whose last case is expected to fail, and
`no_function_of_a_loop_runs_more_than_sixteen_times` in `crates/invoker`.

**Cost:** The header grows by up to 12 bytes for each function in a chain, to 12 KiB. What exceeds 512 bytes counts toward an event's size in the backlog. Beyond some 680 functions it passes the 8 KB that some other services take, and the AWS SDKs send it to those too. A real loop
through over 24 functions runs for longer before it is stopped.
