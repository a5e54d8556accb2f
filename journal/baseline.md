# The baseline

Commit `1f65f8e`, whose subject starts with "Baseline:", is the first at which `warm`, `cold` and `onsale` all ran
from start to finish with real sandboxes and no violation. Nothing before it was tuned for speed.
Later work is measured against it.

Its lab asks for no dispatcher, which its `up` had just begun to refuse. To run it, change `dispatchers: 0` to 1 in
`crates/lab/src/cluster/own.rs`. Three runs each on a quiet 32-core AMD EPYC virtual machine:

| | |
|---|---|
| `onsale --stretch 0.4` | `sale_p99_ms` 1,708, 126, 156; `bystander_p99_ms` 91, 16, 21; `origin_fetches` 31, 17, 20 |
| `cold --scale 0.1`, p50 in ms | Native 12.8, 10.5, 13.1; Python 38, 32, 44; Node 37, 42, 46 |
| `warm --stretch 0.5`, under a later lab | `serial_p50_us` 620, 544, 514; `cpu_us` 294, 307, 254 |
