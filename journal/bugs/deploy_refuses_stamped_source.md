# A generated TypeScript source that holds the time is always refused

**Found by** a model testing the fixes to `deploy`.

**Showed:** `deploy` says that the file is out of date, however often `npm install` is run.

**Cause:** [The check for stale sources](deploy_bundles_before_prepare_generates.md) compares what was bundled with what the script then writes.

**Fix:** None yet. Bundling after the scripts, in the copy, would mend it, but must still find the files that `tsconfig.json` extends. The check stays, as stale code is worse than a refusal.

**Test:** `test_deploy_sources.py::test_a_generated_source_may_differ_each_time`, expected to fail.

**Cost:** None.
