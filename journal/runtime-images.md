# Runtime images: pinned packages, unpacked, and mounted into a blank sandbox

**The decision.** Each runtime is a folder, assembled by unpacking packages that are pinned by hash. A sandbox's init mounts the folder's `usr` and
`etc` when it learns which function it is for. [docs/runtimes.md](../docs/runtimes.md) says what the images hold and where they are kept.

## The problem

Sandboxes borrowed the worker's own Python 3.11, Node 20 and shared libraries. Of the 636 projects in AWS's `serverless-patterns` that name a runtime, 96% name
one that we refused, and half use an SDK that we lacked. A function could also behave differently on two workers.

## Getting the files

| Option | Why not |
|---|---|
| AWS's or Docker's published images | They need a container registry, which is one more service that a build must reach |
| `mmdebstrap` | It is a new prerequisite, and it resolves the newest packages, so two builds a week apart differ |
| **A lock of `.deb` files, which are only unpacked** | Chosen. No script runs and no privilege is needed |

Debian's Python is built with profile-guided optimization and is the one that workers used before. Python 3.11 comes from Debian 12 but runs on
the Debian 13 base, so eight of the nine images have the same glibc. Python 3.14 needs glibc 2.42, and so has the testing suite as its base. The few things that
installation scripts would have made are made by hand: `sh`, `awk`, the bundle of certificates, Java's trust store and Python's bytecode. pip runs from the
image's own Python, so the machine needs none.

## Getting them into a sandbox

A blank sandbox is built before its function is known, and a spare one is what makes a tenant's first start quick.

| Option | Cost |
|---|---|
| One root for each image, chosen when the blank is built | Spares would have to be kept for each runtime |
| `pivot_root` into the image at launch | The call visits every task on the machine, and a worker has thousands |
| **An empty root of links, with the image's `/usr` and `/etc` mounted at launch** | Chosen. The rest of an image is invisible, except `/var/lang` and `/var/runtime` |

Only the last was built. It takes three mounts (the third is `/var/runtime`) where the machine's files took seven, and each clone copies every mount.
Our own bootstrap files are not in the image, so they can change without rebuilding it. A worker compiles them with the image's Python as it starts.

## `/dev/stdout` and `/proc/meminfo`

Standard output is a socket, for [a reason of security](security-review.md), and the kernel won't open a socket by name. `/proc` is mounted with
`subset=pid`, so it has no `meminfo` to mount a file over.

| Option | Cost |
|---|---|
| A pipe that init copies to the socket | A second hop for every line, and lines could arrive after the reply that they belong to |
| Intercept `openat` with seccomp | Every file opened would wait for init |
| The whole of `/proc`, with files mounted over it | It shows the machine's activity to every tenant, and each file is one more mount |
| **A preloaded library that steps in when an `open` has failed** | Chosen. It does nothing for static programs |

The library runs with the function's own privileges, so it changes nothing about isolation.

## What it cost

`lanternfish-lab run cold --scale 0.3` and `run starts --scale 0.3`, with Python 3.11 and Node 20, on 16 cores of a 32-core AMD EPYC virtual machine whose other cores were busy.

| | The machine's files | Images |
|---|---|---|
| A cold start at p50, native, Python and Node | 11.9, 25.5 and 51.2 ms | 12.0, 25.5 and 51.6 ms |
| The same with `SnapStart`, the Python and Node checkouts | 33.3 and 40.2 ms | 34.9 and 40.0 ms |
| CPU of an ordinary start of the Python checkout | 559 ms | 516 ms |
| CPU of a Node clone until it is ready | 26.8 ms | 29.1 ms |
| The same for a Python clone, three runs | 20.6, 20.0 and 20.2 ms | 22.3, 22.0 and 24.1 ms |
| A Python clone by the `start_costs` example, four runs | 16.5, 14.8, 15.6 and 16.8 ms | 16.0, 16.6, 15.9 and 16.8 ms |

The other rows are single runs. The lab's figure for a clone was 10% worse, but its two programs were a few commits apart, and it counts all of a cluster's CPU,
including the templates' builds. So we compared the commit that brought images (bf28042) with its parent, with the sandbox crate alone: 300 clones of a handler that
imports boto3, pydantic and requests, eight at a time. That showed no difference beyond the noise. We have not explained the lab's.

## Extensions

Only a function with an extension or a wrapper pays for them. Its init then relays the channel, so that it sees each event and each reply, and the worker is unchanged.
Init holds a reply until the extensions are done. Lambda answers first and keeps the sandbox running, which we could do only by teaching the scheduler and the lease protocol
a state between busy and idle. Answering first without that would let the sandbox be frozen or evicted while an extension was still flushing its data.

Extensions start while the runtime's process is still a fork of our own program, with init's address layout. So that process first makes itself undumpable, and the filter
for ordinary sandboxes now allows `PR_SET_DUMPABLE`. A function can't hide from its init with it, because init owns its user namespace.

## Added runtimes

| How workers learn of one | Why not |
|---|---|
| Each version names its image | An update would rewrite every version of every tenant, and the first invoke on each worker would wait for the download |
| Owners send the list | It would add to the lease protocol something that has nothing to do with leases |
| **Workers read a list from the code store every two seconds** | Chosen. They can read that store already, and it works while the control plane is down |

Only the last was built. A version names only its runtime, and a worker switches to a new image once it has unpacked it.

## Wrong guesses

- **That Python's fork protocol is the same in every version.** From 3.13 on, `PyOS_BeforeFork` takes a lock that is not recursive. Our template
  never calls `os.fork` afterwards, but the hostile tests' template did, and hung.
- **That Node 24 could not be cloned before the import.** It hides the generator that seeds `Math.random` in new `vm` contexts. V8's `--random-seed` flag
  overrides that generator, so each new context made its first draw while the flag held a fresh seed. We now [replace its `Math.random`](node-clones.md#randomness).
- **That a clone keeps the event loop that was made at import.** From Python 3.12 on, asyncio forgets it at a fork, and 3.14 no longer makes a new one when asked. So FastAPI under
  Mangum failed with `SnapStart`, in 3.14 alone. The clone now gets its template's loop back.
- **That one invoke shows a runtime to work.** Java's client needs a fourth library, which it first loads after it has sent its first answer.

## Two ways in which a replaced image went on serving

- **A clone was labelled with the code and the runtime that had just been fetched,** though it had its template's mounts. So a busy function's sandboxes were
  replaced by clones of the old template, which looked current, and the cache could delete a folder that clones were still using. A clone now holds what its template holds,
  and a template whose code or runtime has been recalled makes no more clones.
- **A restarted worker served the built-in image until it had read the list of added ones.** Polling faster had only made that shorter. It now starts nothing until it has
  a list: the newest that a majority of the stores has, or after a second the one that it saved. Waiting for the stores alone would have stopped a restarted worker for as long as they were down.

## An added image's Python is confined

The image's own Python must compile our bootstrap and tenants' sources, since bytecode differs between versions. It used to run as an
ordinary child of the worker, so as root, and a bad image owned every machine as soon as it was added. A function's sandbox needs a worker,
which the command line and control nodes are not, and shipping sources would add compiling to every cold start. So the child changes its
root to the image, drops its user and capabilities, and installs a filter that allows about thirty system calls, all before it executes anything of the image's.
