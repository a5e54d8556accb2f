# `deploy` shipped a stale script of a local package

**Found by** a model testing the clients.

**Showed:** A workspace's `index.js` went live beside a newer `index.ts`.

**Cause:** Only what esbuild bundled was checked.

**Fix:** Every packed file is checked.

**Test:** `test_deploy_sources.py::test_a_script_beside_its_source_is_refused_wherever_it_is`.

**Cost:** A project with such a pair that it never imports is refused too.
