# A project's own name among its dependencies installed a stranger's package

**Found by** a model testing the clients.

**Showed:** `shop[db]` in the project `shop` fetched the index's `shop`. Without a lock, a version in Poetry's own table was passed over. 0.3.0 does the same.

**Cause:** The dependencies were copied to a plain list, where neither means anything.

**Fix:** Both are refused, with the advice to export a `requirements.txt`.

**Test:** `test_deploy_layouts.py::test_dependencies_that_would_be_read_wrongly_are_refused`.

**Cost:** Such projects need that file.
