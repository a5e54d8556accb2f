"""What docs/operations.md tells an operator to do, under load and with no failed invoke."""

import shutil
import signal

from harness import Load, eventually, require, run


def test_every_node_restarts_in_turn(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy()
    with Load(tenant) as load:
        for node in cluster.description["nodes"]:
            load.goes_on()
            cluster.cli("node", "restart", node["name"])
            assert cluster.node(node["name"])["pid"] != node["pid"]
        load.goes_on()
    tenant.deploy("after")


def test_a_worker_is_added_and_the_others_are_drained_and_retired(own_cluster):
    cluster = own_cluster("--workers", 2)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=6)
    first = cluster.node("frontend-0")
    with Load(tenant) as load:
        load.goes_on()
        cluster.up("--workers", 3)
        cluster.cli("worker", "drain", "worker-0")
        assert "drain it instead" in cluster.cli("worker", "retire", "worker-1", check=False).stderr
        cluster.cli("node", "stop", "worker-1")
        cluster.cli("worker", "retire", "worker-1")
        cluster.signal(cluster.node("worker-0"), signal.SIGKILL)
        load.goes_on()
        assert serving_workers(cluster) == {"worker-2"}

        cluster.cli("node", "start", "worker-0")
        cluster.cli("worker", "resume", "worker-0")
        eventually(lambda: serving_workers(cluster) == {"worker-0", "worker-2"})
    assert cluster.node("frontend-0") == first

    cluster.signal(cluster.node("worker-2"), signal.SIGKILL)
    cluster.cli("worker", "retire", "worker-2")


def test_a_partition_is_added_to_a_running_cluster(own_cluster):
    cluster = own_cluster("--partitions", 1, "--workers", 2, "--hosts-per-worker", 4, "--seats", 20)
    tenant = cluster.new_tenant()
    tenant.deploy()
    with Load(tenant) as load:
        load.goes_on()
        cluster.up("--partitions", 2, "--workers", 3)
        cluster.cli("partition", "take", 1, "--tenant", tenant.name)
        load.goes_on()
    assert cluster.status()["partitions"][1]["leases_granted"] > 0


def test_operators_commands_work_beside_a_public_certificate(own_cluster):
    cluster = own_cluster("--frontends", 1)
    public = "openssl req -x509 -nodes -newkey ed25519 -keyout public.key -out public.pem -subj /CN=shop.test"
    run(*public.split(), cwd=cluster.credentials("frontend"))

    cluster.cli("node", "restart", "frontend-0")

    assert cluster.new_tenant()
    shown = run("openssl", "s_client", "-connect", cluster.endpoints[0].removeprefix("http://"), input="")
    assert "shop.test" in shown.stdout


def test_a_partition_is_handed_over_and_back(own_cluster):
    cluster = own_cluster("--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy()
    with Load(tenant) as load:
        for _ in range(3):
            load.goes_on()
            [before] = cluster.status()["partitions"]
            cluster.cli("partition", "hand-over", 0)
            [after] = cluster.status()["partitions"]
            assert after["owner"] != before["owner"] and after["epoch"] > before["epoch"]
        load.goes_on()


THREE_STORES = {
    "a": "etcd-0 nats-0 control-0 placement-0 frontend-0 dispatcher-0",
    "b": "etcd-1 nats-1 control-1 placement-1 frontend-1",
    "c": "etcd-2 nats-2",
    "w": "worker-0 worker-1",
}


def test_a_store_machine_is_replaced_and_then_relied_on(machines):
    machines.configure(**THREE_STORES)
    a, b, c, w = everywhere = [machines.install(name) for name in THREE_STORES]
    for machine in everywhere:
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()
    tenant = machines.new_tenant()
    tenant.deploy()
    with Load(tenant) as load:
        load.goes_on()
        c.down()
        shutil.rmtree(c.dir)
        machines.configure(**{name.replace("c", "d"): nodes for name, nodes in THREE_STORES.items()})
        machines.install("d").cli("machine", "start")
        machines.until_serving()
        for name in "a", "b", "w":
            machines.install(name).cli("machine", "restart")

        for node in "etcd-0", "nats-0":
            a.cli("node", "stop", node)
        tenant.deploy("later", "nodejs20.x")
        assert tenant.invoke("later").result
        load.goes_on()


def test_a_machine_gets_only_its_own_credentials_and_units_that_systemd_accepts(machines):
    machines.configure(**THREE_STORES)

    def held(name, files):
        return {path.name for path in (machines.dir / "machines" / name).glob(files)}

    assert held("w", "credentials/*") == {"worker-0", "worker-1"}
    assert held("w", "credentials/*/*") == held("c", "credentials/*/*") == {"ca.pem", "node.pem", "node.key"}
    assert "ca.key" not in held("a", "**/*")

    require("systemd-analyze")
    units = [*(machines.dir / "machines").glob("[aw]/systemd/*.service")]
    complaints = run("systemd-analyze", "verify", *units, check=False).stderr.splitlines()
    assert len(units) == 8
    assert [line for line in complaints if "lanternfish" in line and "is not executable" not in line] == []


def test_workers_units_have_protected_memory_in_a_slice_that_has_as_much(machines):
    machines.configure(**THREE_STORES)
    folder = machines.dir / "machines/w/systemd"

    def setting(unit, name):
        return dict(line.split("=", 1) for line in (folder / unit).read_text().splitlines() if "=" in line)[
            name
        ]

    for worker in ["lanternfish-worker-0.service", "lanternfish-worker-1.service"]:
        assert setting(worker, "MemoryMin") == "512M"
        assert setting(setting(worker, "Slice"), "MemoryMin") == "1024M"


def serving_workers(cluster):
    return {host["worker"] for host in cluster.status()["hosts"] if host["condition"] == "serving"}
