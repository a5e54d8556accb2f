"""A cluster's folder: commands touch only what is theirs, and believe only what its owner put there."""

import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
import urllib3
from harness import BINARY, ROOT, Cluster, Hold, Tenant, events, eventually, run, skip_unless
from harness.netns import in_new_network

STRANGER = 65534
MACHINES = {
    "a": "etcd-0 nats-0 control-0 placement-0 frontend-0",
    "b": "etcd-1 nats-1 dispatcher-0",
    "c": "etcd-2 nats-2",
    "w": "worker-0 control-1",
}


@pytest.fixture
def folder(tmp_path):
    yield Cluster(tmp_path)
    Cluster(tmp_path).cli("down", check=False)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def refusal_to_start(cluster):
    before = contents(cluster.dir)
    done = cluster.cli("up", "--detach", "--port", 0, "--workers", 1, check=False)
    if done.returncode == 0:
        cluster.down()
    assert done.returncode == 1 and contents(cluster.dir) == before
    return done.stderr


@pytest.mark.parametrize("name", ["cluster.toml", "credentials/production/key.pem", "data/orders.csv"])
def test_up_leaves_a_users_files_alone(folder, name):
    (folder.dir / name).parent.mkdir(parents=True, exist_ok=True)
    (folder.dir / name).write_text("the only copy")

    assert name.split("/")[0] in refusal_to_start(folder)


@pytest.mark.parametrize("is_marked", [True, False])
def test_up_does_not_take_over_an_operators_folder(machines, is_marked):
    machines.configure(**MACHINES)
    if not is_marked:
        (machines.dir / "folder.json").unlink(missing_ok=True)

    assert "lanternfish configure" in refusal_to_start(machines)
    machines.configure(**MACHINES)


def test_configure_does_not_take_over_a_local_cluster(cluster):
    done = cluster.cli("configure", cluster.dir / "cluster.toml", check=False)

    assert done.returncode == 1 and "lanternfish up" in done.stderr


def test_a_first_start_that_fails_does_not_make_the_folder_ours(folder):
    assert folder.cli("up", "--set", "nonsense=1", check=False).returncode == 1
    (folder.dir / "cluster.toml").write_text("the only copy")

    assert "cluster.toml" in refusal_to_start(folder)


def test_a_strangers_empty_folder_is_not_adopted(folder):
    skip_unless(os.geteuid() == 0, "only root can give a file away")
    (folder.dir / "data/etcd-0").mkdir(parents=True)
    os.chown(folder.dir / "data/etcd-0", STRANGER, STRANGER)

    assert "data" in refusal_to_start(folder)


def test_no_cluster_is_begun_in_a_shared_folder(folder):
    folder.dir.chmod(0o1777)

    assert "shared" in refusal_to_start(folder)


@pytest.mark.parametrize("name", [".", "operator.json", "secrets", "cluster.json"])
def test_what_another_user_put_there_is_not_believed(machines, name):
    skip_unless(os.geteuid() == 0, "only root can give a file away")
    machines.configure(**MACHINES)
    machines.dir.chmod(0o1777)
    os.chown(machines.dir / name, STRANGER, STRANGER)

    for command in ["configure", machines.root / "cluster.toml"], ["status"]:
        assert "another user" in machines.cli(*command, check=False).stderr


def test_a_node_that_is_moved_leaves_no_secret_behind(machines):
    machines.configure(**MACHINES)
    machines.install("w")
    machines.configure(**MACHINES | {"w": "worker-0", "c": "etcd-2 nats-2 control-1"})
    machine = machines.install("w")
    (machine.dir / "credentials/README").write_text("the operator's own")
    assert "control-1" in machine.cli("doctor", check=False).stdout

    with run_as_by_systemd(machine, "worker-0"):
        eventually(lambda: not list(machine.dir.rglob("*control-1*")))

    assert {path.name for path in (machine.dir / "credentials").iterdir()} == {"worker-0", "README"}


@contextmanager
def run_as_by_systemd(machine, name):
    with subprocess.Popen([BINARY, "node", "run", name, "--dir", machine.dir]) as node:
        try:
            yield node
        finally:
            node.terminate()


def test_a_node_that_systemd_runs_is_seen_and_is_not_said_to_be_stopped(own_cluster):
    cluster = own_cluster("--workers", 1)
    tenant = cluster.new_tenant()
    tenant.deploy()
    cluster.cli("node", "stop", "worker-0")
    with run_as_by_systemd(cluster, "worker-0") as worker, ThreadPoolExecutor() as pool, Hold() as hold:
        cluster.until_serving()
        cluster.cli("machine", "wait")
        answer = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs)

        for command in ["node", "stop", "worker-0"], ["down"], ["machine", "restart"]:
            done = cluster.cli(*command, check=False)
            assert done.returncode == 1 and f"pid {worker.pid}" in done.stderr
        assert "already running" in cluster.cli("node", "run", "worker-0", check=False).stderr

        hold.release()
        assert answer.result().result


def test_another_program_on_a_nodes_port_is_not_taken_for_the_node(machines):
    class Agreeable(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

    machines.configure(**MACHINES)
    url = urllib3.util.parse_url(machines.node("etcd-0")["metrics"])
    with HTTPServer((url.host, url.port), Agreeable) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        doctor = machines.install("a").cli("doctor", check=False)
        states = {node["state"] for node in machines.status()["nodes"]}
        server.shutdown()

    assert "etcd-0 can't listen" in doctor.stdout and states == {"down"}


def test_up_drops_only_workers_that_have_left_their_rosters(own_cluster):
    cluster = own_cluster("--workers", 3)
    tenant = cluster.new_tenant()
    tenant.deploy()
    assert "drain worker-1" in cluster.cli("up", "--detach", "--workers", 1, check=False).stderr

    for name in "worker-1", "worker-2":
        cluster.cli("worker", "drain", name)
    cluster.up("--workers", 1)
    cluster.down()
    cluster.up()

    assert len(cluster.nodes("worker")) == 1 and tenant.invoke().result


@pytest.mark.parametrize(
    "release",
    ["95a3f4f", "7415300", "7454c13", "e917dc1", "e917dc1-crashed", "50562826", "4340c6d8", "e08104c9"],
)
def test_a_folder_of_an_earlier_release_opens_with_all_its_data(folder, release):
    skip_unless(os.geteuid() == 0, "its ports are fixed, so it needs a network of its own")
    run("tar", "-xf", ROOT / f"tests/folders/{release}.tar.xz", "-C", folder.dir)
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        folder.up()
        tenant = Tenant(folder, json.loads((folder.dir / "tenant.json").read_text()))

        assert tenant.invoke("sample:live").result == 19.99
        eventually(lambda: tenant.cli("events", "list", check=False).returncode == 0)
        assert len(events.dead_letters(tenant)) == 1
        tenant.deploy("new")
        assert tenant.invoke("new").result
        eventually(lambda: not list(folder.dir.glob("data/nats-*/jetstream/store/streams/CODE")))
        folder.cli("backup", folder.dir / "backup")
        folder.cli("node", "restart", "etcd-0")
