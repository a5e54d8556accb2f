# Two sales at once ran out of open files, and then refused buyers

Fixed, as far as runs can show.

**Found by:** the lab's `two-sales`.

**Showed:** First thousands of starts failed for want of files. Then, with only the seats that the files hold, 0.6 to 1.0% of buyers got 503.

**Fix:** [Seats that the files hold, and a wait for one](../open-files.md#seats-that-the-files-hold). At full size on a quiet machine, the sales have since reached 4,345 runs and failed nobody, in one run.

**A small run that refused 12%** had 4,000 files, on a machine at a load of 126. We repeated it with `--scale 0.02 --stretch 0.5 --snapstart` on eight cores, once for each row.

| The cores | Files | Most runs at once | Buyers who failed | The slowest spent in the handler, beyond what was meant |
|---|---|---|---|---|
| Shared, at a load of 80 to 94 | 4,000 | 279 | 50%, with 503 | 3.1 s |
| With first call on them, at 80 | 4,000 | 841 | None | 0.5 s |
| Shared, at a load that fell to 48 | 20,000 | 883 | 0.3%, with 429 | 0.8 s |

So 4,000 files, which give 940 seats, are enough. The sale that failed never had a third of those running. It lacked CPU, which is [starvation](starved_machine_fails_invokes.md).
The last row most likely did too, by less: its median buyer waited 0.8 s, holding a slot, and a limit is only a little over twice the peak.

**Test:** `a_sale_that_fills_the_seats_waits_out_a_burst_but_not_a_flood`, and the tests with 1,024 files in `tests/test_scarce_worker.py`.

**Cost:** A worker has only as many seats as its open files hold, and a buyer may wait for one.
