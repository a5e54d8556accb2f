"""A front-end gives up a call whose control node has gone silent."""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness import etcd, eventually


def test_changes_under_way_end_soon_when_their_control_node_goes_silent(own_cluster):
    cluster = own_cluster(*etcd.SMALL)
    cluster.cli("node", "stop", "control-1")
    tenant, control, path = cluster.new_tenant(), cluster.node("control-0"), "/2015-03-31/functions/sample"
    tenant.deploy()
    # With no owner to confirm it, the change stays under way for 8 s once it is saved.
    cluster.kill_all("placement")

    with ThreadPoolExecutor() as pool:
        change = pool.submit(tenant.http, "DELETE", path)
        eventually(lambda: tenant.http("GET", path).status == 404)
        cluster.signal(control, signal.SIGSTOP)
        try:
            assert change.result(timeout=25).status in (500, 503)
        finally:
            cluster.signal(control, signal.SIGCONT)
