# A worker's open files

**The decision.** A worker offers only the seats that it has files for, at three each, and owners share those as they share any seats. That is [the second design](#seats-that-the-files-hold).
The first (fc1939e1) charged sandboxes, templates and connections to the API to their tenant in one ledger, and a start that had no files evicted an idle sandbox or was refused. It failed buyers, and was taken out.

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
| **Charge what is really held, and give no more mailboxes to a tenant that has over a quarter of what is free** | Over 4,600 for two sales | Built first |

A mailbox saves microseconds, which matter only to short runs. With 20,000 files a tenant has one in its first 700 or more sandboxes, and with 100,000 in its first 3,800 or more.

## The ledger

**The one run of two sales on the quiet machine was worse than before.** Only 18 log lines told of a lack of files, where there had been 10,000. But 11.6% of buyers failed, all in the hold, and at most 3,697 ran at once.
The old rule had failed none in three runs. No other tenant failed.

One cause of those 18 is known. A clone that has not been invoked holds a fourth file, the pidfd by which its pages may be recorded, and that is not counted: 56 sandboxes, of which 16 were unused, had 72 pidfds.
Why so many buyers failed is not known. A handshake that lacks a file ends its template, and a full worker builds no other, so later starts may have been fresh ones. Or the ledger refused too soon: beside the lab's other
tenants it has room for only about 3,900 to 4,300. A caller also gives up sooner on a lack of room than on a failed start.

## Seats that the files hold

The ledger was a second rule of eviction, which owners learned of only by refusals. The second option needs neither, and three changes raised its 4,380 seats to 5,280:

- A clone that has not been invoked keeps its pid, and no pidfd. Its cgroup shows that the pid is still its own.
- Seats may take 13/16 of the files. Mailboxes, and events that wait for room in a socket, have a part of their own, and do without when that is used up.
- The cache of cgroups' files borrows those of empty seats, and is closed as they fill.

`evict_beyond` is deleted. The price, with 30 hosts under 20,000 files, is that only some 600 sandboxes have a mailbox, and that there is room for 270 templates and 300 connections to the API.

Control asks the owners for these numbers when it judges a booking.

## Sales with those seats

On the quiet machine, with `SnapStart` and 20,000 files, no start lacked a file and no other tenant failed.

| Sale | Runs | Buyers who failed |
|---|---|---|
| An alias move | 5 | None |
| Two at once | 1 | **0.58%, with 503.** The old rule had failed none in three runs, though it ran out of files |

16,710 files were open in the last, so by arithmetic every seat was taken. Beside the other tenants and the owner's headroom, each sale can lease about 2,400. At 2,000 buyers a second, that covers a stall of 0.2 s.
Before, a further lease had a seat, and could wait on the worker for one of its version's sandboxes. So a caller that finds its partition full now asks again, for as long as it could have waited on a worker.
Each version has a retry budget for that, which its ended leases fill, so a flood and a queue behind long runs are still refused at once. `a_sale_that_fills_the_seats_waits_out_a_burst_but_not_a_flood` shows both.

It is untried to carry a sandbox's output on a socket that many share. Two files for each would give 7,900 seats.

Giving seats 14/16 would add only 390, and halve the connections to the API.
