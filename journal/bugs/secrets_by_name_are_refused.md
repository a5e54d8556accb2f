# `BatchGetSecretValue` refused filters

**Found by:** A model testing outside services.

**Showed:** Powertools' `get_secrets_by_name` failed, and the manual listed no such exception.

**Fix:** A batch takes the filters and pages of `ListSecrets`. As on AWS, the role must allow that action too, or a function could find every secret that it may read without knowing its name.

**Rejected:** Adding it to the actions whose rules are stored with a policy. No policy from before would have allowed it until it was put again. So its rules are read from the text, off the front-end's threads.

**Test:** `test_a_batch_takes_filters_and_comes_in_pages` and the next, in `tests/test_secrets.py`.

**Cost:** Such a call parses its role's policies.
