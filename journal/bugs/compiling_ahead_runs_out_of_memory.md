# Compiling ahead took a Node template over its memory

**Found by:** a model testing whole projects.

**Showed:** A dense script of 3.9 MB ran in a fresh process with 84 MB of its 128. With SnapStart its version became `Failed`, with `Runtime.OutOfMemory`. By default it lost its template.

**Cause:** A template compiles up to 32 KB of source for each MB of memory, whatever the import has taken. That allowed for the bytecode, and not for the compiler's peak:

| Script | MB | Functions | MB more at the peak, on Node 20 and 24 |
|---|---|---|---|
| Prettier's parser for Flow | 1.8 | About 1,300 | 6 and 8 |
| Nothing but calls | 3.9 | 18,000 | 78 and 74 |
| Small functions | 3.9 | 96,000 | 54 and 56 |
| The same within one function | 3.9 | 96,000 | 116 and 123 |
| Empty arrows | 0.5 | 83,000 | 36 and 37 |

**Fix:** A module is left to its clones unless what is still free covers 20 bytes for each of its own, and 700 for each function. That is above every row, but it is an estimate.

**Test:** `a_template_compiles_nothing_ahead_that_it_has_no_memory_for`, which failed on Node 20 and 22 before.

**Cost:** It overrates real code about fivefold, so at 128 MB a bundle of over about 3 MB is compiled in each clone, where that limit was 4. The template also reads each file once more.

**Wrong guess:** The first test used the nested script, and still failed on Node 24. A fresh process needs 122 MB just to parse that.

**A bug in the fix,** found by a model testing clones: it took the source from the debugger, as JSON, to count its functions. A module of 3.5 million Chinese characters then ran the template out of memory, which it had not before.
The functions are now counted in the file, 16 KB at a time. A script that is no file is judged by its length alone. The test has that case.

**The test was flaky,** about once in 25 runs on Node 20 with busy cores. Its 150,000 arrows were nested in arrows, and Node's own `require` peaked at 94 MB to parse them, before any of our compiling. That is normally freed before the module's
buffer of 50 MB is made. In the one failure that we traced, the import itself was killed. Most likely `malloc` had kept that memory, which we did not see directly, and which a fresh process would suffer too.
The same arrows now stand within functions, so the import peaks at 55 MB and the template at 63. The test is as strict: with the count of functions taken out of the estimate, its template ran out of memory 12 times of 12.
