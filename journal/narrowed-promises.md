# Promises that had become narrower

**The problem.** A model that compared the promises of 0.3.0 with those of 0.1.0 and with the brief found 26 that said less. Several had been reworded, or given an assumption, in place of a fix.

**The decision.** A promise is restored, and what breaks it is a known issue. It stays narrower only where users gain by the design.

| Restored | Met? |
|---|---|
| P14, P81, P82 | The words had only been dropped |
| P3, P7, P21, P84: the assumptions are gone | No. Stopped clocks and stopped front-ends are known issues |
| P53, "creep" | No. A control node's memory |
| P74, any running invoke | No. A tenant over its share can lose runs |
| P75, a function's own seeds | No, with SnapStart |
| P79, a tenth of a second | No. A worker that loses its disk loses about 0.5 s |

| Kept | What users gain |
|---|---|
| P25, a gradual move with 200 runs | Moving at once would send every invoke of a sale to a cold start. The call returns when the move is complete, so P20 is whole |
| P49, a host with no owner for 20 s ends its runs | Its slots are safe to give away after 25 s, and not after the longest timeout |
| P30, or a dead letter | An event that can't run is kept where its tenant can see and redrive it |
| P41, P42, P48: code is in the bucket | Code and logs can grow beyond three machines' disks |
| P66 and P68, secrets and workers' links to control | Those are features. A function still holds no key |
| P76, default clones | Without them, 7 to 53% of a sale's buyers failed |

**Not yet settled:** P5's 503, P27 with a hung node of the bucket, P60's sampling, P69's header on a 502, the shared page cache, and the brief's figures of speed and scale, which are targets and not promises.
Of 19 contradictions between documents, those on a deploy at a concurrency of 0, on retiring a paused worker and on P39 are settled.
