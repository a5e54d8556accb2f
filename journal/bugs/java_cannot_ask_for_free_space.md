# Java could not ask for free space

**Found by:** a model trying what users have reported of other platforms.

**Showed:** `Files.getFileStore` threw an exception.

**Cause:** It reads `/proc/mounts` with `setmntent`, which does not call the `fopen` by which we supply that file.

**Fix:** The preloaded library supplies `setmntent` too.

**Test:** `test_java_can_ask_for_free_space`.

**Cost:** Nothing.
