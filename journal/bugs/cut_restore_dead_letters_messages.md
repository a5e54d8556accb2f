# Triggers ran half-restored tenants

**Found by:** A model testing the connectors.

**Showed:** A restore was killed and run again 20 s later. Meanwhile a mapping ran a function whose secret was not there yet, and
all 20 waiting messages were dead-lettered.

**Cause:** A restore writes an account in parts, and dispatchers did not look at its mark.

**Fix:** While a restore is under way, a dispatcher takes in no mapping or timer, and starts no event.

**Test:** `test_no_trigger_runs_a_tenant_whose_restore_was_cut_short` in `tests/test_tick_losses.py`. It fails on 0.3.0, whose mapping polls meanwhile.

**Cost:** None.
