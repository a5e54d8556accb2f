# `runtime add` kept files that its image deleted, and dropped some that it had

**Found by:** a model testing the operator's tools.

**Showed:** A layer's deletion of `/var/runtime` was ignored. An opaque whiteout deleted the files that came before it in its own layer.

**Cause:** A whiteout was filtered by its own path, which is outside the kept folders. Builders were assumed to put the opaque mark first.

**Fix:** A whiteout applies to all kept folders beneath what it names, and spares its own layer's entries.

**Test:** `a_whiteout_hides_a_whole_kept_folder_but_nothing_of_its_own_layer`.

**Cost:** Nothing.
