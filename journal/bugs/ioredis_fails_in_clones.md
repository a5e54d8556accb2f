# `ioredis` failed in clones

**Showed:** With `retryStrategy: () => null`, every invoke failed with "Connection is closed". Other options for failing fast failed a clone's first invokes.

**Cause:** Every `ioredis` client was taken for one that reconnects unnoticed.

**Fix:** As for [clones_resend_redis_commands](clones_resend_redis_commands.md).

**Test:** `test_any_other_client_falls_back_and_is_named_with_a_hook`, and `test_hooks_let_any_other_client_be_cloned`.

**Cost:** The same.
