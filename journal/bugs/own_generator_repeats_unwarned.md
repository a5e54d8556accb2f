# A generator of the function's own repeated in clones

**Open** in part. A seed that comes neither from a generator nor [straight from the clock](clock_and_native_seeds_repeat.md) is not noticed.
`test_a_seed_that_is_taken_from_the_time_of_a_new_file_differs_in_clones` is expected to fail. Nor is a seed that one priming call keeps from a timestamp
that every call takes (`test_a_seed_that_priming_kept_from_one_calls_timestamp_differs_in_clones`). Refusing those would end priming for every handler that looks at the time, the lab's checkouts among them. The rest is fixed, as follows.

**Showed:** `random.Random(seed)` gave the same numbers in four of four clones when its seed came from the clock, `os.getrandom` or `ssl.RAND_bytes`. So did an open `/dev/urandom`.

**Cause:** Any explicit seed was taken for a constant, and only `os.urandom` was watched.

**Fix:** Giving a seed or a state counts as a draw, as do those two functions and opening the device. A generator that has no seed is seeded again in each clone.

**Test:** `a_python_draw_prevents_cloning_until_it_is_accepted` and `a_generator_that_was_given_no_seed_differs_in_each_clone`, in the sandbox crate.

**Cost:** A constant seed also causes a fallback, until it is accepted.

**Tried:** The usual sources are now watched. What remains is a seed from a file's time, `time.strftime`, CPU time, an address, a `vm` context's clock, WASI, `cffi`, or a server, or from a function that also serves timestamps, such as
botocore's clock. Single routes could be added, but no rule closes them all. An import that fetches a seed and one that fetches a setting make the same calls, and differ only in what their author means by the number. To refuse both
is to refuse every import that reads a file or calls a service, which is what `SnapStart` is for. That is why the tenant must choose it.
