# A Node clone lost its import's `AsyncLocalStorage` store

**Found by:** a model testing clones against fresh processes.

**Showed:** After `enterWith` at import, the handler found the store in a fresh process, and not in a clone.

**Cause:** A template imported in a task of its own, and served from the outer context.

**Fix:** Every kind of start goes through `importAndServe`, in one task.

**Test:** "the import enters an asynchronous context", in `tests/functions/node_imports/cases.txt`.

**Cost:** A fresh process takes one turn of its loop before the import.
