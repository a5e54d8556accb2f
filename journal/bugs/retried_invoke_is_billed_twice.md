# No double count: 11 invokes were billed for 10 runs

**Found by** a model that checked its record of a cluster. It was seen once, with full workers on a starved machine, where 206 of 983 calls failed. The record itself was not kept, so what follows is from reading.

**No run is counted twice.** A worker counts once for each lease, after the sandbox's outcome or a failed init. A refusal is not counted, nor is a payload that came too late.
Rows get their batch IDs before they leave the process, and the ledger takes each ID once. Only a restart reads them from a file, and that run had none.

**A run can be counted that leaves no other trace.** A sandbox may be killed once it has its payload, and before the handler's first line. The worker can't know which came first, says `OutcomeUnknown`, and counts it.
That function had asked for such invokes to be run again, so its caller saw one success, and the checker one run. The checker allowed for a second attempt only if it had injected a fault into a worker, which it had not.

A later record under the same conditions billed 131 for 130. There a start that the worker held up was called the function's timeout, and its event ran again. That is a fault of blame, and no double count either.
