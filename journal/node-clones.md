# Node clones: park the threads, fork, and start them again

**The decision.** A Node template is stock Node with an addon. The addon stops Node's other threads inside a signal
handler. Each clone is a fork that starts a new thread on each parked stack, which returns from that signal. A clone of a
checkout with the DynamoDB client, axios and zod is ready after 5 to 7 ms of its own CPU, with 2 to 3 MB of its own memory.
An ordinary start of the same code takes 240 ms and 32 MB. [templates.md](templates.md) covers what Node shares with Python.

**How it was measured.** A 32-core virtual machine with Linux 7.3, Node 20.20 and glibc 2.36, shared with other builds at a load of
30 to 60, so single timings vary by a third. Figures are medians of 40 or more starts of the lab's Node checkout, in real
sandboxes of 512 MB, driven through the sandbox crate without a cluster. CPU is the Node process's own, kernel included. It leaves
out the template's `fork` and the clone's init. `lanternfish-lab run cold` measures whole starts through a cluster.

## The problem

Importing a checkout's packages takes a quarter of a second of CPU, and a sale needs 2,000 starts a second. `fork` copies only
the calling thread. Node always has V8's helper and timer threads, and has libuv's pool once it has read a file asynchronously
or looked up a name.

| Option | Result in our prototypes |
|---|---|
| `fork`, then `uv_loop_fork` | Workers, WebAssembly and `fetch` hung, and a hot loop ran 18 times slower, because V8's helper was gone |
| The same with `--single-threaded` | `WebAssembly.instantiate` hung on Node 20, and `fetch` needs it |
| Node's startup snapshots | Can't hold `http`, and so can't hold an SDK client. 68 ms with stubs |
| CRIU | Needs root. 34 ms and 27 MB of unshared memory |
| **Park and restore the threads** | Chosen. All of our health checks pass, on Node 20, 22 and 24 |

A thread is parked only while it waits in a system call, because a working thread may hold a lock that records its ID. The
thread that waits to start the debugger was at first not restored, [which hung `setgid`](bugs/node_clone_hangs_in_setgid.md). A clone has four threads, or eight with libuv's pool. We kept the
pool at four, because with two libuv looks up only one name at a time.

## What the template does for its clones

| Variant | CPU until ready | First invoke | Template's build |
|---|---|---|---|
| V8 compiles each function at its first call, as usual | 6 ms | 37 ms | 0.3 to 0.5 s |
| **Every function of a CommonJS module is compiled at import** | 6 ms | 17 to 21 ms | 0.4 to 0.7 s |
| The same, and a before-snapshot hook makes one purchase | 6 ms | 6 to 9 ms | 0.4 to 0.7 s |

Eager compilation halves the first invoke, and costs the template about 4 MB and 0.2 s. It stops after 32 KB of source for each MB
of the function's memory. The template also parses the certificate authorities, and collects its garbage, which shrinks the young
generation: after 100 invokes a clone had 13 MB of its own with that collection and 24 MB without. After the first invoke it has
6 to 7 MB, or 4 to 5 MB if primed. With 32 starts at a time, one template made 510 to 600 clones a second, first invoke included.

Templates run with `--no-memory-reducer`. In the prototype, the reducer cost each clone of an idle template 130 to 210 ms.

## Randomness

| Source | Remedy |
|---|---|
| OpenSSL: `randomBytes`, `getRandomValues`, ECDH and TLS | `RAND_poll` in each clone, before its threads start |
| `randomUUID` and `randomInt`, which fetch a batch ahead | Each clone discards one batch of each |
| `Math.random` | Replaced before the import by sfc32, which each clone seeds |
| `Math.random` in `vm` contexts | Replaced in each context by the same generator, on the same state. At first we reseeded V8's internal generator, which missed contexts that were made at import |
| What libraries have drawn and kept | See [repeated-ids.md](repeated-ids.md) |

V8's own `MathRandom::ResetContext` would have kept the native `Math.random`, but Node 24 hides it too. Setting `--random-seed` in
a clone would give all of its contexts one sequence. We also tried to empty the two batches in the template, by watching for the async ID
that a fetch takes. That worked until Node 24, whose fetch takes none, and it saved nothing that we could measure.

## Without SnapStart

| Start | A handler that imports nothing | The checkout (two runs) |
|---|---|---|
| Bare Node | | 273 and 279 ms |
| Bare Node, with cached data for every CommonJS module | | 200 and 215 ms |
| An ordinary sandbox, with the compile cache | 34 ms, 8 MB | 237 and 238 ms |
| **A clone made before the import, with the compile cache** | 7.5 ms, 3 MB | 221 and 222 ms |

Cloning before the import pays for small functions, and a little for large ones, where copy-on-write faults take back much of what
it saves. It is refused where a function could tell: if `NODE_OPTIONS` or `LD_PRELOAD` runs its code first.

A version's first sandbox on a worker offers V8's cached data when its init ends, and the worker sends that to later ones. It can't be
made at upload like Python's bytecode: it is tied to the exact binary, and is useful only after the code has run. Node 20 takes cached
data only through `vm.Script`, so ES modules get none. Nor does a file that contains `import(`, `eval(` or `Function(`, because in
Node 20 `import()` throws in a script that came from cached data. That leaves out some bundles. From Node 22 on,
`module.enableCompileCache` should replace this.

## Wrong guesses

- **That heap flags are free.** With any V8 flag changed, Node 20 rejects the compiled code that it ships for its own modules. Loading
  `https`, `crypto`, `zlib` and `fetch` went from 57 to 102 ms. The runtime now sets the flags back once V8 has sized its heap, through the
  addon, because `require("v8")` takes 10 ms. Worker threads therefore don't inherit the limit.
- **That a heap limit changes nothing until it is near.** It also brought the first full collection forward, into the checkout's import.
  `--initial-old-space-size=32` removed that.
- **That the template's last step should be a collection.** Clones then took 15 ms and not 6. The cost went away when the code that
  discards batches was warmed up after the collection, so each clone had probably been optimizing it again.

## Before adding a version of Node or glibc

The addon depends on x86-64, on where glibc keeps a thread's ID, and on the number of Node's own threads. So it refuses other platforms,
and the function gets ordinary starts. To add one, change the lists in `template.cjs` or `threads.c`, add it to `VERSIONS` in the sandbox crate's
`tests/lifecycle/bench.rs`, and run `cargo test -p sandbox --test lifecycle node`. `make test` runs Node 20, 22 and 24 on glibc 2.41, and we have also run them on
glibc 2.36. The versions of glibc between those two are accepted but were not run.
