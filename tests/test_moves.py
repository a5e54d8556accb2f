"""Tenants and hosts change partition under load, and every promise holds meanwhile."""

from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from harness import INVOKE, Hold, Load, eventually


def test_a_tenant_at_its_limit_moves_and_moves_back_with_no_failed_invoke(own_cluster):
    cluster = own_cluster()
    tenant = tenant_in(cluster, 0, limit=6)
    with Load(tenant, clients=6) as load:
        for partition in 1, 0, 1:
            load.goes_on()
            cluster.cli("partition", "take", partition, "--tenant", tenant.name)
            eventually(lambda here=partition: partitions(cluster)[here]["running"] > 0)
            assert partitions(cluster)[1 - partition]["running"] == 0
        load.goes_on()

    tenant.client.update_function_configuration(
        FunctionName="sample", Environment={"Variables": {"GREETING": "moved"}}
    )
    assert tenant.invoke().result["greeting"] == "moved"


def test_a_run_that_is_left_behind_still_counts_against_the_limit(own_cluster):
    cluster = own_cluster()
    tenant = tenant_in(cluster, 0, limit=1)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        long_run = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs and partitions(cluster)[0]["running"] == 1)
        assert partitions(cluster)[0]["busiest"] == [{"tenant": tenant.name, "running": 1}]
        assert [row["load"] for row in partitions(cluster)] == [2.0, 0.0]

        move = pool.submit(cluster.cli, "partition", "take", 1, "--tenant", tenant.name)
        eventually(lambda: partitions(cluster)[1]["tenants"] == 1)

        assert tenant.http("POST", INVOKE, b"{}").status == 503
        assert f"Moving: tenant {tenant.name}, from partition 0 to 1" in cluster.cli("status").stdout
        hold.release()
        assert long_run.result().result
        move.result()
    assert tenant.invoke().result


def test_hosts_move_under_load_and_stay_moved_when_their_worker_restarts(own_cluster):
    cluster = own_cluster("--workers", 2)
    left, joined = tenant_in(cluster, 0, limit=6), tenant_in(cluster, 1, limit=6)
    mover, last = hosts_in(cluster, 0)
    with Load(left) as one, Load(joined) as other:
        one.goes_on()
        cluster.cli("partition", "take", 1, "--host", mover)
        assert "no host" in cluster.cli("partition", "take", 1, "--host", last, check=False).stderr
        one.goes_on()
        other.goes_on()

    [worker] = [host["worker"] for host in cluster.status()["hosts"] if host["id"] == mover]
    cluster.cli("node", "restart", worker)
    cluster.until_serving()
    assert hosts_in(cluster, 0) == [last]

    # The only host that is left to the tenant is the one that came from elsewhere.
    for host in set(hosts_in(cluster, 1)) - {mover}:
        cluster.cli("partition", "take", 0, "--host", host)
    assert hosts_in(cluster, 1) == [mover] and joined.invoke().result


def test_a_move_waits_for_hosts_that_have_stalled(own_cluster):
    cluster = own_cluster("--workers", 1)
    tenant, worker = tenant_in(cluster, 0, limit=1), cluster.node("worker-0")
    cluster.signal(worker, SIGSTOP)
    eventually(lambda: all(host["condition"] == "silent" for host in cluster.status()["hosts"]))

    with ThreadPoolExecutor() as pool:
        move = pool.submit(cluster.cli, "partition", "take", 1, "--tenant", tenant.name)
        # Each look waits for the stopped worker, as the move's first does.
        cluster.status(), cluster.status()
        cluster.signal(worker, SIGCONT)
        move.result()

    assert tenant.invoke().result


def tenant_in(cluster, partition, limit):
    tenant = cluster.new_tenant()
    cluster.cli("partition", "take", partition, "--tenant", tenant.name)
    tenant.deploy()
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=limit)
    return tenant


def partitions(cluster):
    return cluster.status()["partitions"]


def hosts_in(cluster, partition):
    return [host["id"] for host in cluster.status()["hosts"] if host["partition"] == partition]
