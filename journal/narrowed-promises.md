# Promises that had become narrower

**The problem.** A model that compared the promises of 0.3.0 with those of 0.1.0 and with the brief found 26 that said less. Several had been reworded, or given an assumption, in place of a fix.

**The decision.** A promise is restored, and what breaks it is a known issue. It stays narrower only where users gain by the design.

| Restored | Met? |
|---|---|
| P14, P81, P82 | The words had only been dropped |
| P3, P7, P21, P84: the assumptions are gone | No. Stopped clocks and stopped front-ends are known issues |
| P53, "creep" | Yes, since [a control node's memory](allocator.md) levels off |
| P74, any running invoke | No. A tenant over its share can lose runs |
| P75, a function's own seeds | No, with SnapStart |
| P79, a tenth of a second | With one fault. [A control node holds a copy](bugs/unsent_lines_go_with_their_worker.md) |

| Kept | What users gain |
|---|---|
| P25, a gradual move with 200 runs | Moving at once would send every invoke of a sale to a cold start. The call returns when the move is complete, so P20 is whole |
| P49, a host with no owner for 20 s ends its runs | Its slots are safe to give away after 25 s, and not after the longest timeout |
| P30, or a dead letter | An event that can't run is kept where its tenant can see and redrive it |
| P41, P42, P48: code is in the bucket | Code and logs can grow beyond three machines' disks |
| P66 and P68, secrets and workers' links to control | Those are features. A function still holds no key |
| P76, default clones | Without them, 7 to 53% of a sale's buyers failed |
| P5, 503 where hosts are silent | The platform can't tell whether the limit is reached, and a 429 would blame the tenant. The brief says 429, so this is still a known issue |
| P69, a 502 with the platform's own headers | The request ID finds the run in the log. It holds nothing of the function's |
| P59, a shared page cache of runtimes' files | Those are read-only and no tenant's. A copy each would cost tens of MB a sandbox |

P27 with a hung node of the bucket, and P60's sampling, keep their words and are known issues. The brief's figures of speed and scale are targets, which `docs/performance.md` reports.

## Contradictions

The same model found 19 places where two documents disagreed. No promise was reworded to settle one.

| About | Settled so |
|---|---|
| 5xx means "did not run" | That is of a synchronous `Invoke`, as P9's heading says. URLs and events answer as Lambda's do |
| "At least once" | The guide names dead letters, as P30 does |
| A deploy at a concurrency of 0 | It fails, and all three say so |
| A tenant's move (P54); retiring a paused worker (P3); a takeover's wait (P39); failures in the lab (P71) | Known issues |
| Old roles at a cut-off front-end (P21); unknown roles (P121) | Fixed |
| Restarts without etcd; who loses for memory; who holds the bucket's key | The looser page was wrong, and links to the exact one or repeats it |
| `zone retire` "at once" (P85) | It frees the slots as it returns, and first waits out P84's 25 s, which keeps P3 |
| `resume` "loses nothing" (P65) | Nothing that was accepted. A suspension refuses ticks as it refuses events |
| Logs "in order" (P80) | A read is. A follower gets a late line late, since the other choices are to drop it or to hold all lines back |
| 429 for a front-end's memory (P6); a mapping's change (P21); 255 interruptions (P36); records over 1 MiB (P37); a large deploy with a hung bucket (P88) | The promises said more than the product did, and the product was changed |
