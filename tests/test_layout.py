"""An operator's order is checked against the hosts that the cluster really has."""

import subprocess
from signal import SIGKILL

import pytest
from harness import eventually

STORES = "etcd-0 etcd-1 etcd-2 nats-0 nats-1 nats-2 control-0 dispatcher-0 frontend-0 placement-0"


def refusal(cluster, *command):
    done = cluster.cli(*command, check=False)
    assert done.returncode != 0, done.stdout
    return done.stderr


def start(machines, **layout):
    machines.configure(**layout)
    for machine in map(machines.install, layout):
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()


def test_no_move_or_drain_leaves_a_partition_to_one_zone(own_cluster):
    cluster = own_cluster("--zones", 3, "--partitions", 2, "--workers", 6, "--seats", 4)
    cluster.new_tenant()
    hosts = {host["worker"]: host["id"] for host in cluster.status()["hosts"] if host["partition"] == 0}

    def take(*workers):
        return ["partition", "take", 1, *(f"--host={hosts[f'worker-{number}']}" for number in workers)]

    assert "Losing zone zone-0 could stop partition 0" in refusal(cluster, *take(1, 2, 4))
    assert "Losing zone zone-0" in refusal(cluster, "worker", "drain", "worker-1", "worker-2", "worker-4")
    assert not any(host["order"] or host["moving_to"] for host in cluster.status()["hosts"])

    cluster.cli("zone", "drain", "zone-0")
    assert "Losing zone zone-0 could stop partition 0" in refusal(cluster, *take(1, 2))
    cluster.cli("zone", "resume", "zone-0")

    cluster.cli(*take(0, 1, 2))
    cluster.cli("zone", "drain", "zone-1")
    assert "Losing zone zone-0" in refusal(cluster, "zone", "drain", "zone-2")


@pytest.mark.parametrize("other", ["moved", "dead"])
def test_a_tenants_last_host_is_drained_only_by_force(own_cluster, other):
    cluster = own_cluster("--workers", 2, "--partitions", 2)
    tenant = cluster.new_tenant()
    tenant.deploy()
    cluster.cli("partition", "take", 0, "--tenant", tenant.name)
    if other == "moved":
        cluster.cli("partition", "take", 1, "--host", 1000)
    else:
        cluster.signal(cluster.node("worker-1"), SIGKILL)
        eventually(lambda: sum(host["condition"] == "silent" for host in cluster.status()["hosts"]) >= 2)

    assert "Partition 0 would have no host" in refusal(cluster, "worker", "drain", "worker-0")

    assert tenant.invoke().result
    cluster.cli("worker", "drain", "--force", "worker-0")


def test_no_drain_leaves_a_roster_that_is_mostly_dead(own_cluster):
    cluster = own_cluster("--workers", 5, "--partitions", 1, "--seats", 4)
    cluster.new_tenant()
    for name in "worker-0", "worker-1":
        cluster.signal(cluster.node(name), SIGKILL)
    eventually(lambda: sum(host["condition"] == "silent" for host in cluster.status()["hosts"]) >= 2)

    assert "hosts would be down" in refusal(cluster, "worker", "drain", "worker-2", "worker-3")


def test_no_tenant_goes_to_a_partition_whose_hosts_have_yet_to_start(machines):
    machines.partitions = 1
    start(machines, stores=STORES, work="worker-0")
    machines.partitions = 2
    machines.configure(stores=STORES, work="worker-0")
    for node in "placement-0", "control-0":
        machines.install("stores").cli("node", "restart", node)
    eventually(lambda: len(machines.status()["partitions"]) == 2)

    assert "No host" in refusal(machines, "tenant", "create", "early", "--concurrency", 1, "--partition", 1)
    for tenant in machines.new_tenant(), machines.new_tenant():
        tenant.deploy()
        assert tenant.invoke().result


def test_no_node_is_restarted_while_removed_ones_hold_a_partition_or_its_hosts(machines):
    layout = {"stores": f"{STORES} frontend-1 placement-1", "work": "worker-0 worker-1"}
    start(machines, **layout, gone="worker-2 worker-3 worker-4 placement-2")
    tenant = machines.new_tenant()
    tenant.deploy()
    gone = machines.install("gone")
    machines.configure(**layout)
    for name in layout:
        machines.install(name)
    via = ["--via", f"LANTERNFISH_DIR={machines.root}/{{machine}} {machines.binary}", "--timeout", 30]

    for command in ["upgrade", "apply"], ["authority", "replace"]:
        assert "worker drain worker-2 worker-3 worker-4" in refusal(machines, *command, *via)
    assert "worker-2 has left the cluster file" in machines.cli("status").stdout
    machines.cli("worker", "drain", "worker-2")
    machines.cli("worker", "retire", "worker-3", "worker-4")
    eventually(lambda: {host["worker"] for host in machines.status()["hosts"]} == {"worker-0", "worker-1"})

    assert "placement-2 has left the cluster file" in refusal(machines, "upgrade", "apply", *via)
    gone.down()
    machines.cli("upgrade", "apply", *via)
    assert tenant.invoke().result


def test_a_replacement_of_the_authority_that_is_cut_short_in_its_last_round_is_only_finished(own_cluster):
    cluster = own_cluster(*"--workers 1 --partitions 1 --dispatchers 1 --frontends 1 --placements 1".split())
    replace = [cluster.binary, "authority", "replace", "--allow-downtime", "--dir", cluster.dir]
    with subprocess.Popen(replace, stdout=subprocess.PIPE, text=True) as first:
        assert any(line.startswith("3 of 3") for line in first.stdout)
        first.kill()
    authority = (cluster.dir / "secrets/ca.pem").read_text()

    assert "1 of 3" not in cluster.cli(*replace[1:4]).stdout

    assert (cluster.dir / "secrets/ca.pem").read_text() == authority
    assert not (cluster.dir / "secrets/replacement.json").exists()


def test_a_tenants_limit_goes_below_what_it_has_provisioned_only_to_stop_it(cluster, tenant, client):
    def provision(count):
        client.put_provisioned_concurrency_config(
            FunctionName="sample", Qualifier="1", ProvisionedConcurrentExecutions=count
        )

    tenant.deploy(Publish=True)
    provision(3)

    assert "3 provisioned" in refusal(cluster, "tenant", "limit", tenant.name, 2)
    cluster.cli("tenant", "limit", tenant.name, 0)
    provision(2)
    cluster.cli("tenant", "limit", tenant.name, 2)


def test_a_partition_goes_to_the_node_that_is_named_though_nodes_have_different_files(machines):
    machines.partitions = 1
    rest = STORES.replace("placement-0", "placement-1 placement-2")
    start(machines, stores=f"{rest} placement-0", work="worker-0")
    machines.install("stores").cli("node", "stop", "placement-0")
    machines.configure(stores=rest, work="worker-0")
    machines.install("stores").cli("node", "restart", "control-0")
    machines.until_serving()

    for heir in "placement-1", "placement-2":
        assert f"{heir} owns partition 0" in machines.cli("partition", "hand-over", 0, "--to", heir).stdout


def test_an_unfinished_replacement_of_the_authority_learns_of_machines_that_are_added(machines):
    machines.configure(stores=STORES, work="worker-0")
    (unfinished := machines.dir / "secrets/replacement.json").write_text("[]")

    machines.configure(stores=STORES, work="worker-0", stolen="worker-1")
    machines.configure(stores=STORES, work="worker-0")

    assert '"stolen"' in unfinished.read_text()
