# A function used the version numbers of its deleted namesake

**Showed:** The ARN of a deleted function's version 1 came to run a new function's code.

**Cause:** The last number was kept in the function's own record.

**Fix:** Each account keeps the last numbers of up to 256 deleted names, and one floor that stands for those which no longer
fit.

**Test:** `test_a_deleted_function_is_gone_and_its_namesake_uses_none_of_its_version_numbers` in `tests/test_functions.py`,
which used to expect version 1 again, and a unit test of the bound in `crates/model/src/catalog.rs`.

**Cost:** One new record for each account that has deleted a published function, of 20 kB at most. Functions that were
deleted before this are not in it.
