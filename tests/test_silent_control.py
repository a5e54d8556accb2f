"""A front-end gives up a call whose control node has gone silent, and not one whose node is stopping."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import SAMPLE, etcd, eventually, require, returning, run
from harness.cluster import is_ready
from harness.netns import without_routes
from harness.relay import relay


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


def test_a_change_ends_soon_when_only_control_has_lost_its_connection(own_cluster):
    require("nft")
    with without_routes():
        cluster = own_cluster(*etcd.SMALL)
        try:
            cluster.cli("node", "stop", "control-1")
            tenant = cluster.new_tenant()
            tenant.deploy(Environment={"Variables": {"PAD": "x" * 3000}})
            nodes = json.loads((cluster.dir / "topology.json").read_text())["nodes"]
            [port] = [node["address"].split(":")[1] for node in nodes if node["name"] == "control-0"]
            # Only the answer is so long. The reset goes to its sender alone.
            rule = f"tcp sport {port} meta length > 3000 reject with tcp reset"
            chain = f"chain in {{\ntype filter hook input priority 0\n{rule}\n}}"
            run("nft", "-f", "-", input=f"table ip lose {{\n{chain}\n}}\n")

            # Control waits for the owner, and meanwhile acknowledges the request. Or the front-end would send that again.
            owners = cluster.nodes("placement")
            for owner in owners:
                cluster.signal(owner, signal.SIGSTOP)
            threading.Timer(1, lambda: [cluster.signal(owner, signal.SIGCONT) for owner in owners]).start()

            began = time.monotonic()
            answer = tenant.http("PUT", "/2015-03-31/functions/sample/configuration", {"Timeout": 9})

            assert answer.status == 500 and time.monotonic() - began < 8
        finally:
            cluster.down()


def test_an_orderly_restart_of_a_control_node_fails_no_change(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "stop", "control-1")
    calling = set()

    def stop_before_the_word_that_the_client_waits(connection, data):
        if len(data) > 3500:
            calling.add(connection)
        elif connection in calling:
            calling.clear()
            cluster.signal(cluster.node("control-0"), signal.SIGTERM)
            time.sleep(0.3)

    relay(cluster, "frontend-0", "control", stop_before_the_word_that_the_client_waits)
    tenant, variables = cluster.new_tenant(), {"Variables": {"MARKS_THE_CALL": "x" * 4000}}
    tenant.deploy(code=returning(1))

    assert (
        tenant.client.update_function_configuration(**SAMPLE, Environment=variables)["Environment"]
        == variables
    )
    eventually(lambda: not is_ready(cluster.node("control-0")))
