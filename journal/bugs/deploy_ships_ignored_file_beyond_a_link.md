# A file that git ignores was deployed if a link led to its folder

**Found by** a model testing the clients.

**Showed:** With `fn/common -> ../common`, the pattern `common/secret.py` was passed over. So was a nested repository's `info/exclude`. 0.3.0 does the same.

**Cause:** Paths were judged by way of the link, and git was asked only about the project's folder.

**Fix:** Beyond a link or in another repository, the rules of the real place apply too.

**Test:** `test_deploy_layouts.py::test_what_git_ignores_beyond_a_link_or_in_another_repository_is_left_out`.

**Cost:** Four calls of git for each such folder.
