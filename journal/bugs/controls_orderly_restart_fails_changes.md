# A control node's orderly restart failed the changes under way

**Found by:** a model testing invokes under faults, after the fixes to access.

**Showed:** In eight restarts, 8 to 11 changes got 500.

**Cause:** A change takes two requests on one connection, and the server's graceful shutdown closed it after the first.

**Fix:** A stopping node closes its listener, fails front-ends' probes, and waits for its calls before it closes any connection.

**Test:** `test_an_orderly_restart_of_a_control_node_fails_no_change`.

**Cost:** A stop takes 0.1 s longer. A front-end of 0.3.0 ignores the failed probe, and may keep the node busy for up to 45 s.
