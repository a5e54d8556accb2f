# Node ignored a layer's versioned folder

**Showed:** `require` loaded the runtime's SDK, and an earlier layer's package, in place of those in `nodejs/node22/node_modules`.

**Cause:** Links above `/var/task` lead `import` to the layers and the SDK. `require` follows them too, and before `NODE_PATH`, which alone named the versioned folder.

**Fix:** If `NODE_PATH` names another folder that exists, init replaces the links with a read-only folder that has a link to the first copy of each package. So `import`, `Worker`s and child processes get the same order.

**Test:** `test_node_searches_node_path_before_other_layers_and_the_sdk`.

**Cost:** Reasoned: such a function's ordinary start, or its template's, takes one more mount and a link for each package. Others are unchanged.
