# A revocation that was saved can be answered "nothing was changed"

Open. Found by reading. No fix was tried, and it has no test.

**Cause:** When an operator revokes a tenant's key, `revoke` in `crates/control/src/keys.rs` makes a second write. If that fails, its error is passed on as it is.

**Fix:** That error should say that the key is gone, as the next one does.
