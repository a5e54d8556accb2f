# A clone's first invoke, and the pace of prewarms

**The decision.** Spares are paced, and lead by a second. A Node template goes on past a stored UUID. Clones optimize later, and prefetch the code that they will run.
Node's sale now meets its target. **Fastify's does not.**

**The problem.** A fifth of a ramp's buyers are a clone's first, so that invoke sets the p99. It was 34 to 50 ms in Node's sale, against 40, and 230 to 613 in Fastify's, against 100.

## Where a Fastify clone's 120 ms went

By `perf`, over 62 clones from the fork through the first answer, with Node 20 and 256 MB, on a busy machine. A quarter to a third came before the clone was ready.

| | ms | What was done |
|---|---|---|
| JavaScript, and V8's inline caches and runtime | 52 | 115 modules that `fastify()` loads ran after the ID was made, so in each clone. The ID is now deferred |
| Page faults | 23 | Pages are recorded until the invoke ends, and not only for 50 ms. The program's own are mapped ahead too |
| The optimizer, mostly on its thread | 12 | Its threshold is six times as high |
| Lazy compiling of Node's own functions and of Ajv's validator | 8.5 | Nothing |
| Collections of the young generation | 7.4 | Nothing |
| Compiling regular expressions, baseline code, stubs and `new Function` | 11 | Fewer stubs |

| Change, by itself | Gain |
|---|---|
| Without the draw (a constant stood in for the deferred ID) | Ready after 17 ms of CPU, not 49. The first invoke gains nothing |
| A threshold 15 times as high, by V8's flag | 106 to 97 ms through the first invoke. Its next 500 took 1.0 s, not 1.4, and the plain checkout's 0.49, not 0.68 |
| The longer recording, with the program's pages | Faults in a prewarmed clone's first invoke fell from 320 to 70 for the plain checkout, and from 1,670 to 1,260 for Fastify. Its CPU showed no change beyond the noise |

A deferred ID is an external string on a page that can't be read. V8 rejects Node's cached code if a flag differs, so the threshold is written past V8's hash of its flags.
Our first try restored a documented default, which Node 24 seems to override. The differential test caught that.

| Tried or weighed | Result |
|---|---|
| A young generation of 4 or 8 MB | 4 ms less and 4 MB more, and the copying only comes later |
| Feedback vectors later, or at once; no baseline compiler; all baseline code at once; no inline caches; regular expressions compiled later | Nothing clear, or worse |
| Filling V8's new pages as it maps them | Not built. They are Fastify's remaining 1,260 faults, perhaps 4 ms, and a growing heap would stall on it |
| Compiling Node's own functions through the debugger | Not built, for fear that a debugger leaves promises slower for good |
| Deferring `Date.now()` | V8 copies numbers. Only 8 ms of the import follow Fastify's first reading |

## Sales

`onsale --stretch 0.2`, on a quiet 32-core virtual machine, with the columns of a row run one after another. No buyer or bystander failed with the new code, and no run had a violation. At most 5 s were stolen from a sale, but 15 from e917dc1's second.

| Node, 2,000 runs: p99 in ms (other tenants') | New | **New, paced** | e917dc1, on its default layout |
|---|---|---|---|
| Seed 1 | 29.8 (9.6) | 25.4 (6.2) | 46% failed |
| Seed 2 | 35.9 (14.0) | 29.5 (10.6) | 56% failed |
| Seed 3 | 40.6 (16.2) | 25.4 (8.6) | 47% failed |

Other tenants' quiet p99 was 4.0 to 5.6. Pacing gives spares permits in proportion to how many are missing. It was measured only together with the longer lead, which gives it the time.
It also paces the prewarms of an alias move, and no pair has measured that. One move with pacing failed 12% of its buyers, but with 50 s stolen and beside a budget of files that was then taken out.

| Fastify, 1,000 runs | Without the three changes | New | **New, paced** |
|---|---|---|---|
| Seed 1 | 325 | 229 | |
| Seed 2 | | 257 | 285 |
| Seed 3 | | 765 | 115 |

CPU for each invoke fell from 21.5 ms to between 16 and 19. e917dc1's lab has no Fastify.

Python's sale was compared at 50562826, alternately. e917dc1 failed 63, 56 and 64% of its buyers on its default layout. The new code failed none, at a p99 of 15.0, 15.8 and 15.9 ms, with other tenants at 8.7 to 9.2 against 4.1 to 4.5 when quiet.

## The roofline

Fastify compiles its schemas when its first request arrives, so no exact template can do that. In bare Node, with everything compiled, that invoke takes 37 to 50 ms.
By arithmetic the ramp's last second needs over 20 cores for the tenant alone. The slowest buyers' work took two to five times as long as a lone clone's, in the handler and outside it alike, and more in the worst run. Whether that is queueing for cores or for the kernel's locks is not known.

## A cache for ES modules

Node takes their cached code only from a folder, from version 22 on. A prototype filled one, linked the modules, and removed it before any of them ran. These are ms of CPU in bare Node, as medians of 11 alternating starts on a busy machine.

| The checkout's packages | Node 22 | Node 24 | Today's clone, on Node 22 |
|---|---|---|---|
| As ES modules | 623 to 601 | 479 to 429 | 20 |
| As one bundle | 307 to 251 | 312 to 282 | 18 |

**It was not kept.** It saves 4 to 18% of only those starts that have no template, a version's first start costs up to half as much again, and `module.getCompileCacheDir` would show it.
