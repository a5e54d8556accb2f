# `logs --follow` ended when an answer broke off

**Found by** a model testing the connectors.

**Showed:** A front-end was killed in the middle of an answer, and the command exited 1.

**Cause:** Only a failure before the headers counted as out of reach.

**Fix:** The body is read before a call counts as answered, for every command.

**Test:** `test_cut_answers.py`.

**Cost:** None.
