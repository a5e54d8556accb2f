# Bundling changed what a TypeScript project's modules mean

**Found by** a model testing the clients, and again by one testing the connectors.

**Showed:** `__dirname` in a subfolder's module was the handler's folder. `require` in a `.cjs` file of an ES project threw.

**Cause:** esbuild joins the modules into one file.

**Fix:** A module in another folder that asks for its own place is refused by name. An ES bundle defines `require`.

**Not chosen:** Compiling file by file would break imports without an extension, and `paths` in `tsconfig.json`.

**Test:** `test_deploy_sources.py::test_bundling_changes_no_modules_meaning`.

**Cost:** Such a module must use `LAMBDA_TASK_ROOT`.

**The first fix missed** `import.meta.resolve`, a computed `require` or `import`, and `__dirname` in a `.cjs` file beside an ES handler. A model that tested it found those.
