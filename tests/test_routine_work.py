"""After routine work, or a fault that has passed, nothing stays blocked."""

from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP

from harness import INVOKE, Hold, eventually


def test_a_worker_that_was_stopped_blocks_nothing_after_a_takeover(own_cluster):
    cluster = own_cluster("--partitions", 1)
    tenant = with_a_limit_of_one(cluster)
    cluster.cli("node", "stop", "worker-3")

    cluster.signal(cluster.node(partition(cluster)["owner"]), SIGKILL)

    assert tenant.invoke().result


def test_a_partition_is_not_handed_over_while_a_silent_host_may_have_runs(own_cluster):
    cluster = own_cluster("--partitions", 1)
    tenant, busy = with_a_limit_of_one(cluster), with_a_limit_of_one(cluster)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        pool.submit(busy.invoke, event=hold.event)
        eventually(lambda: hold.runs)
        (host,) = eventually(lambda: [host for host in cluster.status()["hosts"] if host["running"]])
        cluster.signal(cluster.node(host["worker"]), SIGKILL)
    eventually(lambda: "silent" in conditions(cluster))

    assert "is silent" in cluster.cli("partition", "hand-over", 0, check=False).stderr
    assert tenant.invoke().result
    cluster.cli("partition", "hand-over", 0, "--force")


def test_a_host_that_vanished_without_runs_neither_keeps_its_partition_nor_blocks_a_function(own_cluster):
    cluster = own_cluster("--partitions", 1)
    tenant = with_a_limit_of_one(cluster)
    cluster.signal(cluster.node("worker-3"), SIGKILL)
    eventually(lambda: "silent" in conditions(cluster))

    eventually(lambda: cluster.cli("partition", "hand-over", 0, check=False).returncode == 0)

    assert "silent" in conditions(cluster), "it had to leave the roster first"
    assert tenant.invoke().result


def test_no_small_function_depends_on_one_worker(own_cluster):
    cluster = own_cluster("--partitions", 1, "--workers", 2, "--hosts-per-worker", 12, simulated=True)
    tenant, names = cluster.new_tenant(), [f"f{number}" for number in range(80)]
    for name in names:
        tenant.deploy(name, Timeout=5)
        tenant.client.put_function_concurrency(FunctionName=name, ReservedConcurrentExecutions=1)

    for worker in cluster.nodes("worker"):
        cluster.signal(worker, SIGSTOP)
        eventually(lambda: conditions(cluster).count("silent") >= 12)
        with ThreadPoolExecutor(8) as pool:
            answers = pool.map(lambda name: tenant.http("POST", INVOKE.replace("sample", name), {}), names)
            statuses = {answer.status for answer in answers}
        cluster.signal(worker, SIGCONT)
        assert statuses == {200}
        cluster.until_serving()


def test_a_partition_keeps_a_host_and_new_tenants_go_where_hosts_serve(own_cluster):
    cluster = own_cluster("--partitions", 2, "--workers", 2, "--hosts-per-worker", 1)
    [host] = [host for host in cluster.status()["hosts"] if host["partition"] == 1]

    assert "no host" in cluster.cli("partition", "take", 0, "--host", host["id"], check=False).stderr
    assert (
        cluster.operator.http("PUT", f"/lanternfish/v1/hosts/{host['id']}/partition", {"partition": 0}).status
        == 409
    )

    cluster.cli("worker", "drain", host["worker"])
    for tenant in cluster.new_tenant(), cluster.new_tenant():
        tenant.deploy(Timeout=10)
        assert tenant.invoke().result
    assert (
        "No host"
        in cluster.cli("tenant", "create", "lost", "--concurrency", 1, "--partition", 1, check=False).stderr
    )


def with_a_limit_of_one(cluster):
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=900)
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=1)
    return tenant


def partition(cluster):
    return cluster.status()["partitions"][0]


def conditions(cluster):
    return [host["condition"] for host in cluster.status()["hosts"]]
