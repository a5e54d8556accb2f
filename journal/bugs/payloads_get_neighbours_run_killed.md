# A tenant's payloads got a neighbour's run killed

**Showed:** A tenant sent 150 invokes of 6 MB to a function with a slow init. On 800 MB, the kernel killed a neighbour's steady run in two
tries of four.

**Cause:** Events wait in the worker's own memory, which was counted as their tenant's and limited by nothing.

**Fix:** Once half of what was free at the last reading has come in, a tenant that has a sixteenth of the budget in payloads is refused.
The tenant's sandboxes were offered the same free memory, so [the bound was later made tighter](payloads_or_templates_get_steady_run_killed.md).

**Test:** `one_tenants_events_stop_at_what_is_free_and_anothers_still_come_in` in `crates/worker/src/payloads.rs`.

**Cost:** Such a tenant's large invokes get 503 sooner.
