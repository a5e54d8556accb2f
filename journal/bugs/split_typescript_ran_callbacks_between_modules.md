# A split TypeScript bundle ran callbacks between its modules

**Found by** a model testing the fixes to `deploy`.

**Showed:** Promises and ticks ran before later modules had registered anything, a module that exports `then` hung, and names from `export * from` a package were undefined. All were right in one bundle. Behind an `import()`, packages still ran too early.

**Cause:** [The first fix of the order](typescript_module_imports_run_out_of_order.md) awaited each part, made a part of every module, and followed only import statements.

**Fix:** The imports are static, and every module that `import()` names gets its own. A module that passes on a package's names gets no part.

The same model then broke that with a cycle and a computed import, whose modules ran in another order, and with `import()` of CommonJS, which lost its names. Such projects are no longer split.

**Test:** `test_deploy_layouts.py::test_a_typescript_project_that_is_split_means_the_same`.

**Cost:** None.
