"""A partition leaves an owner that is starved of CPU, or that has more than its share, and no invoke fails."""

import contextlib
import os
import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from harness import INVOKE, SAMPLE, Load, eventually, returning
from harness.wires import wire, wire_to_etcd


def test_a_starved_owner_keeps_serving_while_etcd_is_down_and_then_hands_its_partition_over(own_cluster):
    cluster = own_cluster("--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke()
    favour_placement(cluster)
    [owner] = owners(cluster)
    with Load(tenant) as load, contextlib.ExitStack() as starvation:

        def bid_is_made_in_an_outage():
            """A node bids only until it has noticed the outage. If one stall spoils its trial, that takes another outage."""
            eventually(lambda: nodes_that_reach_etcd(cluster) == len(cluster.nodes("placement")))
            with paused(cluster, cluster.nodes("etcd")):
                before = bids(cluster)
                starvation.enter_context(starved(cluster, cluster.node(owner)))
                eventually(lambda: bids(cluster) > before or not nodes_that_reach_etcd(cluster))
                load.goes_on()
                if bids(cluster) > before:
                    return True
                starvation.close()
                time.sleep(
                    2
                )  # For so long it still counts as starved, and could lose its partition between two outages.

        assert any(bid_is_made_in_an_outage() for _ in range(3))
        eventually(lambda: owners(cluster) not in ([owner], [None]))
        load.goes_on()


def test_a_node_that_returns_gets_a_partition_back(own_cluster):
    cluster = own_cluster("--partitions", 2)
    tenants = [cluster.new_tenant(), cluster.new_tenant()]
    for partition, tenant in enumerate(tenants):
        cluster.cli("partition", "take", partition, "--tenant", tenant.name)
        tenant.deploy()
    cluster.signal(cluster.node("placement-0"), SIGKILL)
    eventually(lambda: owners(cluster) == ["placement-1"] * 2)

    with Load(tenants[0], clients=3) as one, Load(tenants[1], clients=3) as other:
        cluster.cli("node", "restart", "placement-0")
        favour_placement(cluster)
        eventually(lambda: set(owners(cluster)) == {"placement-0", "placement-1"})
        one.goes_on()
        other.goes_on()
    assert bids(cluster)


def test_an_owner_with_link_threads_gives_no_false_429_through_restarts_of_its_peers_and_itself(own_cluster):
    cluster = own_cluster("--partitions", 1, "--set=placement_link_threads=3")
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=6)

    with Load(tenant, clients=6) as load:
        load.goes_on()
        for node in "worker-0", *owners(cluster):
            cluster.cli("node", "restart", node)
            cluster.until_serving()
            load.goes_on()


def owners(cluster):
    return [row["owner"] if row["serving"] else None for row in cluster.status()["partitions"]]


def bids(cluster):
    return cluster.metric("placement", "lanternfish_hand_over_bids_total")


def nodes_that_reach_etcd(cluster):
    return cluster.metric("placement", "lanternfish_etcd_reachable")


def favour_placement(cluster):
    """On a busy machine every node is starved, and none would pass its trial."""
    for node in cluster.nodes("placement"):
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, node["pid"], -20)


@contextlib.contextmanager
def paused(cluster, nodes):
    for node in nodes:
        cluster.signal(node, SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            cluster.signal(node, SIGCONT)


@contextlib.contextmanager
def starved(cluster, node):
    """Lets the node run for a fifth of the time, in pauses that are too short for its hosts to complain."""
    done = threading.Event()

    def stutter():
        while not done.wait(0.015):
            with paused(cluster, [node]):
                time.sleep(0.06)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def give_to_first_node(cluster):
    cluster.until_serving()
    cluster.cli("partition", "hand-over", 0, "--to", "placement-0")
    # A node that has lost a partition takes none for a while, unless it has restarted since.
    cluster.cli("node", "restart", "placement-1")


def test_an_owner_that_is_cut_off_from_etcd_hands_its_partition_over(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1)
    cut = wire_to_etcd(cluster, "placement-0")
    give_to_first_node(cluster)
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1))

    cut()

    eventually(lambda: cluster.status()["partitions"][0]["owner"] == "placement-1")
    tenant.client.update_function_code(**SAMPLE, ZipFile=returning(2))
    assert tenant.invoke().result == 2


def test_an_owner_that_is_cut_off_from_one_front_end_hands_its_partition_over(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1)
    cut = wire(cluster, "frontend-0", to=["placement-0"])
    give_to_first_node(cluster)
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1), Timeout=3)

    cut()

    eventually(lambda: cluster.status()["partitions"][0]["owner"] == "placement-1")
    eventually(lambda: tenant.http("POST", INVOKE, {}).status == 200)
