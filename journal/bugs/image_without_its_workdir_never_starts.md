# An image whose layers lack its `WORKDIR` never started

**Found by:** a model testing access and container images.

**Showed:** The deploy succeeded, and every invoke gave `Runtime.InvalidEntrypoint`.

**Cause:** Container runtimes make that folder, and we did not.

**Fix:** A worker makes it as it unpacks the image. One beneath `/tmp` is made at each start. A missing folder that only `ImageConfig` names, outside `/tmp`, still fails the start with a reason, since versions share the unpacked image.

**Test:** `test_a_working_directory_that_no_layer_holds_is_made`.

**Cost:** Nothing.
