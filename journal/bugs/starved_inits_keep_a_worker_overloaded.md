# Starved inits kept a worker overloaded for good

**Showed:** One core served 30 invokes a second, at 75% of its capacity, with inits of a second's CPU. It was starved for eight seconds. For the 44 s that were then
watched, with nothing else on that core, nearly every invoke got `Sandbox.Timedout`. A sibling case, with shorter inits and longer runs, fell into that state with no starvation at all.

**Cause:** An init that used under 2% of a core was taken to be blocked, and gave its permit back. A starved one uses as little. So each new invoke began another, until none
could finish before its time was up. This may be what took [the failed audits](starved_machine_fails_invokes.md) to a load of nearly 300.

**Fix:** An init that has a runnable thread keeps its permit. The excess gets 503. In both cases most invokes then succeeded within 8 s of the starvation's end, and nearly all within 16 s.

**Test:** `test_no_more_starts_are_begun_for_inits_that_wait_for_a_core` in `tests/test_scarce_worker.py`.

**Cost:** The states of an init's threads are read when it seems blocked. On a starved worker more invokes get 503, and fewer time out.

**Bugs in the fix:** An init that waited once, as for a secret, and then computed had given its permit back for good, so the overload still fed itself. It now counts against its tenant again when it goes on.
Those that are begun while it waits still compete with it afterwards, but no more are added to them.
Starved prewarms also kept their permits, and so got another function of that tenant 503 (`test_a_tenants_busy_sandboxes_do_not_starve_the_building_of_its_next`). Only a start that an invoke awaits now keeps one.
And three inits that downloaded, at a tenth of a core, took their permits again for good, so that 7 of 20 other starts got 503. An init now takes one again only while it keeps wanting a core
(`test_inits_that_download_after_a_wait_keep_no_other_from_starting`).
