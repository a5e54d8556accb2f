"""What docs/zones.md says of a lost zone, and tells an operator to do. Sandboxes are real."""

from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP

from harness import Hold, Load, eventually
from test_outages import attempt


def owners_zone(cluster):
    return cluster.node(cluster.status()["partitions"][0]["owner"])["zone"]


def nodes_in(cluster, zone):
    return [node for node in cluster.description["nodes"] if node["zone"] == zone]


def serving_zones(cluster):
    serving = (host["worker"] for host in cluster.status()["hosts"] if host["condition"] == "serving")
    return {cluster.node(worker)["zone"] for worker in serving}


def begin_run(pool, tenant, sleep_ms):
    run = pool.submit(tenant.invoke, event={"print": "begun", "sleep_ms": sleep_ms})
    eventually(lambda: "begun" in tenant.cli("logs", "sample").stdout)
    return run


def hold_run(pool, tenant, hold):
    run = pool.submit(tenant.invoke, event=hold.event)
    eventually(lambda: hold.runs)
    return run


def test_a_paused_zones_run_is_dead_before_its_slot_is_given_away(own_cluster):
    cluster = own_cluster("--zones", 3, "--partitions", 1, "--placements", 3, "--workers", 3)
    tenant, other = cluster.new_tenant(concurrency=1), cluster.new_tenant()
    tenant.deploy(Timeout=900)
    other.deploy(Timeout=900)
    # zone-2 has no front-end, so the clients can tell what becomes of their runs.
    zone = nodes_in(cluster, "zone-2")

    with ThreadPoolExecutor() as pool, Hold() as hold:
        cluster.cli("worker", "drain", "--force", "worker-0", "worker-1")
        stranded = hold_run(pool, tenant, hold)
        cluster.cli("worker", "resume", "worker-0", "worker-1")
        cluster.cli("partition", "hand-over", 0, "--to", "placement-2")
        for node in zone:
            cluster.signal(node, SIGSTOP)
        spared = pool.submit(other.invoke, event={"sleep_ms": 23_000})
        assert hold.runs and not attempt(tenant.invoke)

        assert eventually(lambda: attempt(tenant.invoke)).result["runs"] == 1
        assert not hold.runs
        assert spared.result().result["runs"] == 1

        for node in zone:
            cluster.signal(node, SIGCONT)
        assert stranded.result().error["errorType"] == "Lanternfish.OutcomeUnknown"
    cluster.until_serving()


def test_retiring_a_zone_that_is_only_paused_exceeds_no_limit(machines):
    roles = "etcd nats control placement frontend dispatcher worker".split()
    machines.zones = {f"m{number}": f"zone-{number}" for number in range(3)}
    machines.configure(**{name: " ".join(f"{role}-{name[1]}" for role in roles) for name in machines.zones})
    *_, paused = everywhere = [machines.install(name) for name in machines.zones]
    for machine in everywhere:
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()
    tenant = machines.new_tenant(concurrency=1)
    tenant.deploy(Timeout=900)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        machines.cli("worker", "drain", "--force", "worker-0", "worker-1")
        hold_run(pool, tenant, hold)
        machines.cli("worker", "resume", "worker-0", "worker-1")
        worker = paused.node("worker-2")
        paused.signal(worker, SIGSTOP)
        try:
            eventually(lambda: "zone-2" not in serving_zones(machines))
            assert hold.runs
            machines.cli("zone", "retire", "zone-2")
            assert tenant.invoke().result and not hold.runs
        finally:
            paused.signal(worker, SIGCONT)


def test_a_worker_without_an_owner_ends_its_run_and_keeps_its_idle_sandboxes(own_cluster):
    cluster = own_cluster("--partitions", 1, "--placements", 1, "--workers", 1)
    busy, idle = cluster.new_tenant(), cluster.new_tenant()
    busy.deploy(Timeout=900)
    idle.deploy()
    idle.invoke()

    with ThreadPoolExecutor() as pool:
        run = begin_run(pool, busy, 60_000)
        cluster.kill_all("placement")
        assert run.result().error["errorType"] == "Lanternfish.OutcomeUnknown"

    cluster.cli("node", "start", "placement-0")
    assert eventually(lambda: attempt(idle.invoke)).result["runs"] == 2
    assert cluster.metric("worker", "lanternfish_runs_fenced_total") == 1


def test_a_zone_is_drained_and_another_retired_and_both_return(own_cluster):
    cluster = own_cluster("--zones", 3, "--hosts-per-worker", 60, "--seats", 4)
    tenant = cluster.new_tenant(concurrency=1000)
    tenant.deploy(Timeout=900)
    zones, drained = serving_zones(cluster), owners_zone(cluster)
    assert "only zone-0, zone-1, zone-2" in cluster.cli("zone", "drain", "north", check=False).stderr
    assert "drain it instead" in cluster.cli("zone", "retire", "zone-2", check=False).stderr

    with Load(tenant) as load:
        load.goes_on()
        cluster.cli("zone", "drain", drained)
        assert serving_zones(cluster) == zones - {drained} and owners_zone(cluster) != drained
        load.goes_on()
        cluster.cli("zone", "resume", drained)
        assert serving_zones(cluster) == zones

    for node in nodes_in(cluster, "zone-2"):
        cluster.signal(node, SIGKILL)
    eventually(lambda: "zone-2" not in serving_zones(cluster))
    assert "worker-0 is still" in cluster.cli("worker", "retire", "worker-2", "worker-0", check=False).stderr
    assert not any(host["order"] for host in cluster.status()["hosts"])
    for _ in range(2):
        cluster.cli("zone", "retire", "zone-2")
    assert sum(host["condition"] == "outside" for host in cluster.status()["hosts"]) == 120
    assert tenant.invoke().result

    cluster.up()
    cluster.cli("zone", "resume", "zone-2")
    assert serving_zones(cluster) == zones
