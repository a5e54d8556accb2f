"""What a restore accepts and refuses, and what waits for one."""

import json
import shutil
import zipfile

import pytest
from harness import Caller, eventually, returning
from harness.bucket import bucket_down, stored_zips
from harness.etcd import SMALL
from test_backup import KEYS, back_up_and_stop, follow, restore_in_place


def with_origin(backup, name, **changes):
    """A copy of the backup that says something else of the saved cluster."""
    with zipfile.ZipFile(backup) as old, zipfile.ZipFile(backup.with_name(name), "w") as new:
        for entry in old.namelist():
            contents = old.read(entry)
            new.writestr(
                entry, json.dumps(json.loads(contents) | changes) if entry == "origin.json" else contents
            )
    return backup.with_name(name)


def test_a_restore_checks_version_and_region_ignores_deleted_tenants_and_can_be_repeated(
    own_cluster, tmp_path
):
    old = own_cluster(*SMALL)
    tenant = old.new_tenant()
    tenant.deploy(code=returning("saved"))
    _, backup, *key = back_up_and_stop(old, tmp_path)
    new = own_cluster(*SMALL)
    trial = new.new_tenant()
    new.cli("tenant", "suspend", trial.name)
    new.cli("tenant", "delete", trial.name)

    for reason, origin in {
        "newer release": {"cluster_version": 999},
        "same region": {"region": "eu-west-1"},
    }.items():
        assert reason in new.cli("restore", with_origin(backup, "other", **origin), *key, check=False).stderr
    assert "Restored 1 tenant" in new.cli("restore", backup, *key).stdout
    assert "Nothing was changed" in new.cli("restore", backup, *key).stdout

    follow(tenant, new)
    assert tenant.invoke().result == "saved"
    with zipfile.ZipFile(backup) as archive:
        assert "newer release" in json.loads(archive.read("records.json")), "earlier releases read this entry"


def test_an_etcd_that_replaces_a_lost_one_collects_only_its_own_code(own_cluster):
    flags = (*SMALL, "--set=unused_code_retention_s=4")
    cluster = own_cluster(*flags)
    cluster.new_tenant().deploy(runtime="nodejs22.x")
    inherited, nodes = stored_zips(cluster), cluster.description["nodes"]
    cluster.down()
    for node in nodes:
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    cluster.cli("machine", "bootstrap")
    cluster.up(*flags)
    eventually(lambda: len([*cluster.dir.glob("data/bucket/inherited-code/*")]) != 1)

    trial = cluster.new_tenant()
    trial.deploy(runtime="nodejs22.x")
    trial.client.delete_function(FunctionName="sample")

    eventually(lambda: stored_zips(cluster) <= inherited)
    assert stored_zips(cluster) == inherited != set()


@pytest.mark.parametrize("damage", [b"", b'{"LFAK0000000000000000":1}'], ids=["emptied", "garbled"])
def test_a_revocation_that_waits_for_the_bucket_outlasts_a_kill_and_a_damaged_file(
    own_cluster, tmp_path, damage
):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    leaked = tenant.http("POST", KEYS).json()["access_key_id"]
    cluster.cli("backup", tmp_path / "backup")

    with bucket_down(cluster):
        assert tenant.http("DELETE", f"{KEYS}/{leaked}").status == 204
        controls = cluster.kill_all("control")
        for node in controls:
            cluster.cli("node", "stop", node["name"])
    for file in cluster.dir.glob("data/control-*/unrecorded-revocations"):
        file.write_bytes(damage)
    for node in controls:
        cluster.cli("node", "start", node["name"])

    eventually(lambda: list(cluster.dir.glob(f"data/bucket/revoked-keys/{leaked}*")))


def test_a_key_that_was_revoked_after_the_backup_stays_revoked(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    leaked = Caller(cluster, tenant.http("POST", KEYS).json())
    cluster.cli("backup", tmp_path / "backup")
    assert tenant.http("DELETE", f"{KEYS}/{leaked.access_key_id}").status == 204
    eventually(lambda: [it for it in cluster.dir.glob("data/bucket/revoked-keys/*") if "#" not in it.name])

    restore_in_place(cluster, tmp_path / "backup")

    eventually(lambda: tenant.http("GET", KEYS).status == 200)
    assert leaked.http("GET", KEYS).status == 403
