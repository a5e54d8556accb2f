# Moves, drains and new tenants were not checked against the live layout

**Found by** a model testing the operator's tools.

**Showed:** After three hosts were moved, one zone's loss stopped a partition. `worker drain` took a partition's last host. Tenants were dealt to a partition whose hosts had not started.

**Cause:** Three checks in the commands and one in control each knew a part of the rules, and counted hosts that were only in the file.

**Fix:** `control/src/operator/layout.rs` judges a whole order by the rosters and by what the owners hear, in the transaction that records it. It refuses only what makes things worse. The commands' own checks are deleted.

**Not chosen:** Checking host by host would refuse to move one from each zone.

**Test:** `test_layout.py`.

**Cost:** An order takes 2 s longer while a host is down. Draining a tenant's last host, or two zones, takes `--force`, which two tests in `test_zones.py` use to place a run.

**The first fix missed two cases,** which a model found by testing it. A move while a zone was drained passed, and left that zone with most hosts once it was resumed. So a move is also judged with every host back. And a drain could leave a roster that was mostly dead.

**It also left `zone drain` unchecked** until the control nodes were upgraded. The command now refuses while one of them is older than it (`test_upgrades.py::test_a_zone_is_not_drained_by_a_program_that_is_newer_than_control`). Until then, use the older program for that and for `partition take --host`.
