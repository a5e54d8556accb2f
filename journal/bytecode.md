# Python's bytecode is compiled at upload

**The decision.** A control node compiles a Python zip's sources when it is uploaded, in a process that can only compute. It stores a second zip
with the bytecode, which workers fetch in place of the upload. This halves an ordinary start of the lab's checkout, from 713 ms of CPU
to 356 ([how that was measured](templates.md#when-to-fork)). Bytecode only saves time, so no failure to make it fails a call.

## The problem

A sandbox's code is read-only, so Python can't keep what it compiles. Until fc74967, a version's first sandbox on each worker offered what it had
compiled, and the worker passed that to later ones. That had three faults. The first start on every worker still compiled, and those are the starts that a sale's first buyers wait for.
So did every start that began before it had finished. And the offer was one reply, so it was capped at 6 MB, where pandas loads 12.

| Where to compile | For | Against |
|---|---|---|
| In the first sandbox on each worker | Only what is imported is compiled | The faults above |
| In `lanternfish deploy` | Nothing to confine | Other clients don't do it, and the tenant may lack that Python |
| On each worker, as it unpacks | No second zip | Seconds of CPU on every worker, just when a sale opens |
| **On a control node, at upload** | Once for each zip, before anyone waits | A stranger's source is parsed in the control plane, and the zip grows |

The second and third were only weighed. In a prototype, compiling took 1 to 3 s, and the zip grew by 8% for boto3 and by 39% with pandas.

## Confining the compiler

We assume that a source can take over CPython's parser. A control node has no cgroups or namespaces to give, but a compiler needs none. Before it reads
a source it installs a seccomp filter that allows seven calls: reading, writing, managing memory and exiting. It has limits on memory and CPU time, and serves one zip.
All that an attacker could spoil is its own bytecode, which it could have uploaded anyway.

## Validation

Python checks bytecode against its source's time or its hash. We first used hashes, which makes Python read every source at
every import. Since 83d55ac every source is unpacked with one fixed time, so the usual check by time and size works.

Node's compiled code can't be made at upload. [node-clones.md](node-clones.md#without-snapstart) has its cache.
