# A tenant that kept starting sandboxes was penalized as one that forks

**Showed:** On two cores, a busy tenant that kept starting clones was held to under its share when a neighbour's clones stalled. That
probably failed 7.2% of one sale's buyers at 13e24a1.

**Cause:** The evidence of forking was that the whole tenant's number of processes and threads kept changing, as it does in any sale.

**Fix:** The evidence is now one sandbox's: its number rose in eight of 80 rounds of one run or init, or by about 60. That is remembered for 30 s. An init's first 32 do not count, nor does a template that has begun to make clones.
So no number of starts, or of invokes that each use a few threads, brings the penalty. [Heavy forking, however honest, still
can](penalty_can_hit_honest_tenant.md).

**Test:** `test_a_neighbours_clones_cost_a_busy_tenant_no_more_than_its_share` in `tests/test_cpu_shares.py`, and
`a_loop_of_forks_is_heavy_and_a_start_or_a_thread_in_each_invoke_is_not` in `cpu_shares.rs`.

**Cost:** While the machine is full, one file is read in each round for each sandbox of a tenant that uses over a sixteenth of it. A penalty
begins about 100 ms later. A tenant that forks one child at a time in inits or in runs of under 200 ms, or in a template while it clones, escapes it, as one with many sleeping runs already could.

What this costs the hostile sale is not known. On a machine that other programs kept at a load of 40 to 250, 76% and 97% of the buyers failed
before the fix, 95% and 96% with a first form of it that noticed forks later, and 91% with it. A loop of forks on two cores is still penalized.
