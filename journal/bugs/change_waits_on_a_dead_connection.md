# A change waited 15 s when only control had lost its connection

**Found by:** A model checking a record of clients' calls under faults.

**Showed:** A router answered control's packets with a reset, as a firewall that has lost its state does. Changes then waited 15.2 s for their 500.

**Cause:** The front-end watches the node for silence, and that answered on other connections. It had nothing more to send on the call's own, so only TCP's keep-alive found that dead.

**Fix:** Those connections' keep-alive is 2 s.

**Test:** `test_a_change_ends_soon_when_only_control_has_lost_its_connection`.

**Cost:** Two small packets every 2 s on each idle connection to control.
