# A TypeScript bundle renamed classes, and lost computed imports and decorators' types

**Found by** a model testing the clients.

**Showed:** Each of these worked after `tsc`, and went live wrong or broken, as in 0.3.0:

| Source | Result |
|---|---|
| Two classes of one name, or one that names itself | `Order2` and `_SoldOut`, in errors' types and tables' names |
| `import` or `require` of a computed path, without an extension or with `.js` | "Module not found in bundle" |
| A `Worker` of a script that exists only as TypeScript | Not found |
| NestJS, with `emitDecoratorMetadata` | Nothing was injected |
| `"type": "module"` in the handler's own folder | Bundled as CommonJS |

**Cause:** esbuild differs from `tsc` in the first four. We read only the top folder's manifest.

**Fix:** Names are kept, and the nearest manifest decides. The other three are refused, with the way to deploy one's own build. Keeping names first [broke other functions](kept_names_broke_functions_sent_as_text.md).

**Test:** `test_deploy_layouts.py::test_typescript_keeps_its_names_and_its_folders_module_type`, `test_typescript_that_a_bundle_would_break_is_refused` and `test_a_typescript_function_can_be_sent_as_text_and_choose_a_file_by_its_whole_name`.

**Cost:** A project that sets `emitDecoratorMetadata` and does not need it, or computes a whole file name, is refused.
