# Small differences between clones and fresh processes

**Found by:** a model testing clones against fresh processes, and the model that fixed its finds.

## Fixed

| Difference | Fix |
|---|---|
| A file in `/tmp` could seem older than a time that the import took before writing it | Copies' ages are divided by 1,000, which keeps their order |
| `performance.nodeTiming.loopStart` could be in the future | A clone's clock goes on from after the loop's start |
| SnapStart clones shared `multiprocessing`'s key, and could not start a `Process` that the import had made | Each clone draws a key, unless the function chose one, and becomes the parent |
| `--no-memory-reducer` was in a Worker's `execArgv`, and in `/proc/self/cmdline` | Fresh processes have the flag too |
| An import that kept `multiprocessing`'s key got plain `bytes` | Only built-in types can be deferred, so reading the key ends the sharing |
| `os.killpg(os.getpgrp(), ...)` worked in a clone, and not in a fresh process, which was in init's group, 1 | A fresh runtime is forked by a process that starts a session and exits, as a clone is. A first try gave it only a group. It then held three pid numbers, and the test of a tenant's half of them got 16,413 of 16,384 |
| `/proc/self/environ` had `LANTERNFISH_TEMPLATE`, and the template's log stream | The mode comes on a descriptor, and a clone overwrites the stream's name in place |
| Python collected cycles among shared objects only after `gc.collect()` | The first full collection includes them again. The callback is in C: in Python it would run signals' handlers, and the collector would swallow their exceptions. At first that also undid a function's own `gc.freeze()`, which now ends the sharing and is left alone |
| `Date.now`, `setTimeout`, `fs.statSync` and some twenty others were proxies | They were only places to fork at, and are gone |
| A package's `a.b = function () {}` had no name in a trace | V8 drops that name when it compiles eagerly. Modules are now compiled lazily, as in a fresh process, and before the fork the debugger is asked for their possible breakpoints, which compiles the rest |
| A Node handler failed if it threw after calling back. Before Node 24, Lambda takes its first answer | The error is logged, in fresh processes too |

**Test:** `test_a_clone_shows_no_trace_of_its_template`, `test_a_signal_for_the_runtimes_group_reaches_it`, `each_clone_has_its_own_multiprocessing_key_and_can_start_the_imports_process`,
`a_throw_after_the_callback_fails_the_invoke_only_from_node_24_on`, and a case for each of the others in the two differential tests.

**Cost:** A fresh start forks once more, and holds one more pid number. A Python clone copies its heap at its first full collection.
Without the proxies, what a Node import computes between its last `require`, or use of `process`, and its first denied step is repeated in each clone. So the case "computing just before a step is not repeated" now reads the clock through `process`,
and its old form is `test_computing_just_before_date_now_is_not_repeated`, which is expected to fail. The template's summary still named the denied step as the place from which clones run, as a model testing projects found. It now says "before" that step.
With the lab's Fastify checkout, on Node 20 and 24 and a busy machine, two runs each:

| | Before | After |
|---|---|---|
| The template's CPU | 1.6 to 1.9 s | 2.5 to 3.5 s |
| Its peak memory | 83 to 101 MB | 93 to 114 MB |
| A clone's CPU, up to its first answer | 85 to 127 ms | 91 to 171 ms, with the same median |
| A clone's own memory | 13 to 14 MB | 13 to 16 MB |

One bundle of 8.4 MB took 1.3 s and 133 MB to compile, where it had taken 0.6 s and 171 MB.

## Open

**Addresses and hash seeds** can't differ while any of an import is shared. The import may have kept `hash('a')` or `id(x)` as a plain number, and a handler may compare that with a new call. Nothing marks such a number, so a clone
that changed its seed would fail that comparison, which holds in every fresh process. Ending the sharing at the first such call ends it [within botocore](fetched_seed_repeats_in_clones.md), and a set's order would still give the seed away.
So the only fix is to share nothing, and we chose against it. That was measured at e917dc1, which had no default clones: 7 to 53% of a sale's buyers failed. Even a template that runs none of the import has drawn its seeds.
`test_default_clones_differ_in_their_hashes_or_addresses_as_fresh_processes_do` is expected to fail.

**Some of Node's functions are still ours,** which only `toString` or `isProxy` shows. `Math.random` must be: V8's own makes no system call and has no hook, so a template could not see a draw, and every clone would repeat it. The same holds for `Atomics.wait`.
`randomUUID` is wrapped so that a stored ID is each clone's own, and `vm`'s functions so that new contexts get that `Math.random`. The last case of `test_a_node_clones_functions_are_nodes_own` is expected to fail.

**The pid is 4, not 2.** No sandbox has a pid of its own either way, and Lambda promises none. Init's thread and the process that forks the clone come first.

**A Node handler fails if it throws `null`, or can never settle,** in fresh processes too. Before Node 24, Lambda reports success. Such a handler has given no answer, so no rule can both follow Lambda and never report success for a run that did not finish.

**[The timeout includes a cold start](timeout_includes_cold_start.md),** in fresh processes too.
