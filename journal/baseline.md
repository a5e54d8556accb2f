# The baseline

Commit `1f65f8e`, whose subject starts with "Baseline:", is the first at which `warm`, `cold` and `onsale` all ran
from start to finish with real sandboxes and no violation. Nothing before it was tuned for speed.
Later work is measured against it.
