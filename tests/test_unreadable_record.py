"""A record that every etcd member has, and that no node can decode."""

import urllib3
from harness import eventually
from harness.etcd import SMALL
from test_etcd_gate import call

# It ends in its path's CRC-32C.
KEY = b"domain/shop.example#1a34b3be"


def readiness(node):
    return urllib3.request("GET", node["metrics"].replace("/metrics", "/ready")).data.decode()


def test_a_node_names_a_record_that_it_cannot_decode_and_is_not_ready_until_that_is_gone(own_cluster):
    cluster = own_cluster(*SMALL)
    (tenant := cluster.new_tenant()).deploy()
    mirrors = cluster.nodes("frontend") + cluster.nodes("control") + cluster.nodes("dispatcher")
    key_field = bytes([0x0A, len(KEY)]) + KEY

    assert b"grpc-status: 0" in call(cluster, "KV/Put", key_field + b"\x12\x07garbage")

    for node in mirrors:
        eventually(lambda node=node: "can't read: reading domain/shop.example" in readiness(node))
        assert "domain/shop.example" in (cluster.dir / f"logs/{node['name']}.log").read_text()
    assert b"grpc-status: 0" in call(cluster, "KV/DeleteRange", key_field)
    for node in mirrors:
        cluster.until_ready(node["name"])
    eventually(lambda: tenant.http("POST", "/lanternfish/v1/keys").status == 201)
