# A machine that had been replaced removed its replacement from etcd

**Showed:** The old machine was switched on while another member was dead. It removed the live member of its name, and etcd
never had a majority again.

**Cause:** One member's answer was taken as proof that both others were up, and any member of the node's name was removed.

**Fix:** Each of the other two must answer, and a member is not removed while something answers at its own address.

**Test:** `test_a_machine_that_was_replaced_does_not_put_out_its_replacement` in `tests/test_etcd_gate.py`.

**Cost:** A replacement waits for as long as the old machine's etcd runs. An old machine that starts while its replacement is
down takes the name back, without loss, and the replacement then waits.
