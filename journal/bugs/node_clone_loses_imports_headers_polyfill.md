# A Node 20 clone lost its import's `Headers`

**Found by:** a model testing clones against fresh processes.

**Showed:** An import set `globalThis.Headers` to node-fetch's. In clones it was Node's own again, and every invoke failed.

**Cause:** After the import, the template called Node's lazy getter to load `fetch` for its clones. That getter defines the global again. The template guessed from the source that nobody could tell.

**Fix:** The template loads none of Node's parts for the function. `built-ins.cjs` and the list of common modules are gone. What the import loads is still shared.

**Test:** "the import replaces a lazy global", in `tests/functions/node_imports/cases.txt`.

**Cost:** Each clone loads `fetch`, and any built-in module that the shared part did not reach, at its first use, as a fresh process does.

The cost to a sale is not settled. These runs of `onsale --stretch 0.2 --checkout fastify --scale 0.05` had builds with little optimization, on 32 cores at load averages of 38 to 110.

| Build | Buyers' p99 wait in the ramp, ms | Failed, all after the ramp |
|---|---|---|
| Before | 152, 4,728 | None, none |
| After | 3,979, 3,778, 124 | 6.3%, 2.8%, none |
