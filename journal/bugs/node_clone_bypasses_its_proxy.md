# A Node clone bypassed the function's proxy

**Found by:** a model testing clones against fresh processes.

**Showed:** With `NODE_USE_ENV_PROXY=1`, an import set `HTTP_PROXY` and then loaded `http`. Clones connected directly.

**Cause:** The template had loaded `http`, whose agent reads the variables as it loads. It also takes functions of `net`, which an import may have wrapped.

**Fix:** [The template loads no module for the function](node_clone_loses_imports_headers_polyfill.md).

**Test:** "the import sets a proxy before it loads http" and "the import wraps a function that http takes as it loads", in `tests/functions/node_imports/cases.txt`.

**Cost:** A clone whose sharing ends before `http` is loaded loads it for itself.
