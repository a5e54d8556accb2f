# `deploy` missed a failed init in a log group of the function's own

**Found by** a model testing the clients.

**Showed:** It waited 70 s, never showed the error, and told how to move the alias to the broken version.

**Cause:** The trial read `/aws/lambda/NAME`, which an earlier fix had stopped from showing other groups' lines.

**Fix:** It also reads the group that the version names. A first fix read only that, and a model that tested it found that this broke functions that share a group.

**Test:** `test_deploy_trial.py::test_a_failed_init_is_shown_from_a_log_group_of_the_functions_own`.

**Cost:** None.
