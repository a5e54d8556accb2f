# START, END and REPORT without a cost on every invoke

**The decision.** A run leaves one small record of numbers, and its three lines are made from that when somebody reads the
log. The records of warm runs that succeed and print nothing wait in a queue of their own, which is written every five
seconds, or less often on a busy host, and keeps 500 for each function. `Max Memory Used` is read from the cgroup only when it may have changed.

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

## What it costs

**A busy function: about 0.6% of an invoke's CPU.** In a `perf` profile of the workers during `lanternfish-lab run warm --brief`, on
16 cores of a 32-core AMD EPYC virtual machine, writing reports took 1.2% of the samples, and the thread that talks to the
stores, with all its other work, 1.5%. Workers were a fifth of the invoke's CPU. Three alternating runs before and after could
not resolve that, because the machine's other cores were busy: `cpu_us` was 162, 127 and 197 before, and 185, 189 and 192 after.

**A function that is seldom called: one batch, which is 0.4 to 1.1 ms of CPU,** nearly all of it in the three stores. We invoked
200 silent functions once every seven seconds each, and compared that with standing idle, twice. The rest of such an invoke
costs the platform 1.0 to 1.7 ms. We had guessed that five seconds would make this negligible, and it does not: a full host could
have written 80 batches a second. So a flush now puts off the next by 100 ms for each batch, which holds a host to ten batches
a second, or about 1% of a core. That is still 30,000 writes a second for each store in a region of 3,000 hosts, which we have not
run: the lab's simulated sandboxes write no logs.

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
