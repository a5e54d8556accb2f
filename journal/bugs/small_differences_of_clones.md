# Small differences between clones and fresh processes

**Found by:** a model testing clones against fresh processes, and the model that fixed its finds.

**Showed:** See the table.

| Difference | Now |
|---|---|
| A file in `/tmp` could seem older than a time that the import took before writing it, by as long as the shared import had run | Fixed. Copies' ages are divided by 1,000, which keeps their order |
| `performance.nodeTiming.loopStart` could be in the future | Fixed. A clone's clock goes on from after the loop's start |
| SnapStart clones shared `multiprocessing`'s key, and could not start a `Process` that the import had made | Fixed. Each clone draws a key, unless the function chose one, and becomes the parent |
| `--no-memory-reducer` was in `process.execArgv` | Fixed in the main thread. A Worker's list comes from Node's native copy, and still has it |
| An import that keeps `multiprocessing`'s key gets plain `bytes` | Open. Only the built-in types can be deferred |
| `os.killpg(os.getpgrp(), ...)` works in a clone, and not in a fresh process | Open. A fresh process is in init's group, 1, which `kill` takes to mean all others. Joining one whose leader had ended cured that, and was undone. It held one more pid number, and the test of a tenant's half of them got 16,413 of 16,384 |
| `/proc/self/environ` has `LANTERNFISH_TEMPLATE` | Open. Only `PR_SET_MM` shortens that area, and the filter must refuse it. Zeroes in its place would give parsers empty entries. The runtimes' own views of the environment, and children's, lack it |
| One template's clones have the same addresses, and the same seeds for hash tables | Open. The shared heap holds pointers, and tables that are laid out by those seeds. Changing either means building the heap again, which is the import |
| The pid is 4, not 2 | Open. Init's thread and the process that forks the clone come first. No sandbox has a pid of its own either way |
| Python collects cycles among shared objects only after `gc.collect()` | Open. A collection writes to every object, so each clone would copy the heap |
| Some of Node's functions are proxies, and some have no name in a trace | Open. An import may have kept the proxy, and would then compare it with the original. V8 infers those names only when it compiles lazily |
| A Node handler failed if it threw after calling back. Before Node 24, Lambda takes its first answer | Fixed, in fresh processes too. The error is logged |
| A Node handler fails if it throws `null`, or can never settle. Before Node 24, Lambda reports success | Open, in fresh processes too. Such a handler has given no answer, so no rule can both follow Lambda and never report success for a run that did not finish |
| The timeout includes a cold start, where Lambda's does not | Open, in fresh processes too. A handler that needs all of its timeout after a cold start can't also be answered within that timeout, which is promised |

No other fix was built for the open rows. Their reasons come from reading. The variable could go if a descriptor carried the mode.

Addresses and seeds can't differ while any of an import is shared. The import may have kept `hash('a')` or `id(x)` as a plain number, and a handler may compare that with a new call. Nothing marks such a number, so a clone
that changed its seed would fail that comparison, which holds in every fresh process. Ending the sharing at the first such call ends it [within botocore](fetched_seed_repeats_in_clones.md), and a set's order would still give the seed away.

**Test:** "a file in tmp is no older than a time taken before it", "the loop has not started in the future" and `each_clone_has_its_own_multiprocessing_key_and_can_start_the_imports_process`. Also `a_throw_after_the_callback_fails_the_invoke_only_from_node_24_on`.
`test_a_clone_shows_no_trace_of_its_template`, one case of `test_a_signal_for_the_runtimes_group_reaches_it`, and `test_default_clones_differ_in_their_hashes_or_addresses_as_fresh_processes_do` are expected to fail.

**Cost:** Nothing.
