"""Nodes that are started without systemd count as programs of their own, when the machine is busy."""

import json
import os
from pathlib import Path

import pytest
from harness import Cluster, Hold, eventually, run, systemd
from harness.guard import guard_of

IS_V2 = os.path.exists("/sys/fs/cgroup/cgroup.controllers")


def cpu_cgroup(pid):
    lines = (line.split(":", 2) for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines())
    path = next(path for _, names, path in lines if IS_V2 or "cpu" in names.split(","))
    return Path(f"/sys/fs/cgroup{'' if IS_V2 else '/cpu'}{path}")


def weight_of(cgroup):
    file, default = ("cpu.weight", 100) if IS_V2 else ("cpu.shares", 1024)
    return int((cgroup / file).read_text()) / default


@pytest.fixture(autouse=True)
def may_make_cgroups(monkeypatch):
    monkeypatch.delenv("LANTERNFISH_CPU_WEIGHT")
    if systemd.manages_cgroups() or not os.access(cpu_cgroup("self"), os.W_OK):
        pytest.skip("the cgroups here are not this user's to make")


def test_nodes_and_sandboxes_share_a_cgroup_that_weighs_one_program_for_each_node(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "restart", "frontend-0")
    nodes, tenant = cluster.description["nodes"], cluster.new_tenant()
    tenant.deploy(Timeout=60)

    [leaf] = {cpu_cgroup(node["pid"]) for node in nodes}
    assert weight_of(leaf.parent) == len(nodes) and weight_of(leaf) == 1
    assert leaf.parent.parent in (cpu_cgroup("self"), cpu_cgroup("self").parent)
    with Hold() as hold:
        tenant.client.invoke(FunctionName="sample", InvocationType="Event", Payload=json.dumps(hold.event))
        [pid] = eventually(lambda: hold.pids)
        assert cpu_cgroup(pid).is_relative_to(leaf.parent) and not cpu_cgroup(pid).is_relative_to(leaf)
    if run("chrt", "--fifo", 99, "true", check=False).returncode == 0:
        assert os.sched_getscheduler(guard_of(cluster.node("worker-0"))) == os.SCHED_FIFO

    cluster.kill_all("worker", "etcd")
    cluster.down()
    assert not leaf.parent.exists()


def test_a_weight_of_zero_makes_no_cgroup_and_a_wrong_one_is_refused(tmp_path):
    cluster, size = Cluster(tmp_path / "cluster"), ["--workers", 1, "--partitions", 1]
    try:
        wrong = {"LANTERNFISH_CPU_WEIGHT": "much"}
        refusal = cluster.cli("up", "--port", 0, "--detach", *size, env=wrong, check=False)
        assert "LANTERNFISH_CPU_WEIGHT must be a whole number" in refusal.stderr

        cluster.up(env={"LANTERNFISH_CPU_WEIGHT": "0"})
        assert {cpu_cgroup(node["pid"]) for node in cluster.description["nodes"]} == {cpu_cgroup("self")}
    finally:
        cluster.discard()
