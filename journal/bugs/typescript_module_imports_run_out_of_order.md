# A TypeScript ES project's packages ran before the modules that it imports first

**Found by** a model testing the clients.

**Showed:** With `import './env.js'; import config from 'config'`, a function used its test database. With `"sideEffects": false`, an import was dropped. 0.3.0 does the same.

**Cause:** Packages stay outside the bundle, and Node loads all of a file's imports before its first line.

**Fix:** If one of the project's modules comes before a package, esbuild splits the bundle into a part for each module. The handler's part, and each that `import()` names, then begins by importing parts and packages in Node's order. Annotations are ignored, as Node ignores them.

| Other ways | Why not |
|---|---|
| Take the order from the bundle's text | Built, and wrong: esbuild prints a module's imports after all of its dependencies |
| A loader with an `await import()` for each part | Built, and [a model broke it](split_typescript_ran_callbacks_between_modules.md) |
| Turn each `import` of a package into `await import()` | It loses live bindings, and the error for a name that a package lacks |
| Compile each file alone, with the others as externals | Built as a prototype, and run on six small projects. It mended the order after a cycle, and broke three that a bundle runs: a re-exported type gave a `SyntaxError`, a computed import found no file, and an `import()` of CommonJS lost its names |

**Left:** From the first cycle, top-level `await` or `export * from` a package on, modules stay in the handler's part, so the packages that come after it load before them. What is imported before that, as settings usually are, runs in order.
A project stays one bundle if it has a computed import, an `import()` beside one of those or of the module itself, or one of CommonJS or of a module with `export * from` a package. Splitting those was built, and changed other things.
A refusal would stop most projects with a cycle, which nearly always work: nothing shows whether a package depends on what a module did.

**Bugs of the split,** which a model found by comparing it with Node and 0.3.0, in 507 random projects and 47 made by hand. They are fixed by ending it earlier, and by having each part import those that its module does:

| Showed | Case |
|---|---|
| A module with `export * from` a package ran after those that follow it | `after_a_barrel` |
| A module no longer waited for an earlier one's `await`, and lost its secret. Node does not wait either, but 0.3.0 did | `after_an_await` |
| A module did not even wait for one that it imports, since esbuild drops an import of a part whose names are not used | `after_its_own_imports_await`, `after_a_packages_await` |
| A module's `import()` of itself threw | `importing_itself` |

Ending it earlier has a price, which another model showed: a package that comes after such a module loads too early again, as in 0.3.0, where the longer split had been right.

After those fixes its author ran 226 more random projects. None was worse than with 0.3.0: 124 behaved as on Node, 99 ran in another order or loaded a package early, as above,
and three with a top-level `await` and an `import()` failed their trial, as they fail to start with 0.3.0.

**Test:** `test_deploy_layouts.py::test_typescript_modules_and_packages_run_in_the_order_of_their_imports`. The cases `after_a_cycle` and `with_a_cycle_and_a_later_import` of `test_a_typescript_project_that_is_split_means_the_same` are expected to fail.

**Cost:** Two more runs of esbuild, and up to two files to load for each module. Neither was timed.
