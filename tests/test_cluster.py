"""Starting, stopping and looking at a local cluster."""

import os
import signal
import socket
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

import pytest
import urllib3
from harness import BINARY, Cluster, eventually, require, run


@pytest.fixture
def folder():
    """Where a test may start a cluster itself. One that a failure leaves running is stopped at the end."""
    return Path(tempfile.mkdtemp(prefix="own-", dir=os.environ["LANTERNFISH_TEST_DIR"]))


def test_the_default_cluster_can_lose_any_node_and_status_shows_it_all(cluster):
    roles = Counter(node["role"] for node in cluster.description["nodes"])
    assert (roles["etcd"], roles["nats"], roles["worker"]) == (3, 3, 4) and min(roles.values()) == 2

    cluster.until_serving()
    status = cluster.status()

    assert [partition["id"] for partition in status["partitions"]] == [0, 1]
    assert all(it["epoch"] > 0 and it["owner"].startswith("placement-") for it in status["partitions"])
    assert len({(host["worker"], host["partition"]) for host in status["hosts"]}) == 8
    assert "worker-3" in cluster.cli("status").stdout


def test_every_node_has_metrics_and_an_engines_pid_is_its_own(cluster):
    for node in cluster.description["nodes"]:
        assert b"process_resident_memory_bytes" in urllib3.request("GET", node["metrics"]).data, node
        program = {"etcd": "etcd", "nats": "nats-server"}.get(node["role"], "lanternfish")
        assert Path(f"/proc/{node['pid']}/comm").read_text().strip() == program


def test_a_burst_does_not_make_a_node_wait_for_its_table_of_descriptors_to_grow(cluster):
    for node in cluster.nodes("worker") + cluster.nodes("frontend"):
        status = Path(f"/proc/{node['pid']}/status").read_text()
        assert int(status.split("FDSize:")[1].split()[0]) >= 4096


def test_the_printed_invoke_works_and_ctrl_c_leaves_nothing(folder):
    require("curl")
    command = [BINARY, "up", "--example", "--port", "0", "--dir", folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=0) as up:
        try:
            printed = "".join(iter(lambda: until_last_line(up.stdout), None))
            pasted = "\n".join(line for line in printed.splitlines() if line.startswith("  "))
            assert "Hello, Ada!" in run("sh", "-c", pasted).stdout
            traces = traces_of(Cluster(folder))
        finally:
            os.killpg(up.pid, signal.SIGINT)
    assert up.returncode == 0
    assert [trace for trace in traces if lingers(trace)] == []


def until_last_line(output):
    line = output.readline()
    return None if not line or "Ctrl-C" in line else line


def test_down_leaves_nothing_of_paused_killed_or_restarted_nodes(own_cluster):
    cluster = own_cluster("--workers", 2)
    tenant = cluster.new_tenant()
    tenant.deploy()
    assert tenant.invoke().result
    dead = cluster.node("control-0")
    cluster.signal(dead, signal.SIGKILL)
    eventually(lambda: {"name": "control-0", "state": "down"}.items() <= state_of(cluster, "control-0"))
    cluster.cli("node", "start", "control-0")
    cluster.until_ready("control-0")
    assert cluster.node("control-0")["pid"] != dead["pid"]
    traces = traces_of(cluster)
    for name in "etcd-0", "nats-0", "frontend-0", "worker-0":
        cluster.signal(cluster.node(name), signal.SIGSTOP)
    cluster.signal(cluster.node("worker-1"), signal.SIGKILL)

    cluster.down()

    assert [trace for trace in traces if lingers(trace)] == []
    assert str(cluster.dir) not in Path("/proc/mounts").read_text()
    assert "can't reach 127.0.0.1:" in cluster.cli("tenant", "list", check=False).stderr


def test_a_taken_port_is_named_and_the_failed_start_leaves_nothing(folder):
    with socket.create_server(("127.0.0.1", 0)) as squatter:
        port = squatter.getsockname()[1]
        cluster = Cluster(folder)
        failed = cluster.cli("up", "--detach", "--port", port, "--frontends", 1, check=False)
    assert failed.returncode == 1 and f"127.0.0.1:{port}" in failed.stderr
    assert {node["state"] for node in cluster.status()["nodes"]} == {"down"}


def test_mistakes_say_what_to_do(cluster, tmp_path):
    assert "lanternfish up" in Cluster(tmp_path).cli("status", check=False).stderr
    assert "worker-3" in cluster.cli("node", "start", "worker-9", check=False).stderr
    assert "keep_alive_s" in Cluster(tmp_path).cli("up", "--set", "keep_alvie_s=1", check=False).stderr


def test_doctor_passes_here_and_names_what_is_missing(tmp_path):
    assert "built one" in Cluster(tmp_path / "new").cli("doctor").stdout

    alone = tmp_path / "lanternfish"
    run("cp", BINARY, alone)
    found = run(alone, "doctor", "--dir", tmp_path / "new", check=False)
    assert found.returncode == 1 and "PROBLEM  etcd" in found.stdout


def state_of(cluster, name):
    return next(node for node in cluster.status()["nodes"] if node["name"] == name).items()


def traces_of(cluster):
    """The paths of the nodes' processes and their descendants, and of the cgroups made for sandboxes."""
    pids, cgroups = [str(node["pid"]) for node in cluster.description["nodes"]], set()
    for pid in pids:
        pids += [child for file in Path(f"/proc/{pid}/task").glob("*/children") for child in words(file)]
        cgroups |= set(words(Path(f"/proc/{pid}/cgroup")))
    # Cgroup v1 shows a process that is exiting in the root of each hierarchy, which the cluster did not make.
    made = {line for line in cgroups - set(words(Path("/proc/self/cgroup"))) if not line.endswith(":/")}
    made |= {line.removesuffix("/lanternfish-nodes") for line in made if "lanternfish-cluster-" in line}
    roots = [Path("/sys/fs/cgroup"), *Path("/sys/fs/cgroup").iterdir()]
    folders = [root / line.split(":/")[1] for line in made for root in roots]
    folders = [folder for folder in folders if folder.exists() and folder.name != "lanternfish-nodes"]
    assert folders, "no sandbox is running"
    return [Path("/proc", pid) for pid in pids] + folders


def words(file):
    try:
        return file.read_text().split()
    except OSError:
        return []


def lingers(trace):
    # A zombie has no command line, and holds nothing but its pid until its new parent reaps it.
    return bool(words(trace / "cmdline")) if trace.parts[1] == "proc" else trace.exists()
