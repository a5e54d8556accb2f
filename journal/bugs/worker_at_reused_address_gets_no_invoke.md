# A new worker at a former worker's address got no invoke

**Showed:** It was ready and its host served, but no caller would link to it.

**Cause:** A caller demanded the name that its own topology had for that address, and clouds use addresses again.

**Fix:** At a worker's address, another worker is believed if its certificate was issued for that machine's address. 127.0.0.1 does not count, since every certificate names it.

**Test:** `a_new_worker_is_believed_at_a_former_workers_address_only_if_it_was_given_that` in `crates/wire/tests/streams.rs`.

**Cost:** Two workers of one machine can answer at each other's ports, if they can bind them. They share a kernel and a root user anyway.
