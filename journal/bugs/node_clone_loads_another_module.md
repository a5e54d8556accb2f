# A Node clone loaded another file than a fresh process

**Found by:** a model testing clones against fresh processes.

**Showed:** An import registered `.tsx` ahead of `.js`. Clones loaded the `.js` file.

**Cause:** Finding modules ahead of the import left its answers in `Module._pathCache`.

**Fix:** It uses a scratch cache. An answer enters Node's only when the function asks for that name, while the loader is unchanged. None is used if `NODE_PATH` has a folder that the function can write to.

**Test:** "an extension that comes before .js" and "a module that appears earlier on NODE_PATH", in `tests/functions/node_imports/cases.txt`.

**Cost:** Nothing.
