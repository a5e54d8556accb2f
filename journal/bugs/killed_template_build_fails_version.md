# A killed build failed a sound version

**Showed:** The guard killed a template while it was importing, and the version was `Failed` with `FunctionError` for some seconds.

**Cause:** `failure_to_report` reported every failed init, even one that ended as the platform's error.

**Fix:** It reports nothing for those, so the version stays `Pending` and is built again.

**Test:** `test_a_version_whose_template_is_killed_by_the_platform_does_not_fail`.

**Cost:** None.
