# `partition hand-over` moved a partition while a host was dead

**Showed:** With one idle worker of four dead, the command succeeded, and a function with a limit of 1 then got only 503.

**Cause:** Only the automatic hand-over looked for silent hosts.

**Fix:** Control waits for up to 10 s for the owner to report no silent host, and then refuses, naming the host. It goes ahead if the owner
does not answer or is not serving, or with `--force`.

**Test:** `test_a_partition_is_not_handed_over_while_a_host_is_silent` in `tests/test_routine_work.py`.

**Cost:** A new flag. A hand-over to a node that is down now fails after 10 s, not 5.
