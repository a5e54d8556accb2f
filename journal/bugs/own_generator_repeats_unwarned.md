# A generator of the function's own repeated in clones

**Showed:** `random.Random(seed)` gave the same numbers in four of four clones when its seed came from the clock, `os.getrandom` or `ssl.RAND_bytes`. So did an open `/dev/urandom`.

**Cause:** Any explicit seed was taken for a constant, and only `os.urandom` was watched.

**Fix:** Giving a seed or a state counts as a draw, as do those two functions and opening the device. A generator that has no seed is seeded again in each clone.

**Test:** `a_python_draw_prevents_cloning_until_it_is_accepted` and `a_generator_that_was_given_no_seed_differs_in_each_clone`, in the sandbox crate.

**Cost:** A constant seed also causes a fallback, until it is accepted.

Seeds [from the clock](clock_and_native_seeds_repeat.md), [from what follows it](indirect_clock_seeds_repeat.md) and [from priming](priming_keeps_a_seed.md) were fixed later. [Some remain](fetched_seed_repeats_in_clones.md).
