# An image silently lost a linked `/etc` or `/opt/extensions`, and sparse files

**Found by:** a model testing the connectors.

**Showed:** An `/etc` that was a link became an empty folder. Extensions behind a link never started. A sparse file in the PAX format landed under another name, and a pipe did not hide the file that it replaced.

**Cause:** Links were never followed, for fear of leaving the image. `tar` does not read PAX's sparse files.

**Fix:** Both links are followed within the image. Such a sparse file is refused, with advice. A device or pipe hides what lower layers have there.

A `/run` that was a link was replaced, because the worker's files were mounted beneath it. They are now at `/.lanternfish`. Following the link instead would have left a read-only folder in `/tmp`, where most such links lead.
A hard link to a device refused the image. The model of the tree now remembers devices, and leaves their links out too.

**A bug in the fix:** An image that is built on one of our runtimes' has links into `/run/lanternfish`, and lost its preloaded library. That name is now a link, unless `/run` is one.

**Test:** `test_an_image_may_link_its_run_folder_or_a_device`, `test_an_image_can_write_to_a_run_folder_that_is_a_link_to_tmp`, `test_an_etc_that_is_a_link_keeps_its_files`, `a_device_hides_a_lower_file_and_a_sparse_file_of_pax_is_refused` and `an_images_extensions_are_found_behind_a_link`.

**Cost:** Nothing.
