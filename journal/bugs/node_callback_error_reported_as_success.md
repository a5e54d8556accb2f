# A Node handler's error was reported as a success

**Showed:** A handler that was exported as `(...args) => checkout(...args)` called back with "card declined". The caller got status 200 and the number that the wrapper had happened to return.

**Cause:** The bootstrap took a returned value for the answer whenever `handler.length` was under 3. Rest and default parameters don't count in that.

**Fix:** Such a value is the answer only if the event loop empties and nothing has called back. If the handler has cleared `callbackWaitsForEmptyEventLoop`, and its source shows that it can't receive the callback, the value counts at once.

**Test:** `a_value_that_a_node_handler_returns_does_not_hide_its_callback`, in the sandbox crate.

**Cost:** A wrapped handler that is not `async`, returns a value and never calls back now waits for the loop to empty, even if it has cleared that flag.
