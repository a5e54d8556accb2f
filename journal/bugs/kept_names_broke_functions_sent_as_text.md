# A helper named `sha256` broke TypeScript functions that are sent as text

**Found by** a model testing the fixes to `deploy`.

**Showed:** A function that went to a Worker or a browser failed with `__name is not defined`.

**Cause:** [Names were kept](typescript_bundle_changes_what_code_means.md) if any ended in a digit, and esbuild keeps them by calling a helper.

**Fix:** Names are always kept, and each call of the helper is replaced by what it does.

**Test:** `test_deploy_layouts.py::test_a_typescript_function_can_be_sent_as_text_and_choose_a_file_by_its_whole_name`.

**Cost:** A source map's columns are off on a line that names a function. The helper's call is also replaced where it stands in a user's string.
