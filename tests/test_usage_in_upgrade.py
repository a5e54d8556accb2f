"""A worker's unsent counts, as it is upgraded and rolled back beside the previous release."""

from contextlib import suppress

import urllib3
from harness import BINARY, eventually, run
from harness.bucket import bucket_down
from harness.cluster import previous_release
from harness.etcd import SMALL
from test_history import totals, until_counted


def test_each_release_sends_once_what_the_other_left_on_a_workers_disk(own_cluster):
    cluster = own_cluster(*SMALL, binary=previous_release())
    tenant, names = cluster.new_tenant(), ["by-previous", "by-this", "by-previous-again"]

    def restart(name, program):
        cluster.cli("node", "stop", name)
        run(program, "node", "start", name, "--dir", cluster.dir)
        cluster.until_ready(name)
        return urllib3.request("GET", cluster.node(name)["metrics"].replace("/metrics", "/version")).data

    def is_on_disk(function):
        with suppress(FileNotFoundError):
            return function.encode() in (cluster.dir / "data/worker-0/recent-counts.copy").read_bytes()

    # One control node of each release takes the counts.
    newer = restart("control-0", BINARY)
    for name in names:
        tenant.deploy(name)
    for runs, (name, next_program) in enumerate(zip(names, [BINARY, previous_release(), BINARY]), 1):
        tenant.invoke(name).result
        until_counted(tenant, invokes=2 * runs - 1)
        eventually(lambda name=name: not is_on_disk(name))
        with bucket_down(cluster):
            tenant.invoke(name).result
            eventually(lambda name=name: is_on_disk(name))
            cluster.kill_all("worker")
        assert (restart("worker-0", next_program) == newer) == (next_program == BINARY)
        cluster.until_serving()
        until_counted(tenant, invokes=2 * runs)

    assert tenant.invoke(names[0], {"throw": "last"}).error
    eventually(lambda: totals(tenant).get("errors"))
    assert totals(tenant)["invokes"] == 2 * len(names) + 1
