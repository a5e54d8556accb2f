"""Large invokes that queue for a worker's link are each sent once."""

import json

import pytest
from harness import at_once, require, run, zip_of
from harness.netns import without_routes


@pytest.fixture
def own_network():
    with without_routes():
        yield


def test_a_burst_of_large_invokes_gets_through_a_modest_link(own_network, own_cluster):
    require("tc")
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1, "--set", "frontend_threads=1")
    tenant, event = cluster.new_tenant(), "x" * 1_000_000
    tenant.deploy(code=zip_of({"index.py": "def handler(event, context): return len(event)"}), Timeout=60)
    tenant.invoke()
    nodes = json.loads((cluster.dir / "machine.json").read_text())["topology"]["nodes"]
    port = next(node["address"] for node in nodes if node["role"] == "worker").rsplit(":", 1)[1]
    shaping = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 80mbit quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ]
    run("tc", "-batch", "-", input="\n".join(shaping))

    assert at_once(70, lambda _: tenant.invoke(event=event).result) == [len(event)] * 70
