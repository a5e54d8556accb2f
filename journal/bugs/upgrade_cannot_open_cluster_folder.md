# A folder from 7415300 could not be opened

**Showed:** Every command exited 1 with "unknown field `lend_cgroup_files`".

**Cause:** The setting was removed, and unknown fields are errors. No test opened an older release's folder.

**Fix:** The field is read and ignored. `folder.json` has a format number, so that a program refuses a newer folder plainly.

**Test:** `tests/test_folders.py`: `test_a_folder_of_an_earlier_release_opens_with_all_its_data`, with folders that 7415300 and 7454c13 made
(`tests/folders/`).

**Cost:** None.
