# Clones repeated SQLite's random values

**Showed:** After a `CREATE TABLE` at import, four of four clones got the same `randomblob(16)`.

**Cause:** SQLite seeds one generator from `/dev/urandom`, and draws by native code were not seen.

**Fix:** The preloaded library tells a template of each `getrandom`, `getentropy` and opening of the random devices. Those that are not known to be harmless prevent cloning.

**Test:** `sqlites_generator_prevents_cloning`, in the sandbox crate.

**Cost:** A function that writes to a database file during init has ordinary starts. In every sandbox, `getrandom` is now always a system call.
