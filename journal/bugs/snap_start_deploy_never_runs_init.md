# With SnapStart, `deploy` put code live whose init never ran

**Found by** a model testing the clients.

**Showed:** With `--require` in `NODE_OPTIONS`, a version whose import fails went live, and `deploy` exited 0.

**Cause:** Any state of the template was taken as proof that the version starts, also one that had fallen back before the init. A version that was already a canary was not tried either.

**Fix:** Every version is tried in a real sandbox, unless it is the alias's main one already.

**Test:** `test_deploy_trial.py::test_a_version_whose_template_gave_way_before_its_init_is_tried`.

**Cost:** One more start in each deploy with SnapStart.
