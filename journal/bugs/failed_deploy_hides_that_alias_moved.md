# A failed deploy did not say that the alias had moved

**Found by** a model testing the clients.

**Showed:** The front-end was lost while the URL was set. The error said nothing of the new code being live.

**Cause:** The last steps' errors had no context.

**Fix:** They are one function, whose every error says what the alias runs.

**Test:** `test_deploy_trial.py::test_an_error_after_the_alias_has_moved_says_so`.

**Cost:** None.
