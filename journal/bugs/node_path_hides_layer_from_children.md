# A folder on `NODE_PATH` hides a layer's package from a `Worker` or a child process

It is what [the fix for the main thread](node_path_hides_layers_package.md) left.

**Showed:** With `NODE_PATH=./src` and `src/utils/a.js`, `require("utils/b")` finds a layer's `utils/b.js` in the main thread, and not in a `Worker` or a child process.

**Cause:** Those read `NODE_PATH` for themselves, and where Node looks by itself init links only the first `utils`.

**Fix:** The built-in Node images have a link to the layers at `/usr/lib/node`, where `require` looks last in every thread and process.

**Test:** `test_nor_does_it_in_a_worker_or_a_child_process`.

**Cost:** The three Node images have new names, so each machine prepares them again. An image that an operator adds needs the link too, in `lib/node` beside Node's `bin`.

**Tried:** Linking the first copy of each package in `/var/node_modules`, and the second in `/node_modules`. The test below then passed. But code in a layer searches only the latter, so it
silently got the built-in AWS SDK in place of the one on `NODE_PATH` (`test_node_searches_node_path_before_other_layers_and_the_sdk`). That is worse than an error, so it was not kept.
Appending the layers to the variable broke functions that use it as the name of one folder.
