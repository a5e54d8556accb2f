# A workspace's members were deployed as copies, and loaded twice

**Found by** a model testing the clients.

**Showed:** A member had two sets of its modules, missed a file beside it, and got another version of a package than the lock said. 0.3.0 does the same.

**Cause:** The zip followed npm's links in `node_modules`, and Node goes by real paths.

**Fix:** A link that an install makes to something in the project stays a link.

**Test:** `test_deploy_layouts.py::test_a_workspaces_member_is_one_module_at_its_own_place`.

**Cost:** None.
