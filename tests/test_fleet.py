"""Workers come and go, as in an autoscaling group, and no other node is restarted for that."""

import json
import socket
import threading
import time
from contextlib import contextmanager, suppress

from harness import eventually
from harness.cluster import is_ready


def address_of(cluster, name):
    nodes = json.loads((cluster.dir / "machine.json").read_text())["topology"]["nodes"]
    host, port = next(node["address"] for node in nodes if node["name"] == name).split(":")
    return host, int(port)


@contextmanager
def stranger_at(address):
    """Gives the times of the calls to an address that is no longer a node's, and yet does not refuse them."""
    calls = [time.monotonic()]

    def hang_up(listener):
        with suppress(OSError):
            while True:
                listener.accept()[0].close()
                calls.append(time.monotonic())

    with socket.create_server(address) as listener:
        threading.Thread(target=hang_up, args=[listener], daemon=True).start()
        yield calls
        listener.shutdown(socket.SHUT_RDWR)


def test_callers_stay_ready_when_every_worker_has_been_replaced_and_stop_calling_the_old(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    callers = cluster.nodes("frontend") + cluster.nodes("dispatcher")
    cluster.up("--workers", 2)
    cluster.cli("worker", "drain", "worker-0")
    cluster.cli("node", "stop", "worker-0")

    with stranger_at(address_of(cluster, "worker-0")) as calls:
        eventually(lambda: len(calls) > 50 or time.monotonic() > calls[-1] + 3)
        # No invoke has named the new worker, since a load balancer sends none to a node that is not ready.
        eventually(lambda: all(map(is_ready, callers)))
        eventually(lambda: time.monotonic() > calls[-1] + 3)

    tenant = cluster.new_tenant()
    tenant.deploy()
    assert tenant.invoke().result
    assert cluster.nodes("frontend") + cluster.nodes("dispatcher") == callers


def test_a_partition_gets_a_new_owner_just_after_most_of_its_workers_have_stopped(own_cluster):
    cluster = own_cluster("--workers", 5, "--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy()
    [before] = cluster.status()["partitions"]

    for name in "worker-2", "worker-3", "worker-4":
        cluster.cli("node", "stop", name)
    cluster.cli("node", "restart", before["owner"])

    def has_new_owner():
        return any(it["serving"] and it["epoch"] > before["epoch"] for it in cluster.status()["partitions"])

    eventually(has_new_owner)
    assert tenant.invoke().result


def test_status_asks_more_nodes_than_it_may_have_open_files(machines):
    stores = "etcd-0 etcd-1 etcd-2 nats-0 nats-1 nats-2"
    running = f"{stores} control-0 placement-0 frontend-0 dispatcher-0 worker-0"
    machines.configure(off=" ".join(f"worker-{number}" for number in range(1, 100)), on=running)
    machine = machines.install("on")
    for command in "bootstrap", "start", "wait":
        machine.cli("machine", command)

    def is_complete():
        said = machines.cli("status", "--json", through=["prlimit", "--nofile=64"], check=False).stdout
        status = json.loads(said or "{}")
        ready = [
            node["name"] for node in status.get("nodes", []) if node["state"] == "ready" and node["release"]
        ]
        return status.get("partitions") and sorted(ready) == sorted(running.split())

    eventually(is_complete)
