# The region: what broke at full size, and what limits it now

**The problem.** Half a million invokes a second on 32 cores leaves 64 µs for each, load generator included. The first
run, at a twentieth of the size on a busy machine, spent 61 µs in the front-end, 45 in the generator, 28 in the worker and
4 in placement. We reached 286,000 a second. Figures are single runs unless a range is given.

## The generator cost as much as the front-end

Its profile was flat: the `h2` client, Huffman coding and the system allocator. A client that does only what a generator
needs (one task for a connection, literal headers, no decoding of headers that it does not read) and mimalloc brought it
to 19 µs beside the front-end's 46, in one profile. This flatters the front-end a little: real clients Huffman-code their
signatures, and decoding them was 2% of its time.

Simulated runs also slept on tokio's timers, which can be 2 ms late. That alone would have been the whole target for
added wait, so they now sleep on a timerfd.

## Overload fed on itself, in three ways

The first full-size run held only 140,000 a second, on a host that kept its processors waiting 40% of the time. Of its
invokes 7.7% were cold, a lease took 2.5 s at p99, and three threads, which we took to be owners, were at 100%. We found
these by reading, and by overloading two front-end threads on purpose.

1. **Slow callers blamed the workers.** Owners believe a caller that complains of only one worker. Fourteen overloaded
   threads, each complaining of a different one, could have them all shunned, and a cold start was preferred to a warm
   sandbox on a shunned host. Now a caller that finds several workers slow keeps quiet, and owners cap the total too. An
   offer also no longer lapses if anything was heard since it was made.
2. **A cold start in a full cell was costly.** The owner looked at all 300 hosts for an empty seat, then asked three maps
   about each of 400 seats. It now knows when there is no empty seat, and asks only about a seat that would be the oldest.
3. **New work outran old.** To keep 6 MB payloads from hogging a thread, a link gave way after reading 64 KB. HTTP/2 went
   on admitting megabytes in each lap. So the longer the lap, the smaller the share of it spent finishing invokes. Links now
   give way only between the parts of a large payload.

The next full-size run, on a quiet host, had 0.06% cold starts. The hosts differed, so that is not a fair comparison.

## Shedding, or not

60,000 invokes a second offered to two front-end threads that can serve about 44,000, on a busy machine:

| | Successes a second | Late or missing answers |
|---|---|---|
| Shedding, with links that give way (item 3) | 17,900 | 0, but most invokes were refused for want of seats |
| Links mended, no shedding | 3,700 | 438,000 |
| Links mended, and shedding | 24,100 and 28,300 | 18,000 and 21,000 |

We kept shedding. It waits for a backlog that has lasted a second, so that the burst after a failover is served and not
refused. Our guess that it would hold a thread near its capacity was wrong: a refusal costs about 40% of an invoke, most
of it in HTTP/2, and at 90,000 a second little was left for anything else. **A front-end that is far over its capacity
still answers some invokes late.** Reading its sockets more slowly might keep its throughput, and would hide the wait in
the client's buffers; we have not built that.

## What limits us now

- **The front-end, at 47 µs.** In a profile of 46, the kernel took 16, `h2` 6.5, tokio 5, and allocation and copying 4.
  Nothing of ours was over 2. Reaching the target would take an HTTP/2 server of our own with no task for each stream, which
  we would not put before strangers lightly.
- **Waking threads.** At 10,000 invokes a second an invoke costs 406 µs, and at 286,000 it costs 75: nearly all of the
  difference is wake-ups and system calls that a batch shares. The same wake-ups are our best guess for the lease's p99.
- **Real sandboxes on a crowded kernel.** With 4,000 on 4 cores, starts fell to about 50 a second. With 2,000, the top of
  our share of the profile was `xas_load` and a contended mutex, which fits each mount costing more as memory cgroups
  multiply, but [it was the other way round](slow-starts.md). The machines' own memory scanner took up to another core.
