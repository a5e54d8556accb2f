# A cgroup for a cluster that runs without systemd

The nodes that `up` starts share its session. The kernel's autogroups then treat all 18 as one program, so beside twelve busy ones they got half of one core in four. An upgrade under load failed 15,334 invokes so,
and none in a cgroup with 64 times the weight.

`up`, `machine start` and `node start` now put the nodes in a cgroup beneath the command's own, and the workers put their sandboxes there too. The audits start their nodes with those commands.

| Option | Result |
|---|---|
| Weight for the nodes alone | Not built. A platform that outweighs its sandboxes [costs a warm invoke a fifth more CPU](warm-path.md), and handlers would still starve. So the two stay equal within the cgroup |
| 64 times the weight | Not built. A client on the same machine would get next to nothing while sandboxes keep every core busy |
| One program's weight for each node | Kept. It is what systemd's units give |

Twelve busy programs, each in a session of its own, shared four cores with a default cluster. Six callers in a loop invoked a handler that computes for 20 ms, for 6 s. These are alternate runs of a
build without LTO, on a busy machine with cgroup v1.

| | Invokes a second | Median, ms |
|---|---|---|
| No cgroup | 4.2, 6.3, 6.5 | 1,073, 668, 791 |
| With it | 46, 49, 45 | 121, 116, 124 |

**The lab and the tests make none** (`LANTERNFISH_CPU_WEIGHT=0`), since their clients run on the same machine and would lose their share.

**Where systemd manages cgroup v2 there is none,** since a session's cgroup is not ours to divide. Each worker has a scope of its own there. The path for cgroup v2 without systemd has not been run.
