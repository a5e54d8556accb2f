"""A command that is killed after any of its steps, and run again, has the result of one that was left alone."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, Cluster, eventually, returning, run
from harness.cluster import is_ready
from harness.cut import cuts
from test_backup import follow
from test_commands import deploy_with, folder, write  # noqa: F401
from test_upgrades import NEXT, upgraded

# ruff: noqa: F811

# Some start a cluster for each step.
pytestmark = pytest.mark.timeout(600)

SMALL = "--workers 1 --partitions 1 --dispatchers 1 --frontends 1 --placements 1".split()
UP = ["up", "--port", 0, "--detach"]


def listing(cluster, *command):
    return json.loads(cluster.cli(*command, "--json").stdout)


def test_up(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    for cut in cuts(calls=False):
        try:
            cut(cluster.cli, *UP, *SMALL)
            cluster.up(*SMALL).new_tenant()
        finally:
            cluster.down()
        shutil.rmtree(cluster.dir)


def test_up_with_another_partition(own_cluster):
    more = ["--partitions", 2, "--workers", 2]
    for cut in cuts(calls=False):
        cluster = own_cluster(*SMALL, "--hosts-per-worker", 2)
        cut(cluster.cli, *UP, *more)
        cluster.up(*more)

        assert [row["serving"] for row in cluster.status()["partitions"]] == [True, True]
        cluster.discard()


def test_up_follows_a_down_that_was_cut_short(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant, worker = cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy()
    with ThreadPoolExecutor() as pool:
        # This keeps the front-end and the worker from ending at once.
        pool.submit(tenant.invoke, event={"sleep_ms": 5000})
        eventually(lambda: cluster.status()["partitions"][0]["running"])
        with subprocess.Popen([BINARY, "down", "--dir", cluster.dir]) as down:
            eventually(lambda: not is_ready(worker))
            down.kill()

        cluster.up()

    assert cluster.node("worker-0")["pid"] != worker["pid"]
    assert "FunctionError" not in tenant.invoke().response


def test_upgrade_apply(own_cluster):
    cluster = own_cluster(*SMALL)

    def cli(*arguments, through, **options):
        variable, program = NEXT[1:]
        return run(*through, variable, program, *arguments, "--dir", cluster.dir, **options)

    for cut in cuts(calls=False):
        cut(cli, "upgrade", "apply", "--allow-downtime")

    assert upgraded(cluster) == {node["name"] for node in cluster.description["nodes"]}


def test_authority_replace(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant, authority = cluster.new_tenant(), cluster.dir / "secrets/ca.pem"
    tenant.deploy(code=returning("served"))
    old = authority.read_text()

    for cut in cuts(calls=False, stride=3):
        cut(cluster.cli, "authority", "replace", "--allow-downtime")

    assert old not in authority.read_text()
    assert {file.read_text() for file in cluster.dir.glob("credentials/*/ca.pem")} == {authority.read_text()}
    assert tenant.invoke().result == "served"


def test_backup_and_restore(own_cluster, tmp_path):
    old, file = own_cluster(*SMALL), tmp_path / "backup"
    tenant = old.new_tenant()
    tenant.deploy(code=returning("monday"))
    for cut in cuts():
        cut(old.cli, "backup", file)
    old.down()

    restore = ["restore", file, "--seal-key", old.dir / "secrets/seal.key"]
    new = own_cluster(*SMALL)
    for cut in cuts():
        cut(new.cli, *restore)

    follow(tenant, new)
    assert tenant.invoke().result == "monday"


def test_node_restart(own_cluster):
    cluster = own_cluster(*SMALL)
    for cut in cuts(calls=False):
        cut(cluster.cli, "node", "restart", "worker-0")
        cluster.cli("node", "start", "worker-0")
        cluster.until_serving()

        cluster.cli("node", "restart", "worker-0")


def test_configure(machines):
    layout = {
        "only": "etcd-0 etcd-1 etcd-2 nats-0 nats-1 nats-2 control-0 dispatcher-0 frontend-0 placement-0 worker-0"
    }
    machines.configure(**layout)

    def files():
        return {path for path in machines.dir.rglob("*") if not path.name.startswith(".tmp")}

    whole = files()
    for cut in cuts():
        shutil.rmtree(machines.dir)
        cut(machines.cli, "configure", machines.root / "cluster.toml")
        machines.configure(**layout)

        assert files() == whole


def test_key_rotate(own_cluster):
    cluster = own_cluster(*SMALL)
    for cut in cuts():
        old = cluster.operator.access_key_id
        cut(cluster.cli, "key", "rotate")
        between = cluster.operator.access_key_id
        cluster.cli("key", "rotate")

        keys = {key["access_key_id"] for key in listing(cluster, "key", "list")}
        assert not keys & {old, between}
        # Nobody has the secret of a key whose answer was never read.
        for key in keys - {cluster.operator.access_key_id}:
            cluster.cli("key", "revoke", key)


@pytest.mark.parametrize(
    "command, undo",
    [
        ("worker drain worker-0", "worker resume worker-0"),
        ("zone drain zone-1", "zone resume zone-1"),
        ("zone resume zone-1", "zone drain zone-1"),
        ("partition take 1 --tenant one --tenant two", "partition take 0 --tenant one --tenant two"),
        ("partition hand-over 0 --to placement-1", "partition hand-over 0 --to placement-0"),
        ("tenant suspend one", "tenant resume one"),
    ],
)
def test_an_order(own_cluster, command, undo):
    cluster = own_cluster("--zones", 3, "--partitions", 2, "--workers", 6, "--seats", 2)
    for name in "one", "two":
        cluster.cli("tenant", "create", name, "--partition", 0)

    def outcome():
        said, status = cluster.cli(*command.split()).stdout.splitlines()[-1], cluster.status()
        hosts = [(host["id"], host["partition"], host["order"]) for host in status["hosts"]]
        return said, hosts, status["moving_tenants"], listing(cluster, "tenant", "list")

    whole = outcome()
    for cut in cuts():
        cluster.cli(*undo.split())
        cluster.until_serving()
        cut(cluster.cli, *command.split())

        assert outcome() == whole


def test_tenant_delete(own_cluster):
    cluster = own_cluster(*SMALL)
    for cut in cuts():
        tenant = cluster.new_tenant()
        tenant.deploy()
        cluster.cli("tenant", "suspend", tenant.name)
        cut(cluster.cli, "tenant", "delete", tenant.name)
        again = cluster.cli("tenant", "delete", tenant.name, check=False)

        assert again.returncode == 0 or "no tenant is named" in again.stderr
        assert listing(cluster, "tenant", "list") == []


def test_deploy(tenant, client, folder):
    def cli(*arguments, through, **options):
        return run(*through, BINARY, *arguments, env=tenant.env, cwd=folder, **options)

    deploy_with(tenant, folder, 1)
    for version, cut in enumerate(cuts(), 2):
        write(folder, {"handler.py": f"handler = lambda *_: {version}"})
        cut(cli, "deploy")
        tenant.cli("deploy", cwd=folder)

        assert tenant.invoke("shop:live").result == version
        assert client.get_alias(FunctionName="shop", Name="live")["FunctionVersion"] == str(version)
