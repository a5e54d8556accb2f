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

**What that left:** From the first cycle, top-level `await` or `export * from` a package on, modules stayed in the handler's part, so the packages that come after it loaded before them.
A project stayed one bundle if it had a computed import, an `import()` beside one of those or of the module itself, or one of CommonJS. Splitting those was built, and changed other things.
[The second fix](#the-second-fix) covers them all.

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

## The second fix

A project that can't be split whole is compiled a file at a time (`typescript/separate.rs`), and the split that ended early is gone. Node then finds the order itself. The three faults of the prototype are mended, since refusing them would stop most projects that have a cycle:

| Fault | Now |
|---|---|
| A re-exported type | A name that a module imports and exports again, and that its origin lacks, is blanked out |
| A computed import | Calls go through a table, which is read from the whole bundle's |
| CommonJS loses its names | Those that are imported are declared for Node's lexer, and `import()` adds the rest |

Node runs a module's later siblings while it awaits, which a bundle does not. So that a secret which is fetched that way is still there, the parts are loaded in stages, each of which ends with such a module (`waits.rs`). Packages now wait for it too.
An `await` inside a cycle through the handler gets no stage, and behaves as on Node.

A project that loads one of its own ES modules with `require`, and needs this, is refused. A cycle that uses a `const` or a class before it is defined now fails its trial, as it fails on Node. A bundle gave `undefined`.

| Thought through, and not built | Why not |
|---|---|
| Wrap the bundle in a generator, which tiny modules step between the packages' imports | A top-level `await` needs an async generator, for whose steps no package would wait. Modules behind `import()` would stay out of order |
| Load each package where it is imported, with `require` of an ES module | It fails for a package with a top-level `await`, and perhaps only when a handler reaches it |

Its author compared it with Node on random projects with cycles, barrels, re-exported types, CommonJS and later imports, but no `await`. Three of the first 40 differed.
Two were left as one bundle, which prints packages out of turn once `import()` reaches a cycle, so the bundle's own order is now checked. The third passed on a type from a module that also has `export *` from a package, which the source now decides.
After that all of 150 ran as on Node.

Another model then compared it with 0.4.0's bundle, and found projects that now behaved as on Node, but no longer as before. These are mended: a CommonJS namespace lacked names, JSON that was both imported and required was two objects,
a `const enum` was undefined in a cycle (`enums.rs`), a default import of a type failed, and text in a string was taken for an import (`tokens.rs`). A name that is imported from CommonJS still keeps its first value, as on Node.

**Test:** `test_deploy_layouts.py::test_typescript_modules_and_packages_run_in_the_order_of_their_imports`, and the cases of `test_a_typescript_project_that_is_split_means_the_same`, of which those from `with_a_cycle_and_a_later_import` to `in_a_later_import_beside_a_cycle` fail with 0.4.0.

**Cost:** Two or three more runs of esbuild, and up to two files to load for each module. Neither was timed.
