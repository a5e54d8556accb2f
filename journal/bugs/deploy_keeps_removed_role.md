# A role that was removed from the file stayed

**Found by** a model testing the clients.

**Showed:** The handler still read the role's secret.

**Cause:** The role was sent only if the file had one.

**Fix:** The default is sent, and `deploy` names the role that it took away.

**Test:** `test_deploy_trial.py::test_a_role_that_leaves_the_file_leaves_the_function`.

**Cost:** A role that was set with the AWS CLI must be put in the file.
