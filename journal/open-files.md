# One account for open files

**The decision.** Sandboxes, templates and connections to the API are charged to their tenant in one ledger, which tenants share by the rule for seats. A start that has no files evicts
an idle sandbox or is refused, and never meets `EMFILE`.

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

## What is left

Owners still see all of the seats, and learn of the shortage by a refusal. An event that does not fit in its socket takes one more file while it is written, from the worker's own 500.
