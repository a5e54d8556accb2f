# Repeated IDs: record what init draws, and refill the pools

[exact-copies](exact-copies.md) has replaced much of this decision: what is not recognized now causes a fallback.

**The decision.** A template records every draw of random values during init. In Node, each clone refills the pools of the libraries that we know,
and a few libraries whose state can't be refilled cause a fallback to ordinary starts. In Node and Python, any other code that drew is named
in a warning, unless it is known to be safe. The code is `runtimes/node/randomness.cjs` and `runtimes/lanternfish_randomness.py`.

## The problem

Twenty concurrent orders got one Mongoose `ObjectId` and one Datadog trace ID between them. Clones did reseed Node's generators, but
libraries fetch random bytes ahead and keep them. Our guide warned of that, but a tenant can't know which of its packages do it.

| Library | What it keeps | Now |
|---|---|---|
| `bson` 6 and 7, so Mongoose and `mongodb` | 5 bytes that stand for the process | Refilled. 7.4 also resets itself through `v8.startupSnapshot` |
| `dd-trace`, `nanoid` 3 and 5, `uuid` 8 | A buffer of 128 bytes to 128 KiB, filled in place | Refilled |
| `uid/secure` | `randomBytes(4096)` | Refilled |
| `uuidv7` | A `Uint32Array` of 8 | Refilled |
| `hyperid` | A prefix, in a string | Falls back |
| `nanoid` 6 | From its second ID on, a batch of IDs in a string | Falls back |
| `uuid`'s `v1` and `v6` | A node ID and a clock sequence | Falls back |
| `bson` 1, so Mongoose 5 | A machine ID, in a number | Falls back |

## The options

| Option | Why not |
|---|---|
| Patch each package as it loads | A bundle has no packages, and each new release could break a patch |
| Only run `v8.startupSnapshot`'s callbacks | We run them, but of these libraries only `bson` 7 registers any |
| Fall back whenever init draws | `bson` draws at import, as do `dd-trace`, NestJS and Python's `redis`. Warming a handler would usually prevent cloning |
| Refill every buffer that was drawn | A key would change after something had been signed or encrypted with it |
| Refill the buffers that have the shape of a pool (5166c7e) | It needed no names, but it corrupted data. In a review, all of six keys and tables of such shapes changed in clones, with no warning, so a signature made at import no longer verified. A generator's seed was also taken for a pool, which hid the warning while its IDs repeated |
| **Refill only where the source around the call is that of a known library** | Chosen. Unknown code keeps its bytes and is named in the warning. A release that we no longer recognize is unknown code |

Libraries are recognized by property names, numbers and messages that a minifier keeps, and by the size of the draw.
Packages that are known to be safe are recognized only by their path, so in a bundle they cause a warning that names the bundle's line.

Python only warns. Its libraries expect to be forked, and those that we tried draw again when the pid changes. What remains is a
generator that the function made itself.

## The cost

This is the CPU that the Node process reports of itself, for the lab's checkout with a warm-up hook on Node 22. Each figure is the median of
30 clones of one template. Old and new ran alternately on a 32-core machine at a load of 30 to 40.

| | Before | Now |
|---|---|---|
| The template, until its hooks have run | 262, 321 and 295 ms | 285, 345 and 321 ms |
| A clone, until its after-restore hooks | 2.8, 2.9 and 3.0 ms | 2.8, 2.7 and 2.8 ms |

Our first version cost each clone 0.6 ms more. That went away when the template ran the new functions once, so that clones need not compile them.

## What it does not catch

- An unknown package that keeps an ID from a pool that was already filled, because that is no new draw.
- Draws by native code, by a Cython module as it is imported, or by `Math.random` in a `vm` context.
- A value that a safe package returned and the function's own code kept, such as `const ID = uuid.v4()`. We can't tell that from a warm-up.
- After 2,000 draws of one size from one function only a sample is traced, because each stack trace takes microseconds.
- `dd-trace`'s `runtime-id` tag is the same in all clones of a template. Its trace and span IDs differ.

## Wrong guesses

- **That `nanoid` 6 was safe.** It is if init makes one ID, which is what we had tried. Its second call fetches sixteen.
- **That `bson` calls `randomBytes`.** Version 7 fills its 5 bytes with `getRandomValues`.
- **That only pipes and sockets get duplicated.** A duplicated epoll descriptor became two separate sets in a clone, and a duplicated file got two
  offsets. All kinds are now tested in one way: a status flag is changed through one descriptor, and read through the other.
