"""`lanternfish backup` and `restore`."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

import urllib3
from harness import ROOT, SAMPLE, Caller, Tenant, at_once, eventually, returning, run, zip_of
from harness.bucket import stored_zips
from harness.etcd import SMALL
from test_history import usage

KEYS = "/lanternfish/v1/keys"


def test_a_backup_brings_tenants_functions_and_code_to_a_new_cluster(own_cluster, tmp_path):
    old = own_cluster()
    tenant = old.new_tenant()
    password, bulk = "correct-horse-battery-staple", os.urandom(3 << 20)
    tenant.deploy(Publish=True, Environment={"Variables": {"GREETING": password}})
    tenant.client.create_alias(FunctionName="sample", Name="live", FunctionVersion="1")
    second = zip_of({"index.py": "def handler(event, context): return 'second'", "bulk": bulk})
    tenant.client.update_function_code(FunctionName="sample", ZipFile=second)
    for index in range(120):
        tenant.deploy(f"f{index}", code=returning(index))

    def everything():
        return [*tenant.client.get_paginator("list_functions").paginate().search("Functions")]

    before, file = everything(), tmp_path / "monday.backup"

    tenant.invoke("sample:live")
    eventually(lambda: usage(tenant)["invokes"])
    billed = usage(tenant)
    old.cli("domain", "grant", tenant.name, "tickets.example")
    domains = old.cli("domain", "list").stdout
    assert "tickets.example" in domains

    old.cli("backup", file)

    assert "has tenants" in old.cli("restore", file, check=False).stderr
    for _ in range(3):
        old.cli("partition", "hand-over", 0)
    last_epoch = max(partition["epoch"] for partition in old.status()["partitions"])
    old.down()
    new = own_cluster()
    assert "--seal-key" in new.cli("restore", file, check=False).stderr

    new.cli("restore", file, "--seal-key", old.dir / "secrets/seal.key")

    tenant.cluster = new
    tenant.client = tenant.connect()
    assert everything() == before
    assert usage(tenant) == billed
    assert new.cli("domain", "list").stdout == domains
    assert tenant.invoke("sample:live").result["greeting"] == password
    assert tenant.invoke("sample").result == "second"
    assert min(partition["epoch"] for partition in new.status()["partitions"]) > last_epoch
    stranger = old.operator
    stranger.cluster = new
    assert stranger.http("GET", "/lanternfish/v1/status").status == 403


def test_history_that_is_damaged_or_lost_stops_a_backup_or_restore_unless_it_is_left_out(
    own_cluster, tmp_path
):
    old, whole = own_cluster(*SMALL), tmp_path / "whole"
    tenant = old.new_tenant()
    tenant.deploy()
    tenant.invoke()
    eventually(lambda: usage(tenant)["invokes"])
    old.cli("backup", whole)

    old.kill_all("control")
    (manifests := old.dir / "data/bucket/usage/0/manifests").mkdir(parents=True, exist_ok=True)
    (manifests / "1").touch()
    for file in [*old.dir.glob("data/bucket/usage/*/*/*"), *tmp_path.glob("lanternfish-code/history-*")]:
        file.write_bytes(b"damaged")

    assert "--without-history" in old.cli("backup", tmp_path / "partial", check=False).stderr
    old.cli("backup", tmp_path / "partial", "--without-history")
    shutil.rmtree(old.dir / "data/bucket/usage")
    assert "has tenants" in old.cli("restore", whole, "--without-history", check=False).stderr
    assert "--without-history" in old.cli("restore", whole, check=False).stderr


def test_a_backup_copies_only_code_that_its_folder_lacks_and_a_restore_needs_all_of_it(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    tenant, folder = old.new_tenant(), tmp_path / "lanternfish-code"
    for number in range(3):
        tenant.deploy(f"f{number}", code=returning(number))
    assert "Copied 3 new" in old.cli("backup", tmp_path / "monday").stdout
    assert "Copied 0 new" in old.cli("backup", tmp_path / "tuesday").stdout
    tenant.deploy("f3", code=returning(3))
    damaged = next(file for file in folder.iterdir() if not file.name.startswith("history-"))
    damaged.write_bytes(damaged.read_bytes()[::-1])
    assert "Copied 2 new" in old.cli("backup", tmp_path / "wednesday").stdout

    arguments = back_up_and_stop(old, tmp_path)
    moved, new = folder.rename(tmp_path / "moved"), own_cluster(*SMALL)
    assert "--code" in new.cli(*arguments, check=False).stderr
    new.cli(*arguments, "--code", moved)

    follow(tenant, new)
    assert [tenant.invoke(f"f{number}").result for number in range(4)] == [0, 1, 2, 3]


def test_a_backup_that_holds_its_own_code_as_in_release_0_1_is_restored(own_cluster, tmp_path):
    run("tar", "-xf", ROOT / "tests/folders/e917dc1-backup.tar.xz", "-C", tmp_path)
    cluster = own_cluster(*SMALL)

    cluster.cli("restore", tmp_path / "backup", "--seal-key", tmp_path / "secrets/seal.key")

    tenant = Tenant(cluster, json.loads((tmp_path / "tenant.json").read_text()))
    assert (tenant.invoke("sample:live").result, tenant.invoke("compiled").result) == (19.99, 512)


@contextmanager
def restoring(cluster, arguments, until):
    """Lets a restore go on in small steps until the condition holds, and keeps it paused there."""
    with subprocess.Popen([cluster.binary, *arguments, "--dir", cluster.dir]) as restore:
        try:
            restore.send_signal(signal.SIGSTOP)
            while restore.poll() is None and not until():
                restore.send_signal(signal.SIGCONT)
                time.sleep(0.002)
                restore.send_signal(signal.SIGSTOP)
                time.sleep(0.01)
            yield restore
        finally:
            restore.send_signal(signal.SIGCONT)


def back_up_and_stop(cluster, folder):
    """Gives the arguments that restore it."""
    cluster.cli("backup", folder / "backup")
    cluster.down()
    return ["restore", folder / "backup", "--seal-key", cluster.dir / "secrets/seal.key"]


def follow(caller, cluster):
    caller.cluster = cluster
    caller.client = caller.connect()
    vars(caller).pop("env", None)


def zip_of_function(tenant, name):
    location = tenant.client.get_function(FunctionName=name)["Code"]["Location"]
    return urllib3.request("GET", location, retries=False).data


def test_a_restore_that_outlasts_the_retention_of_unused_code_loses_none(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    tenant = old.new_tenant()
    zips = {f"f{index}": zip_of({"index.py": "", "bulk": os.urandom(2 << 20)}) for index in range(8)}
    for name, code in zips.items():
        tenant.deploy(name, code=code)
    arguments = back_up_and_stop(old, tmp_path)
    new = own_cluster(*SMALL, "--set=unused_code_retention_s=1")

    def has_some_code():
        return len(stored_zips(new)) > 1

    with restoring(new, arguments, until=has_some_code) as restore:
        time.sleep(4)

    assert restore.returncode == 0
    follow(tenant, new)
    assert all(zip_of_function(tenant, name) == code for name, code in zips.items())


def test_repeating_a_restore_that_was_cut_short_undoes_no_change(own_cluster, tmp_path):
    old = own_cluster(*SMALL)

    def tenant_with_keys(_):
        tenant = old.new_tenant()
        tenant.deploy(code=returning("monday"))
        return [Caller(old, tenant.http("POST", KEYS).json()) for _ in range(19)]

    # Keys are restored last, in order, and a hundred at a time.
    first = min(sum(at_once(20, tenant_with_keys), []), key=lambda caller: caller.access_key_id)
    arguments = back_up_and_stop(old, tmp_path)
    new = own_cluster(*SMALL)
    follow(first, new)
    path = "/2015-03-31/functions/sample/configuration"
    with restoring(new, arguments, until=lambda: first.http("GET", path).status == 200) as restore:
        restore.kill()

    status = first.http("PUT", path, {"Description": "tuesday"}).status
    new.cli(*arguments, check=status != 200)

    assert (status, first.http("GET", path).json()["Description"]) in [(503, ""), (200, "tuesday")]
    assert first.http("PUT", path, {"Description": "wednesday"}).status == 200


def restore_in_place(cluster, file, without=(), keeping=None):
    nodes = [node for node in cluster.description["nodes"] if node["name"] not in without]
    for node in reversed(nodes):
        cluster.cli("node", "stop", node["name"])
        if node["role"] != keeping:
            shutil.rmtree(node["data_dir"], ignore_errors=True)
    cluster.cli("machine", "bootstrap")
    stores = [node["name"] for node in nodes if node["role"] in ("etcd", "nats")]
    for name in stores:
        cluster.cli("node", "start", name)
    for name in stores:
        cluster.until_ready(name)
    cluster.cli("restore", file)
    for node in nodes:
        cluster.cli("node", "start", node["name"])
    for node in nodes:
        cluster.until_ready(node["name"])


def test_a_node_that_slept_through_a_restore_stops(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    cluster.cli("backup", tmp_path / "backup")
    cluster.signal(cluster.node("control-1"), signal.SIGSTOP)
    restore_in_place(cluster, tmp_path / "backup", without=["control-1"])

    cluster.signal(cluster.node("control-1"), signal.SIGCONT)

    eventually(
        lambda: {node["name"]: node["state"] for node in cluster.status()["nodes"]}["control-1"] == "down"
    )
    assert "has been restored" in (cluster.dir / "logs/control-1.log").read_text()
    cluster.cli("node", "restart", "control-1")
    assert tenant.client.get_function(**SAMPLE)


def test_a_restore_keeps_the_operators_present_key_and_not_the_revoked_one(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    leaked = cluster.operator
    cluster.cli("key", "rotate")
    cluster.cli("backup", tmp_path / "backup")

    restore_in_place(cluster, tmp_path / "backup")

    assert (leaked.http("GET", KEYS).status, cluster.operator.http("GET", KEYS).status) == (403, 200)
