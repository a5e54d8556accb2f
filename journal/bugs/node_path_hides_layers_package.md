# A folder on `NODE_PATH` hid all of a layer's package of the same name

**Showed:** With `NODE_PATH=./src` and `src/utils/a.js`, `require("utils/b")` no longer found a layer's `utils/b.js`. It did at 7454c13.

**Cause:** [The merged folder](node_ignores_versioned_layer.md) links only the first `utils`, and the function's `NODE_PATH` did not lead to the layers.

**Fix:** The bootstrap has `require` search the layers' folder after a `NODE_PATH` that lacks it.

**Test:** `test_a_folder_on_node_path_does_not_hide_the_rest_of_a_layers_package`.

**Cost:** None. A `Worker` or a child process reads `NODE_PATH` for itself, and got [a fix of its own](node_path_hides_layer_from_children.md).

**Tried:** Appending to the variable itself served those too, but broke functions that use their `NODE_PATH` as the name of one folder.
