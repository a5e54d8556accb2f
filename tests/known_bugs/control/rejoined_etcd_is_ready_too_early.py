#!/usr/bin/env python3
"""An etcd member comes back on an empty disk, and /readyz says that it is ready. Another member is then killed. Two of three are ready,
so a change ought to be carried out, within an election's time. The race is lost in some tries only, so it tries up to TRIES times."""
from common import *
def ready(c, node):
    try: return urllib.request.urlopen(c.node(node)["ready"], timeout=1).status == 200
    except OSError: return False
with Cluster("--workers", 1, "--partitions", 1, "--frontends", 1) as c:
    t = c.tenant("shop"); t.create("f", "def h(e, c): pass"); bad = []
    for n in range(tries := int(os.environ.get("TRIES", 12))):
        new, other = f"etcd-{n % 3}", f"etcd-{(n + 1) % 3}"
        c.signal(new, signal.SIGKILL); time.sleep(1); shutil.rmtree(f"{c.dir}/data/{new}"); lf("node", "start", new, "--dir", c.dir)
        assert until(lambda: ready(c, new), 30); time.sleep(0.5); c.signal(other, signal.SIGKILL); time.sleep(1); began = time.time()
        r = t.call("PUT", "/2017-10-31/functions/f/concurrency", {"ReservedConcurrentExecutions": n + 1})
        until(lambda: t.call("PUT", "/2017-10-31/functions/f/concurrency", {"ReservedConcurrentExecutions": 50 + n}).status == 200, 20); took = time.time() - began
        lost = open(f"{c.dir}/logs/{new}.log").read().count("failed to publish local member")
        say(f"{new} replaced, {other} killed: {r.status}, a change was made after {took:.1f} s; {new} has failed to publish itself {lost} times")
        bad += [round(took, 1)] * (took > 2.5); c.start(other); assert until(lambda: ready(c, other), 30); time.sleep(6 if bad else 1)
        if len(bad) == 2: break
    verdict(bad, f"with two members ready, changes were held up for {bad} s in {n + 1} tries")
