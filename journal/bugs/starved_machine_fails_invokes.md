# On a starved machine, invokes fail and answers come late

Open. No fix was tried, and only the audit and the lab show it.

**Showed:** The audit broke `answered_in_time`, `stores_and_routine_fail_nothing` and `lost_hosts_are_retried` with seed 70233 at bc9a960, and with seed 7 at e65098b.
Both times other work had taken the load average over 200, on 32 cores. With seed 7 all the failures fell in that one minute, and none in the 690 s before it.
Nothing was lost, and no result was wrong.

**Cause:** The recorder itself was 6 s behind, and handlers wait for it, so the system's share can't be told from the machine's. With seed 7 it began 7 s after a worker
had come back, and the load fell only when the calls stopped. So an overload that feeds itself, by timeouts and then cold starts, is not ruled out.
