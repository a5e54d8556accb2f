# One account for open files

**The decision.** It was built (fc1939e1), failed buyers, and was taken out again. Sandboxes, templates and connections to the API were charged to their tenant in one ledger, which tenants shared by the rule for seats.
A start that had no files evicted an idle sandbox or was refused. The rest describes that build. Closing the uncounted pidfd took 56 sandboxes from 72 to 56, but no sale was run with that.

## The problem

Under a limit of 20,000, [two sales at once](slow-cores.md#sales-in-a-row-with-20000-open-files) failed over 2,400 starts, and 7,600 readings of cgroups, for want of files. Nothing was counted. The worker
evicted when it had over a fifth as many sandboxes as files, but never from a version that had a run, and refused nothing.

## Options

A sandbox needs three files: its channel, its output and its init's pidfd. Its mailbox takes two more until the third invoke, and then one. These figures are arithmetic, for that limit.

| Option | Sandboxes | Verdict |
|---|---|---|
| Offer only the seats that have five files each, beside the templates' and connections' part | 1,900 | Less than one sale |
| Give seats three each and three quarters of the files, and the rest to all else | 4,380 | Owners would know the true number. But it nearly halves the templates, even on a worker with no sandbox |
| Close the pidfd, and kill through the cgroup | A third more | Every kill would wait for the kernel's cgroup lock |
| Close the doorbell once epoll watches it | A quarter more | The watch could then never be removed, and a tenant decides when the file is closed |
| **Charge what is really held, and give no more mailboxes to a tenant that has over a quarter of what is free** | Over 4,600 for two sales | Chosen |

A mailbox saves microseconds, which matter only to short runs. With 20,000 files a tenant has one in its first 700 or more sandboxes, and with 100,000 in its first 3,800 or more.

## Results

**The one run of two sales on the quiet machine was worse than before.** Only 18 log lines told of a lack of files, where there had been 10,000. But 11.6% of buyers failed, all in the hold, and at most 3,697 ran at once.
The old rule had failed none in three runs. No other tenant failed.

One cause of those 18 is known. A clone that has not been invoked holds a fourth file, the pidfd by which its pages may be recorded, and that is not counted: 56 sandboxes, of which 16 were unused, had 72 pidfds.
Why so many buyers failed is not known. A handshake that lacks a file ends its template, and a full worker builds no other, so later starts may have been fresh ones. Or the ledger refused too soon: beside the lab's other
tenants it has room for only about 3,900 to 4,300. A caller also gives up sooner on a lack of room than on a failed start. Letting such an invoke wait for one of its version's busy sandboxes is the next thing to try.

## What is left

Owners still see all of the seats, and learn of the shortage by a refusal. An event that does not fit in its socket takes one more file while it is written, from the worker's own 500.
