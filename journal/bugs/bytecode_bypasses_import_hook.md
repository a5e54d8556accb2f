# The platform's bytecode bypassed a loader that rewrites source

**Found by:** a model testing clones against fresh processes.

**Showed:** A `SourceFileLoader` with its own `source_to_code` was not called, once the package was large enough to be compiled at upload.

**Cause:** The loader found the `.pyc` file that we had added.

**Fix:** For the function's files, a loader with another `source_to_code` or `get_data` is told that there is no cache. The first fix missed `get_data`, as a model testing it found.

**Test:** `test_a_loader_that_rewrites_source_is_not_given_the_bytecode`.

**Cost:** Such a loader compiles at every import, as it does on Lambda.
