# An image silently lost a linked `/etc` or `/opt/extensions`, and sparse files

**Found by:** a model testing the connectors.

**Showed:** An `/etc` that was a link became an empty folder. Extensions behind a link never started. A sparse file in the PAX format landed under another name, and a pipe did not hide the file that it replaced.

**Cause:** Links were never followed, for fear of leaving the image. `tar` does not read PAX's sparse files.

**Fix:** Both links are followed within the image. Such a sparse file is refused, with advice. A device or pipe hides what lower layers have there. A `/run` that is a link is still replaced, because the worker's files are mounted beneath it. A hard link to a device still refuses the image. `test_an_image_may_link_its_run_folder_or_a_device` shows both, and is expected to fail.

**Test:** `test_an_etc_that_is_a_link_keeps_its_files`, `a_device_hides_a_lower_file_and_a_sparse_file_of_pax_is_refused` and `an_images_extensions_are_found_behind_a_link`.

**Cost:** Nothing.
