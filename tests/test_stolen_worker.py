"""Whoever has broken into a worker gets nothing of the tenants that were not placed there."""

import json
import shutil
import struct
import zipfile

import pytest
from harness import eventually, run, zip_of
from harness.bucket import stored_zips
from harness.links import PROTOCOL, Nats, dial, secured

pytestmark = pytest.mark.xdist_group("stolen_worker")

RECIPE = b"eleven herbs and spices"
CODE = zip_of({"index.py": "handler = lambda *_: 1", "recipe": RECIPE}, zipfile.ZIP_STORED)
STORES = range(3)


@pytest.fixture(scope="module")
def cluster(module_cluster):
    return module_cluster("--workers", 2, "--partitions", 1)


@pytest.fixture
def stolen(cluster):
    return cluster.credentials("worker")


def deploy(tenant):
    """Gives the account's number."""
    return tenant.deploy(code=CODE)["FunctionArn"].split(":")[4]


def test_code_from_the_store_is_sealed_and_does_not_say_whose_it_is(cluster, tenant):
    account = deploy(tenant)

    loot = [bytes(file) + file.read_bytes() for file in stored_zips(cluster)]

    assert any(len(stuff) > len(CODE) for stuff in loot)
    assert not any(RECIPE in stuff or account.encode() in stuff for stuff in loot)
    assert tenant.invoke().result == 1


def test_code_from_a_peer_is_sealed_too(cluster, stolen, tenant):
    before = stored_zips(cluster)
    account = deploy(tenant)
    assert tenant.invoke().result == 1
    names = {file.name for file in stored_zips(cluster) - before}

    def ask_peer(name):
        with secured(dial(cluster, "worker", index=1), stolen, PROTOCOL) as peer:
            assert peer.recv(1) == b"+"
            peer.sendall(struct.pack(">QQQ", int(account), len(CODE), 0) + bytes.fromhex(name))
            return peer.makefile("rb").read()

    loot = [eventually(lambda name=name: ask_peer(name)) for name in names]

    assert loot and all(len(chunk) >= len(CODE) and RECIPE not in chunk for chunk in loot)


def test_a_worker_cannot_overhear_another(cluster, stolen):
    for subject in [b"inbox.>", b"inbox.worker.>", b"inbox.*.*.*.*", b"inbox.worker.worker-1.>"]:
        assert b"Permissions Violation" in Nats(cluster, stolen).heard(b"SUB %s 1\r\n" % subject)


def test_nor_can_one_that_joined_after_the_store_started(cluster, stolen, tmp_path):
    newcomer, secrets = tmp_path / "worker-9", cluster.dir / "secrets"
    shutil.copytree(stolen, newcomer)
    names = "subjectAltName=DNS:worker-9.node.lanternfish.internal,DNS:worker.role.lanternfish.internal"
    issue = "openssl req -x509 -key node.key -out node.pem -subj /CN=worker -addext".split()
    run(*issue, names, "-CA", secrets / "ca.pem", "-CAkey", secrets / "ca.key", cwd=newcomer)
    spy = Nats(cluster, newcomer)
    assert spy.heard(b"SUB inbox.worker.> 1\r\n") == b""

    assert b'"time"' in Nats(cluster, stolen).request("$SYS.REQ.USER.INFO")

    assert spy.heard() == b""
    assert b'"time"' in spy.request("$SYS.REQ.USER.INFO"), "it can do its own work"


def test_a_worker_presents_only_the_hosts_that_it_was_given(own_cluster):
    cluster = own_cluster("--workers", 3, "--partitions", 1)
    file = cluster.dir / "machine.json"
    machine = json.loads(file.read_text())
    worker = next(node for node in machine["topology"]["nodes"] if node["name"] == "worker-0")
    worker["hosts"].append({"id": 777, "partition": 0})

    def has_joined():
        return any(host["id"] == 777 and host["condition"] == "serving" for host in cluster.status()["hosts"])

    def is_refused():
        return all("was not given" in log.read_text() for log in cluster.dir.glob("logs/placement-*.log"))

    assert not is_refused()
    cluster.cli("node", "stop", "worker-0")
    file.write_text(json.dumps(machine))
    cluster.cli("node", "start", "worker-0")

    eventually(lambda: is_refused() or has_joined())
    assert not has_joined()
