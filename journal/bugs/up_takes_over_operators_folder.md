# `up` took over an operator's folder

**Showed:** `lanternfish up`, in a shell where `LANTERNFISH_DIR` named a folder of `configure`, exited 0 and made a new local cluster there.
The record of the real cluster was gone, and the next `backup` saved an empty one.

**Cause:** Nothing said what a folder was for. Each command wrote wherever it was pointed.

**Fix:** `ownership.rs` is the one way to open a folder. `up` and `configure` mark theirs in `folder.json`, and refuse each other's and a
machine's. A folder without a marker is recognized by its files, and marked.

**Test:** `tests/test_folders.py`: `test_up_does_not_take_over_an_operators_folder`, `test_configure_does_not_take_over_a_local_cluster`.

**Cost:** A new file in each folder.
