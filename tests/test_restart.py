"""What a cluster keeps on disk."""

import os
import re
import shutil
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from harness import RUNTIMES, eventually


def test_stopping_and_starting_keeps_tenants_functions_and_code_and_shows_no_secret(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    password = "correct-horse-battery-staple"
    for index, runtime in enumerate(RUNTIMES):
        tenant.deploy(f"f{index}", runtime, Publish=True, Environment={"Variables": {"GREETING": password}})
        tenant.client.create_alias(FunctionName=f"f{index}", Name="live", FunctionVersion="1")
    assert tenant.invoke("f0").result["greeting"] == password
    before = tenant.client.list_functions(FunctionVersion="ALL")["Functions"]

    cluster.down()

    for file in filter(lambda path: path.is_file() and not path.is_symlink(), cluster.dir.rglob("*")):
        content = file.read_bytes()
        assert password.encode() not in content and tenant.secret_access_key.encode() not in content, file
    cluster.up()
    tenant.client = tenant.connect()
    assert tenant.client.list_functions(FunctionVersion="ALL")["Functions"] == before
    for index in range(len(RUNTIMES)):
        assert tenant.invoke(f"f{index}:live").result["greeting"] == password


def test_empty_disks_never_make_a_new_cluster(own_cluster):
    cluster = own_cluster()
    cluster.down()
    for node in cluster.nodes("etcd"):
        shutil.rmtree(node["data_dir"])

    cluster.cli("machine", "start")

    until_gate_says(cluster, "etcd-0", "etcd-1 waits with an empty disk; etcd-2 waits with an empty disk")
    assert {node["state"] for node in cluster.status()["nodes"] if node["role"] == "etcd"} == {"waiting"}


def test_without_the_third_etcd_node_the_gate_says_why_it_waits_and_an_operator_can_overrule_it(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    cluster.cli("node", "stop", "etcd-0")
    tenant.deploy()
    cluster.cli("node", "stop", "etcd-1")

    cluster.cli("node", "start", "etcd-1")

    until_gate_says(cluster, "etcd-1", "etcd-0 is down; etcd-2 is past its gate")
    assert "bootstrapped before" in cluster.cli("machine", "bootstrap", check=False).stderr
    assert tenant.invoke().result
    cluster.cli("node", "trust-disk", "etcd-1")
    cluster.cli("node", "restart", "etcd-1")
    assert tenant.client.get_function(FunctionName="sample")


def test_a_disk_that_etcd_would_die_of_holds_up_no_restart(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy()
    cluster.down()
    database = Path(cluster.node("etcd-0")["data_dir"], "member/snap/db")
    database.write_bytes(re.sub(rb"(clusterVersion\d)\.", rb"\1/", database.read_bytes()))

    cluster.up()

    until_gate_says(cluster, "etcd-0", "etcd dies of it")
    assert tenant.invoke().result


def until_gate_says(cluster, name, words):
    eventually(lambda: words in (cluster.dir / f"logs/{name}.log").read_text())


def test_a_nats_node_waits_for_the_port_that_its_last_companion_still_holds(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    address, log = urlsplit(cluster.node("nats-0")["metrics"]), cluster.dir / "logs/nats-0.log"
    cluster.cli("node", "stop", "nats-0")

    def take_port():
        with suppress(OSError):
            return socket.create_server((address.hostname, address.port))

    with eventually(take_port):
        cluster.cli("node", "start", "nats-0")
        eventually(lambda: address.netloc in log.read_text())

    cluster.until_ready("nats-0")


def test_a_folder_that_others_could_read_is_made_private(own_cluster):
    cluster = own_cluster("--workers", 1)
    folders = [cluster.dir, cluster.dir / "data", cluster.dir / "logs"]
    assert [folder.stat().st_mode & 0o777 for folder in folders] == [0o700] * 3

    # A machine of a larger cluster never runs `up`: its folder is copied there, and its nodes are started.
    for folder in folders:
        folder.chmod(0o755)
    cluster.cli("node", "restart", "control-0")
    assert [folder.stat().st_mode & 0o777 for folder in folders] == [0o700] * 3


def test_everything_in_a_shared_folder_is_private(own_cluster):
    cluster = own_cluster("--workers", 1)
    cluster.down()
    cluster.dir.chmod(0o1777)

    cluster.up()

    assert [path.name for path in cluster.dir.iterdir() if path.stat().st_mode & 0o077] == []


def test_a_node_that_is_still_dying_is_started_again(own_cluster):
    cluster = own_cluster("--workers", 1)
    node, cpu = cluster.node("control-0"), max(os.sched_getaffinity(0))
    # The node can't end while it is starved of its one CPU.
    spin = [
        "taskset",
        "--cpu-list",
        str(cpu),
        "timeout",
        "1",
        "sh",
        "-c",
        "for _ in 1 2 3 4; do yes & done; wait",
    ]
    with subprocess.Popen(spin, stdout=subprocess.DEVNULL):
        for thread in map(int, os.listdir(f"/proc/{node['pid']}/task")):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, {cpu})
                os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        cluster.signal(node, signal.SIGKILL)
        cluster.cli("node", "start", "control-0")

    assert cluster.node("control-0")["pid"] != node["pid"]
