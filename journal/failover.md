# Failover at full size

**The problem.** At a tenth of the size, `failover` met its timing targets on its first run. At full size (300 hosts,
30,000 live leases, 60,000 invokes a second) on a 32-core machine with a load average near 60, it collapsed: gaps of
up to 1.9 s, 316,000 failed invokes, and three answers over a second late. Sampling each thread showed it waiting for
a core two thirds of the time. With a cgroup that gave the run priority, nothing failed. So the design held when it
had CPU, and made things worse when it did not.

## Overload deposed owners

To make that repeatable we pinned every front-end, worker and placement node to two cores for four seconds, just
before the owner was killed. One run each:

| | Needless takeovers | Failed invokes |
|---|---|---|
| Before | 3 in 3 s | 30,015 |
| Callers yield after 64 requests (`e5cac29`) | 0 | 55 |

The design said that heartbeats never queue behind other work, and they have links of their own. But tokio makes a
task yield by counting its *reads*, and one read holds a thousand acquires. An owner with a backlog went for
hundreds of milliseconds without looking at a worker's link. Hosts called for a successor, who inherited a longer
backlog. Meanwhile the news of idle sandboxes sat unread, so the owner started new ones.

The second run still had one answer 1.15 s late, from a front-end with a fifth of a core. A deadline counts from when
the request is read, and nothing bounds the time before that.

## Sandboxes that seemed to be thrown away

The scenario first filled the cell with 900 functions of 100 sandboxes, invoked them all again after the takeovers, and
counted those that did not answer. Once placement learned to start sandboxes ahead of a ramp, that count was 66,000.
It took three guesses:

1. *The filling looks like a ramp, and overfills the cell.* True. We gave those functions a limit of 100, which caps
   the guessing. About 10,000 were still missing, and the cell held 143,000 in place of 125,000.
2. *A takeover's backlog looks like a ramp, and the guesses evict.* It does look like one, so a successor now makes no
   guesses for 500 ms. A takeover added 14,500 and 15,900 sandboxes before that, and 13,300 and 7,200 after: likely a
   gain, but within the noise. With 700 seats a host nothing was evicted, and 13,000 were missing all the same.
3. *They were never lost.* A pool of 100 may run one invoke on each of 200 hosts. Guesses ignored that, and put spares
   where they could not be leased, so each function had about 120 sandboxes, and the second call met a different
   hundred. Guesses now respect allowances (`7c3821d`).

The measure was wrong too, since it took "not chosen" for "gone". It is now every start that the workers ever counted,
less the sandboxes that the last owner knows of.

A takeover still costs some cold starts: the invokes that waited arrive together, and a function of short runs needs
more sandboxes for that moment than it ever has. In a full cell those would evict the longest idle.
