# A Node clone's young generation

**The decision.** After an exact template has compacted its heap, it grows V8's young generation back to the size that the import had given it.
Fastify's first invoke takes 52 ms of CPU, not 73. Its sale's p99 is 86, 91 and **103 ms,** against a target of 100.

**The problem.** Fastify's sale missed its p99 of 100 ms, which [a clone's first invoke sets](first-invokes.md). The template shares all but the last few ms of the import: it stops where
`avvio` reads the clock, and a prewarmed clone runs the rest before any buyer comes. The first request then has Ajv compile its schemas, which is about 40% of that invoke's samples. The invoke allocates 4.5 MB.

The template's last collection had shrunk the young generation from 8 MB to 1. So that invoke collected it five times, and took about 1,500 page faults, mostly on pages that V8 mapped only then and that no prefetch could reach.
With 8 MB it collects nothing and takes about 400, since the young pages are now in the working set.

## What each idea gains

Medians of 11 to 15 prewarmed clones of each kind, started in turn through the sandbox crate on a quiet machine, with 256 MB. Differences of a few ms are noise. Branch `starts-try2` has the switches.

| Fastify on Node 20 | First invoke, ms of CPU | The next ten | MB after the first; after those |
|---|---|---|---|
| Before | 73.2 | 32.8 | 12.6; 15.0 |
| Filling V8's pages as it maps them | 62.7 | 29.1 | 14.7; 17.0 |
| Compiling Node's own functions through the debugger | 70.4 | 30.5 | 13.5; 15.9 |
| **The young generation** | **52.2** | 27.2 | 16.7; 19.6 |
| That, and filling pages | 49.5 | 30.2 | 17.0; 19.6 |
| That, and compiling Node's functions | 59.8 | 31.8 | 17.6; 20.1 |
| That, and 6 MB that `malloc` keeps | 53.6 | 31.3 | 17.5; 19.4 |
| That, and no baseline compiler | 49.3 | 25.9 | 16.4; 18.2 |

Only the young generation was kept, since nothing adds clearly to it. On a busy machine, neither did later feedback vectors, larger batches of baseline code or cheaper compiling of regular expressions.

| First invoke, ms of CPU | Before | After |
|---|---|---|
| Fastify on Node 22 | 65.3 | 56.9 |
| On Node 24 | 55.3 | 52.6 |
| The plain checkout, which allocates 0.6 MB | 11.9 | 13.1 |
| The same, not prewarmed | 18.1 | 18.2 |

**The cost** is 3 MB in a template, and 4 to 6 MB in a busy Fastify clone. The plain checkout gains nothing, and may lose 1 ms. `SnapStart`'s templates are unchanged.

**The roofline** is the 37 to 50 ms that this invoke takes in bare Node with everything compiled. What is left is spread thinly over V8's interpreter, inline caches and compilers.
It is the function's own work on its first event, which an exact template may not do.

## Wrong guesses

- **That a larger young generation only moves the cost.** We had tried one twice, and judged it by a start's whole CPU. But what it moves goes to the prewarm, for which nobody waits, and to one collection of 6 ms in a later invoke.
- **That growing it is enough.** V8 begins a full collection when the old generation has less room left than the young one could fill, and it had set that room for 1 MB. With Node 22 and 24 first invokes got slower,
  from 63 and 65 ms to 73 and 88 on a busy machine. One more collection in the template, which sets the room anew, cured that.
- **That half would give half.** With 4 MB the invoke still collects, and it gained nothing.

`--min-semi-space-size` gains as much in one line. But it holds for every function, however small, and V8 could never shrink the space again.

The sales that were to run without the change, in turn with those three, had a faulty switch that left them with no template at all. They failed 48, 28 and 26% of their buyers.
**So no pair of sales isolates the gain.** The only earlier run on a fairly undisturbed host gave 100 ms. [All the runs](default-sale.md#the-whole-table) are beside the other checkouts'.
