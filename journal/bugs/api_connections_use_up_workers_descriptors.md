# Connections to the API used up a worker's descriptors

**Showed:** With the limit that `doctor` accepts, one run's 1,000 connections failed a neighbour's cold start, and its invoke of a frozen sandbox timed out.

**Cause:** The number of connections was fixed at 8,192, whatever the limit. A failed thaw was not tried again, and a failed reading of memory was taken for a shortage.

**Fix:** `descriptors.rs` divides the real limit at start: three for each seat, a reserve, and the rest between connections to the API and templates, each shared among tenants by `FairShare`. The warden tries a thaw again, and a run that waited for it is not blamed. A failed reading repeats the last.

**Test:** `test_connections_to_the_api_leave_files_for_a_neighbours_start`, and unit tests of the budget.

**Cost:** A worker with under about 70,000 open files allows fewer connections.
