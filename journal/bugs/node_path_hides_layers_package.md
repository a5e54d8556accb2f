# A folder on `NODE_PATH` hid all of a layer's package of the same name

**Showed:** With `NODE_PATH=./src` and `src/utils/a.js`, `require("utils/b")` no longer found a layer's `utils/b.js`. It did at 7454c13.

**Cause:** [The merged folder](node_ignores_versioned_layer.md) links only the first `utils`, and the function's `NODE_PATH` did not lead to the layers.

**Fix:** If the function has layers, their folder is appended to a `NODE_PATH` that lacks it.

**Test:** `test_a_folder_on_node_path_does_not_hide_the_rest_of_a_layers_package`.

**Cost:** Such a function sees a longer `NODE_PATH` than it set.
