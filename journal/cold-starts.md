# What a start costs

**What stands now.** Sandboxes are [forks of a template](templates.md) where that pays, and Python's bytecode is
[compiled at upload](bytecode.md). This page had decided against both, because it measured a handler that imports next to
nothing. Its lean runtime and its blanks are still in use, for ordinary starts.

The targets for `cold` are medians of 10 ms (native), 25 (Python) and 50 (Node). In a sale the same work is done 2,000
times a second, so its CPU matters as much as its delay. Figures marked quiet are from a 32-core AMD EPYC machine that
ran nothing else, at commit 8dba966, where `LANTERNFISH_WITHOUT=NAME` turns one design off.

## Python spent more on our runtime than on itself

The least of 25 runs of each, on a busy machine:

| | ms |
|---|---|
| `python3.11 -S -c pass` | 8.2 |
| and importing `os`, `json`, `struct` and `types`, as the runtime did | 19.0 |
| and importing `os`, `_json` and `_struct` instead | 10.8 |
| `pass`, and compiling `bootstrap.py` | 11.2 |

So the runtime is compiled once when a worker starts, and uses only the C half of `json` until a payload is malformed.
A handler that imports `json` itself still pays for it.

## Bytecode from a version's first sandbox (since replaced)

Code is mounted read-only, so every start compiled all that it imported. Compiling at upload would need a sandbox in the
control plane, and would compile 2,000 files of which 20 are used. Instead a version's first sandbox on each worker
offers what it compiled, before it has seen any invoke, and later ones are given that.

| `onsale`, quiet | CPU per invoke, µs | `hold_p99_ms` | `bystander_p99_ms` |
|---|---|---|---|
| With it (two runs) | 2,960 and 5,560 | 4.9 and 7.1 | 10.4 and 12.8 |
| Without (`bytecode`) | 5,950 | 19.0 | 17.8 |

The 5,560 was that machine's first run. Five more that had bytecode and lacked something else took 2,720 to 3,260 µs.

## Building ahead

Cgroups and namespaces are built while the code is being fetched. Each worker also keeps eight such blanks ready.

| `cold`, quiet, p50 / p99 in ms | Native | Python | Node |
|---|---|---|---|
| With blanks built ahead | 7.6 / 9.3 | 20.4 / 29.4 | 39.4 / 77.0 |
| Without (`spares`) | 9.6 / 42.9 | 21.5 / 28.0 | 38.2 / 49.5 |

We expected 5 ms and got 2, because the overlap had hidden the rest already; it shows only for native code. A blank sits
in a tenant's cgroup from birth, and moving it costs more than building it, so only a tenant with no sandbox on that
worker can take one. That is the usual cold start, but not the sale's.

## Why fork templates were not built at first

A fork of a ready Python took 1.5 ms where a new one took 10.1. That is a third of the 26 ms or so of CPU that a
checkout's start takes. But each sandbox has its own user, namespaces and system-call supervisor, all made before any
interpreter runs, so a template would have to keep the privileges to make them; and its children would share one
address-space layout and hash seed. A blank interpreter started ahead can't honour a function's `PYTHON*`, `NODE_*` or
`LD_*` variables. The targets were met without either, and [starting ahead](stampede.md) takes the whole start, imports
included, out of the buyer's wait.

**That was the wrong guess.** A real checkout's start takes 350 ms, not 26, and starting ahead does not make it cheaper.

| The objection | What became of it |
|---|---|
| A fork saves only a third | After the import it saves 97% |
| A template would keep the privileges to make namespaces | Our own processes make them. The template may only enter them, and its work is checked |
| Each sandbox has its own user and supervisor | A version's clones share a user. Each still has its own init |
| Clones share an address-space layout and hash seed | Still true, and accepted within one version |
| A blank interpreter can't honour the function's variables | A template belongs to one version, and is started with them. Blank interpreters are still not built |
