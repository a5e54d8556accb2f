# Templates used up a worker's descriptors

**Showed:** One tenant published 118 `SnapStart` functions, and a neighbour's cold starts failed with every seat free.

**Cause:** A template takes no seat, and only memory bounded their number.

**Fix:** `descriptors.rs` divides the real limit at start: three for each seat, a reserve, and the rest between connections to the API and templates, each shared among tenants by `FairShare`. A template beyond that is refused as one is for lack of memory, and the version has ordinary starts there.

**Test:** `test_a_tenant_gets_only_a_part_of_the_workers_files_for_its_templates`.

**Cost:** With 20,000 open files a lone tenant gets about 250 templates on a worker. Idle templates are not evicted to make room for others.
