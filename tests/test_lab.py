"""Short forms of the lab's scenarios. They assert the promises; speed is for the full forms to judge."""

import json
import os
from pathlib import Path

import pytest
from harness import BINARY, require, run, skip_unless
from harness.cluster import previous_release

LAB = Path(BINARY).with_name("lanternfish-lab")
NEVER = 1e300


def lab(scenario, *flags):
    """The scenario's metrics. The lab fails if its record shows any broken promise."""
    done = run(LAB, "run", scenario, "--json", *flags)
    report = json.loads(done.stdout.splitlines()[-1])
    assert (report["scenario"], report["violations"]) == (scenario, 0) and report["invokes"] > 0
    print(done.stderr, report)
    return report["metrics"]


def faults(scenario, *flags):
    require("ip")
    if scenario in ("alias", "chaos"):
        skip_unless(os.geteuid() == 0, "real sandboxes on the lab's private network need root")
    return lab(scenario, *flags)


def test_warm():
    require("nginx")
    metrics = lab("warm", "--scale", 0.02, "--stretch", 0.1)
    assert metrics["failed_share"] == metrics["nginx_failed_share"] == 0
    assert metrics["cpu_us"] > 0 and metrics["nginx_cpu_us"] > 0
    assert metrics["printing_failed_share"] == metrics["thirty_failed_share"] == 0


@pytest.mark.parametrize("way", ["from_the_previous_release", "to_the_next"])
def test_upgrade(way):
    older = ["--from", previous_release()] if way == "from_the_previous_release" else []
    metrics = lab("upgrade", "--scale", 0.001, *older)
    assert metrics["failed"] == metrics["lost"] == metrics["nodes_not_restarted"] == 0
    assert metrics["confirmed_events"] > 0


def test_a_catalog_of_many_pages_is_loaded_by_every_role():
    metrics = lab("versions", "--scale", 0.01, "--stretch", 0.2)
    assert metrics["versions"] == 40_000 and metrics["frontend_mb"] < metrics["control_mb"]


def test_history():
    assert lab("history", "--scale", 0.01, "--stretch", 0.05)["exact_after_s"] > 0


def test_logs():
    metrics = lab("logs", "--scale", 0.005, "--stretch", 0.08)
    assert metrics["dropped_share"] == 0 and metrics["lines_per_s"] > 0


def test_cold_against_a_running_cluster(cluster):
    metrics = lab("cold", "--scale", 0.02, "--cluster", cluster.dir / "cluster.json")
    cases = [
        "native",
        "python",
        "node",
        "python_second",
        "python_further",
        "snapstart_python",
        "snapstart_node",
        "checkout_python",
        "checkout_node",
    ]
    assert all(metrics[f"{case}_p99_ms"] < NEVER for case in cases)


@pytest.mark.parametrize("runtime", ["python", "node"])
def test_starts(runtime):
    cases = ",".join(f"{runtime}_{case}" for case in ["clone", "ordinary", "restarted"])
    metrics = lab("starts", "--scale", 0.02, "--cases", cases)
    figures = [
        "clone_ready_cpu_ms",
        "clone_hundred_invokes_memory_mb",
        "ordinary_cpu_ratio",
        "restarted_snapstart_max_ms",
    ]
    assert all(0 < metrics[f"{runtime}_{figure}"] < NEVER for figure in figures)


def test_streams(cluster):
    metrics = lab("streams", "--scale", 0.01, "--stretch", 0.1, "--cluster", cluster.dir / "cluster.json")
    assert all(
        0 < metrics[name] < NEVER for name in ("first_chunk_p99_ms", "stream_mb_per_s", "neighbour_p99_ms")
    )


def test_churn():
    assert lab("churn", "--scale", 0.005)["evicting_starts_per_s"] > 0


def test_a_misspelt_case_is_no_pass(cluster):
    flags = "--scale", 0.01, "--cases", "nonesuch", "--cluster", cluster.dir / "cluster.json"
    done = run(LAB, "run", "cold", *flags, check=False)
    assert done.returncode != 0 and "no case nonesuch" in done.stderr


def test_onsale():
    metrics = lab("onsale", "--scale", 0.002, "--stretch", 0.1)
    assert metrics["sale_failed_share"] == 0
    assert metrics["peak_concurrency"] > 20


def sale(*flags, buyers=10):
    """A sale that peaks at this many concurrent runs."""
    return lab("onsale", "--scale", buyers / 20_000, "--stretch", 0.2, *flags)


@pytest.mark.parametrize("flags", ["python", "node", "python --snapstart", "node --snapstart"])
def test_onsale_with_a_real_checkout(flags):
    """The lab verifies every purchase, and a wrong one is a violation."""
    metrics = sale("--checkout", *flags.split())
    assert metrics["sale_failed_share"] == metrics["bystander_failed_share"] == 0
    assert (metrics["warm_sandboxes_checked"], metrics["warm_sandboxes_lost"]) == (20, 0)
    assert metrics["finished_starts_cpu_share"] > 0 and metrics["slowest_handler_ms"] > 0


def test_two_sales_in_a_row_through_a_url_with_a_hotfix():
    metrics = sale("--checkout", "python", "--snapstart", "--sales", 2, "--variant", "url,alias-move")
    assert metrics["sale1_sale_failed_share"] == metrics["sale2_sale_failed_share"] == 0
    assert metrics["sale2_rollback_ms"] > 0 and metrics["sale2_window_10s_p99_ms"] < NEVER
    assert metrics["slowest_lease_ms"] > 0


def test_onsale_beside_a_hostile_tenant():
    metrics = sale("--variant", "hostile")
    assert metrics["hostile_runs"] > 0
    assert metrics["hostile_calls"] > 0
    assert metrics["sale_failed_share"] == metrics["bystander_failed_share"] == 0


@pytest.mark.parametrize("variant", ["worker-dies", "worker-freezes"])
def test_no_buyer_fails_if_the_checkout_may_run_again(variant):
    metrics = sale("--variant", variant, "--retry-on-host-loss", buyers=40)
    assert metrics["second_runs"] > 0 and metrics["sale_failed_share"] == 0


def test_onsale_with_a_slow_worker():
    can_limit = os.access("/sys/fs/cgroup/cpu/cpu.cfs_quota_us", os.W_OK)
    skip_unless(can_limit, "limiting a worker's CPU needs root, and the cpu controller of cgroup v1")
    assert sale("--variant", "slow-worker")["sale_failed_share"] == 0


def test_overload():
    """A late or missing answer is a violation. Overloading an owner takes more load than a busy machine can offer, so
    the simulation tests that (`crates/proof/src/stories/overload.rs`)."""
    can_limit = os.access("/sys/fs/cgroup/cpu/cpu.cfs_quota_us", os.W_OK)
    skip_unless(can_limit, "limiting a node's CPU needs root, and the cpu controller of cgroup v1")
    cases = ["frontend_http2", "frontend_http1", "frontend_even_http2", "frontend_even_http1"]
    metrics = lab("overload", "--scale", 0.1, "--stretch", 0.3, "--cases", ",".join(cases))
    assert metrics["bystander_failed"] == 0
    assert metrics["frontend_http2_failed_share"] > 0, "the flood was too small to be refused"
    assert metrics["goodput_share"] > 0.1, "it collapsed"
    assert metrics["lowest_tenant_share"] > 0.25, "a tenant was starved"


def test_failover():
    metrics = faults("failover", "--scale", 0.02, "--cases", "killed,unheard,silent_host")
    assert metrics["failed"] == metrics["warm_sandboxes_lost"] == 0
    assert max(metrics["gap_ms"], metrics["silent_host_gap_ms"]) < NEVER
    assert metrics["small_pools_blocked_after_share"] == 0


def test_zone():
    metrics = faults("zone", "--scale", 0.01, "--cases", "cut_off")
    assert max(metrics["gap_ms"], metrics["whole_after_s"]) < NEVER


def test_stale_host():
    metrics = faults("stale-host", "--scale", 0.01, "--cases", "killed,cut_from_frontends,short_pause")
    assert metrics["short_pause_running_failed"] == metrics["short_pause_unstarted_failed"] == 0
    assert metrics["killed_running_failed"] > 0


def test_alias():
    assert faults("alias", "--scale", 0.1, "--cases", "healthy,island")["stale_ms"] == 0


def test_rebalance():
    assert lab("rebalance", "--scale", 0.01, "--cases", "tenant,hosts")["failed"] == 0


def test_chaos():
    assert faults("chaos", "--scale", 0.2, "--stretch", 0.4)["faults"] > 0


def test_ticks():
    metrics = lab("ticks", "--scale", 0.01, "--cases", "kill,bystander")
    assert metrics["lost"] == metrics["changed"] == 0


def test_async():
    metrics = faults("async", "--scale", 0.02, "--stretch", 0.2, "--cases", "steady,nats,dispatcher,backlog")
    assert metrics["lost"] == metrics["changed"] == 0
    assert metrics["fault_accept_max_ms"] < NEVER


@pytest.mark.parametrize("engine", ["etcd", "nats"])
def test_disks(engine):
    cases = [f"{engine}_{damage}_with_laggard" for damage in ["old", "empty", "flipped_record"]]
    metrics = lab("disks", "--cases", ",".join(cases))
    assert (metrics["cases"], metrics["lost"]) == (3, 0)


def test_leases():
    threads = "placement_link_threads=2"
    metrics = lab("leases", "--scale", 0.03, "--stretch", 0.05, "--rate", 1000, "--set", threads)
    assert metrics["bare_peak_per_s"] > 0
    assert metrics["callers"] == 4 and metrics["peak_per_s"] > 0 and "pause_refused" in metrics


def test_region():
    metrics = lab("region", "--scale", 0.005, "--stretch", 0.05, "--rate", 1000, "--cases", "region,restarts")
    assert metrics["failed_share"] == metrics["deploys_failed_share"] == 0
    assert metrics["resident"] > 0.9 * 400 * metrics["hosts"] and metrics["deploys"] > 0
    assert metrics["workers_restart_ms"] < NEVER
    assert metrics["generator_late_p99_ms"] < NEVER
