# An added worker's missing counts were called complete

**Found by:** a model reading the code.

**Showed:** A worker was added to a running cluster, and reached no control node. `usage` and `history` lacked its runs, and gave no warning.

**Cause:** A control node listed the workers once, from its topology, and adding one restarts nothing.

**Fix:** The list is the topology's workers and those on the catalog's rosters. A host gets no lease until it is on a roster, and its ID gives its worker's name. Each new name gets a first watermark within a second.

**A wrong guess:** the first test cut the worker off after it had started. By then it has sent a debit that it never credits, which the old code would have reported too. The worker must never have been heard.

**Test:** `test_readers_are_told_of_an_added_worker_whose_counts_reach_no_control_node`.

**Cost:** Each read of history goes through the rosters.
