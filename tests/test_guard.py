"""A worker that is stopped past the end of a lease loses that run, and no other sandbox."""

from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from harness import Hold, eventually, zip_of

COUNTS = "import itertools\nruns = itertools.count(1)\ndef handler(event, context): return next(runs)"


def test_the_guard_kills_each_run_at_its_own_time_and_spares_the_rest(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, worker = cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy("idle", code=zip_of({"index.py": COUNTS}))
    assert tenant.invoke("idle").result == 1
    with ThreadPoolExecutor() as pool, Hold() as short, Hold() as long:
        for name, timeout in [("long", 14), ("short", 5)]:
            tenant.deploy(name, Timeout=timeout)
        answers = []
        for name, hold in [("long", long), ("short", short)]:
            answers.append(pool.submit(tenant.invoke, name, hold.event))
            eventually(lambda hold=hold: hold.runs)

        cluster.signal(worker, SIGSTOP)
        try:
            eventually(lambda: not short.runs)
            assert long.runs == 1
            eventually(lambda: not long.runs)
        finally:
            cluster.signal(worker, SIGCONT)

    assert {answer.result().error["errorType"] for answer in answers} == {"Lanternfish.OutcomeUnknown"}
    assert tenant.invoke("idle").result == 2
