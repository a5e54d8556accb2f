"""Adjacent releases side by side. The lab's program stands in for the next one, and speaks one more protocol version."""

import contextlib
import itertools
import json
import shutil
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from signal import SIGSTOP

import pytest
import urllib3
from botocore.exceptions import BotoCoreError
from harness import BINARY, Load, eventually, run
from harness.cluster import Cluster, is_ready
from harness.links import dial, secured

NEXT = ["env", "LANTERNFISH_LAB_AS_NEXT_RELEASE=1", str(BINARY.with_name("lanternfish-lab"))]
THIS = [str(BINARY)]
SMALL = ("--workers", 2, "--partitions", 1, "--dispatchers", 1)


def upgraded(cluster):
    """The nodes that run the next release."""
    nodes = [node for node in cluster.status()["nodes"] if node["state"] == "ready"]
    return {node["name"] for node in nodes if node["release"].endswith("+next")}


def readiness(node):
    try:
        return urllib3.request("GET", node["ready"], timeout=5, retries=False).data.decode()
    except urllib3.exceptions.HTTPError:
        return ""


def log(cluster, name):
    return (cluster.dir / f"logs/{name}.log").read_text()


def test_machines_are_upgraded_in_turn_and_then_refuse_the_older_program(machines):
    layout = {
        "a": "etcd-0 nats-0 control-0 placement-0 frontend-0 dispatcher-0",
        "b": "etcd-1 nats-1 control-1 placement-1 frontend-1",
        "c": "etcd-2 nats-2",
        "w": "worker-0 worker-1",
    }
    machines.configure(**layout)
    a, _, _, w = everywhere = [machines.install(name) for name in layout]
    for machine in everywhere:
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()
    version = machines.status()["cluster_version"]
    tenant = machines.new_tenant()
    tenant.deploy()

    def apply(program, installed=None, folder="{machine}", **options):
        via = f"LANTERNFISH_DIR={machines.root}/{folder} {' '.join(installed or program)}"
        return run(*program, "upgrade", "apply", "--via", via, "--dir", machines.dir, **options)

    def finish(**options):
        return run(*NEXT, "upgrade", "finish", "--dir", machines.dir, **options)

    with Load(tenant) as load:
        assert "no node was restarted" in apply(NEXT, installed=THIS, check=False).stderr

        key = w.dir / "credentials/worker-0/node.key"
        key.rename(w.dir / "aside")
        assert "stopped at worker-0" in apply(NEXT, check=False).stderr
        assert upgraded(machines) == {"frontend-0", "frontend-1"}
        refusal = finish(check=False).stderr
        assert "worker-0 does not tell" in refusal and "etcd-2 runs" in refusal

        (w.dir / "aside").rename(key)
        assert apply(THIS).stdout.count("Restarted") == 3
        assert upgraded(machines) == set()

        apply(NEXT)
        assert upgraded(machines) == set(" ".join(layout.values()).split())
        assert machines.status()["cluster_version"] == version
        finish()
        load.goes_on()

    saved = [machine.dir / "data/cluster-version" for machine in (a, w)]
    eventually(lambda: all(file.exists() and int(file.read_text()) == version + 1 for file in saved))
    assert "an upgrade has been finished" in apply(THIS, check=False).stderr
    assert "an upgrade has been finished" in a.cli("node", "restart", "etcd-0", check=False).stderr
    assert is_ready(a.node("etcd-0"))

    # None of these may pass for a success.
    assert "reached the folder of a" in apply(NEXT, folder="a", check=False).stderr
    cluster_file = machines.root / "cluster.toml"
    (bucket := machines.root / "unmounted").mkdir()
    cluster_file.write_text(f'{cluster_file.read_text()}[settings.bucket]\nshared_folder = "{bucket}"\n')
    machines.cli("configure", cluster_file)
    assert "copy it there again" in apply(NEXT, check=False).stderr
    list(map(machines.install, layout))
    shutil.rmtree(bucket)
    assert "could not use the bucket" in apply(NEXT, check=False).stderr
    machines.configure(**layout)
    list(map(machines.install, layout))

    # A machine that was away has not heard of it.
    for machine, name in (w, "worker-0"), (a, "control-0"):
        machine.down()
        (machine.dir / "data/cluster-version").unlink()
        assert "an upgrade has been finished" not in log(machine, name)
        machine.cli("node", "start", name)
        eventually(lambda: "an upgrade has been finished" in log(machine, name))  # noqa: B023


def test_a_rollout_stops_when_invokes_fail_on_a_worker_that_is_ready(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant, done = cluster.new_tenant(), threading.Event()
    tenant.deploy()
    pid = cluster.node("worker-0")["pid"]

    def invoke_as_if_the_new_worker_were_broken():
        for frontend in itertools.cycle([tenant.connect(frontend=index) for index in range(2)]):
            event = {"throw": "no"} if cluster.node("worker-0")["pid"] != pid else {}
            with contextlib.suppress(BotoCoreError):
                frontend.invoke(FunctionName="sample", Payload=json.dumps(event))["Payload"].read()
            if done.is_set():
                return

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(invoke_as_if_the_new_worker_were_broken) for _ in range(2)]
        try:
            outcome = run(*NEXT, "upgrade", "apply", "--timeout", 10, "--dir", cluster.dir, check=False)
        finally:
            done.set()
    assert [client.result() for client in clients] == [None, None]
    assert outcome.returncode and "of invokes fail" in outcome.stderr

    # A rollback must be possible although the cluster does not become healthy.
    cluster.signal(cluster.node("nats-2"), SIGSTOP)
    rollback = cluster.cli("upgrade", "apply", "--force", "--timeout", 0, check=False)
    assert "Restarted worker-0" in rollback.stdout and "not healthy" in rollback.stderr


def test_a_node_that_its_peers_reject_is_not_ready(own_cluster, cluster):
    own = own_cluster(*SMALL)
    for name in "worker-0", "frontend-1":
        own.cli("node", "stop", name)
        for file in "ca.pem", "node.pem", "node.key":
            shutil.copy(cluster.dir / "credentials" / name / file, own.dir / "credentials" / name)
        own.cli("node", "start", name)
    eventually(lambda: all("reject its" in readiness(own.node(name)) for name in ("worker-0", "frontend-1")))

    own.kill_all("etcd")
    own.cli("node", "restart", "worker-1")

    own.kill_all("placement")
    eventually(lambda: "linked to no placement" in readiness(own.node("worker-1")))
    own.until_ready("frontend-0")


def test_a_stopping_owner_hands_its_partitions_over(own_cluster):
    cluster = own_cluster(*SMALL, "--frontends", 1)
    assert "only one frontend" in cluster.cli("upgrade", "apply", check=False).stderr
    tenant = cluster.new_tenant()
    tenant.deploy()
    with Load(tenant) as load:
        load.goes_on()
        cluster.cli("node", "restart", cluster.status()["partitions"][0]["owner"])
        load.goes_on()
    assert cluster.metric("placement", 'lanternfish_hand_over_bids_total{reason="stopping"') >= 1


def test_a_new_authority_shuts_out_removed_nodes_and_fails_no_invoke(own_cluster, tmp_path, request):
    cluster = own_cluster("--workers", 3, "--frontends", 3, "--partitions", 1, "--dispatchers", 1)
    removed = shutil.copytree(cluster.dir / "credentials", tmp_path / "credentials") / "worker-2"
    shutil.copy(cluster.dir / "machine.json", tmp_path)
    cluster.cli("worker", "drain", "worker-2")
    cluster.up("--workers", 2, "--frontends", 2)
    # The removed front-end keeps running.
    request.addfinalizer(Cluster(tmp_path).down)
    Cluster(tmp_path).cli("node", "restart", "frontend-2")
    protocol = f"lanternfish/{cluster.status()['cluster_version']}"
    tenant = cluster.new_tenant()
    tenant.deploy()

    def greeting(credentials):
        with secured(dial(cluster, "placement"), credentials, protocol) as link:
            return link.recv(1)

    assert greeting(removed) == b"+"
    with Load(tenant) as load:
        cluster.cli("authority", "replace")
        load.goes_on()

    with pytest.raises(OSError):
        greeting(removed)
    assert greeting(cluster.credentials("worker")) == b"+"
    assert not (cluster.dir / "secrets/next-ca.key").exists()
    tenant.deploy("after")


def test_a_removed_dispatcher_that_still_holds_shards_holds_up_no_rollout(own_cluster, tmp_path, request):
    cluster = own_cluster("--workers", 2, "--partitions", 1)
    shutil.copytree(cluster.dir / "credentials", tmp_path / "credentials")
    shutil.copy(cluster.dir / "machine.json", tmp_path)
    cluster.up("--dispatchers", 1)
    request.addfinalizer(Cluster(tmp_path).down)
    Cluster(tmp_path).cli("node", "restart", "dispatcher-1")
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_event_replicas_whole") == 4 * 3)

    cluster.cli("upgrade", "apply", "--timeout", 60)


def test_a_peer_of_release_0_1_0_is_refused_in_plain_words(cluster):
    with pytest.raises(ssl.SSLError):
        secured(dial(cluster, "placement"), cluster.credentials("worker"), "lanternfish/8")
    eventually(lambda: "shares no protocol version" in log(cluster, "placement-0"))


def test_a_machines_file_holds_no_default_that_another_release_might_lack(cluster):
    assert json.loads((cluster.dir / "machine.json").read_text())["settings"].keys() <= {"bucket"}


def test_a_zone_is_not_drained_by_a_program_that_is_newer_than_control(own_cluster):
    cluster = own_cluster("--zones", 3, "--partitions", 1, "--workers", 3)

    done = run(*NEXT, "zone", "drain", "zone-0", "--dir", cluster.dir, check=False)

    assert done.returncode == 1 and "upgrade the control nodes first" in done.stderr
    assert not any(host["order"] for host in cluster.status()["hosts"])
