# A clone without `SnapStart` imported the wrong module

**Showed:** A function put its own `secrets` first on `sys.path`. Its first 8 sandboxes imported that, and the next 12 the standard one.

**Cause:** The template imported the standard modules that the handler's file named, before the handler could change the path.

**Fix:** It imports none.

**Test:** `a_clone_without_snap_start_imports_what_an_ordinary_start_does`, in the sandbox crate.

**Cost:** Such a clone imports its standard modules itself, as an ordinary start does. Measured on a loaded machine, that is 14 ms of CPU for `json`, and 26 with `logging`, `uuid` and `datetime`.
