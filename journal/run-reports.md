# START, END and REPORT without a cost on every invoke

**The decision.** A run leaves one small record of numbers, and its three lines are made from that when somebody reads the
log. The records of warm runs that succeed and print nothing wait in a queue of their own, which is written every five
seconds and keeps 500 for each function. `Max Memory Used` is read from the cgroup only when it may have changed.

## The problem

Lambda's users read REPORT lines to tune memory and to find timeouts, and tools parse them. Ours were missing, so a silent
handler left no trace, and a timeout or an out-of-memory kill left no line either.

But a function that prints nothing used to cost the log store nothing. The three lines are about 300 bytes. At 100,000
invokes a second that is 30 MB/s for each of three stores, and a tenant's whole quota of 256 MB every nine seconds: the one
error line that it cared about would be gone before anyone looked.

## What each part avoids

| Cost of the plain way | What we do |
|---|---|
| Formatting three lines on the worker's only thread | Push one struct. Control formats the lines of the page that is asked for. Node's prefix of time, request and level is added there too, so `lanternfish logs --json` still gives exactly what was printed |
| A batch, and so three writes over TLS, for every invoke of a function that is called less than ten times a second on that worker | Routine reports are flushed every five seconds instead of every 100 ms. A cold start, a failure or a run that prints is not routine, and is stored at once |
| A store that grows with the rate of invokes | Past 500 routine reports in a flush, a function's are only counted. That is at most about 6 KB/s for a function on a worker |
| Reports pushing printed lines out of the quota | Routine reports have their own subjects and their own quota. `lanternfish logs` does not even scan them |
| Reading a cgroup file after every run | Read it for a first run, a failed run and a requested tail. For other runs, only if they took 2 ms or the figure is ten seconds old, and at most 200 times a second on a worker |

START is written just before a run's first output, if there is any. Deriving it from the report in every case would be
simpler, but `aws logs tail --follow` asks only for lines newer than the last that it saw, and would miss the START of
every long run.

## Options that we did not build

- **One batch for all of a worker's tenants.** It would make one write in five seconds however many functions ran. But
  reading one function's reports would mean scanning everybody's, and a tenant's quota could not be enforced by subject.
- **Measuring memory on the thread that freezes idle sandboxes.** It visits a sandbox once a second, after the report has
  been written, so the run that used the memory would never be the one to show it.
- **A second descriptor for log records,** as Lambda has. Records and plain `print` calls would lose their order, and each
  sandbox would cost another socket. Two bytes that UTF-8 never uses mark a record in the same stream instead.

## A trap

Cgroups are used again by later sandboxes, and version 2 can't reset `memory.peak` except for one open descriptor. So a
sandbox notes the mark that it inherits, and reports its highest sampled usage until it has passed that mark.
