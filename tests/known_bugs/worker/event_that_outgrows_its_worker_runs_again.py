"""An event with MaximumRetryAttempts=0 whose handler ends by taking more than the worker has."""
from _worker import *
F = "import time\ndef h(e, c):\n    print('began', flush=True); time.sleep(0.2); held = [b'x' * (8 << 20) for _ in range(80)]"
with SmallMachine(400) as m, small_cluster(1, "--set", "event_retry_ms=500") as c:
    m.take(c, "worker-0")
    t = c.tenant("shop"); t.create("f", F, MemorySize=1024, Timeout=20); t.policy("f", MaximumRetryAttempts=0)
    t.event("f"); until(lambda: t.queue()["dead_letters"], 70, 1); time.sleep(1)
    n = t.logs("f").count("began"); say([(d["cause"], d["attempts"], d["error"][-110:]) for d in t.queue()["dead_letters"]])
    verdict(n > 1, f"it ran {n} times")
