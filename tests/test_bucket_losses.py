"""A bucket that is down, or has lost an object, costs no more than it must."""

import os
import random
import shutil
import time
from pathlib import Path

import pytest
from harness import INVOKE, SAMPLE, Caller, at_once, eventually, returning, zip_of
from harness.bucket import bucket_down, stored_zips
from harness.clocks import restart_with_clock
from harness.etcd import SMALL
from test_backup import KEYS, follow
from test_history import totals
from test_log_store import printed as lines_of
from test_log_store import printer, say
from test_logs import printed

# Both the source and the zip are large enough to be given bytecode.
CODE = zip_of({"index.py": "def handler(*_): return 7\n" * 400, "bulk": random.Random(1).randbytes(4096)})
AWAITING_BYTECODE = "lanternfish_tenants_awaiting_bytecode"


def test_a_short_segment_is_named_and_stops_no_later_line(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": "before"})
    eventually(lambda: printed(tenant))
    cluster.kill_all("control")
    segment = max(cluster.dir.glob("data/bucket/logs/*/segments/*.v1"))
    os.truncate(segment, segment.stat().st_size // 2)
    (draft := cluster.dir / "data/bucket/code/killed#1").touch()
    os.utime(draft, (0, 0))
    for node in cluster.nodes("control"):
        cluster.cli("node", "restart", node["name"])
    since = int(time.time() * 1000)

    tenant.invoke(event={"print": "after"})

    eventually(
        lambda: b'"after"' in tenant.http("GET", f"/lanternfish/v1/functions/sample/logs?from={since}").data
    )
    eventually(lambda: segment.name in cluster.cli("status", check=False).stdout)
    eventually(lambda: not draft.exists())


def test_uploading_a_zip_again_mends_every_copy_of_it_and_of_its_bytecode(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    at_once(4, lambda number: tenant.deploy(f"f{number}", code=CODE, Publish=True))
    for file in (lost := stored_zips(cluster)):
        file.unlink()

    tenant.client.update_function_code(FunctionName="f0", ZipFile=CODE)

    assert stored_zips(cluster) >= lost
    assert [tenant.invoke(f"f{number}:1").result for number in range(4)] == [7] * 4


def test_code_that_a_worker_has_starts_on_any_while_the_bucket_is_down(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1)
    tenant, names = cluster.new_tenant(), [f"f{number}" for number in range(12)]
    cluster.cli("node", "stop", "worker-1")
    # For some of these, the worker that has the code is not the other's parent in the relay.
    for name in names:
        tenant.deploy(name, code=returning(name))
        tenant.invoke(name).result

    with bucket_down(cluster):
        cluster.cli("node", "start", "worker-1")
        eventually(lambda: {host["condition"] for host in cluster.status()["hosts"]} == {"serving"})
        eventually(lambda: cluster.cli("worker", "drain", "worker-0", check=False).returncode == 0)

        assert [tenant.invoke(name).result for name in names] == names


def test_and_after_its_runtime_is_changed_and_changed_back(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    # The worker gets only the zip that has bytecode.
    cluster.cli("node", "stop", "worker-0")
    tenant.deploy(code=CODE)
    eventually(lambda: len(stored_zips(cluster)) > 1 and not cluster.metric("control", AWAITING_BYTECODE))
    cluster.cli("node", "start", "worker-0")
    cluster.until_serving()
    tenant.invoke().result

    with bucket_down(cluster):
        for runtime in "python3.12", "python3.11":
            tenant.client.update_function_configuration(**SAMPLE, Runtime=runtime)
        assert tenant.invoke().result == 7


def test_damaged_code_is_named_before_anything_needs_it(own_cluster):
    cluster = own_cluster(*SMALL, "--set=unused_code_retention_s=15")
    cluster.cli("node", "stop", "worker-0")
    cluster.new_tenant().deploy(runtime="nodejs22.x")
    (file,) = stored_zips(cluster)

    file.write_bytes(file.read_bytes()[::-1])

    cluster.cli("node", "restart", "control-0")
    eventually(lambda: file.name in cluster.cli("status", check=False).stdout)
    eventually(lambda: cluster.metric("control", 'lanternfish_upkeep_failures_total.*"check_objects"'))


def test_so_are_damaged_logs_and_history(own_cluster):
    cluster = own_cluster(*SMALL, "--set=unused_code_retention_s=1")
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": "sold"})
    eventually(lambda: totals(tenant).get("invokes") and printed(tenant))
    eventually(lambda: any(cluster.dir.glob("data/bucket/usage/16/tables/*")))
    cluster.down()

    for kind in "logs/*/segments", "usage/16/tables":
        for file in cluster.dir.glob(f"data/bucket/{kind}/*"):
            contents = file.read_bytes()
            file.write_bytes(bytes([contents[0] ^ 1]) + contents[1:])

    cluster.cli("up", "--port", 0, "--detach")
    eventually(
        lambda: all(it in cluster.cli("status", check=False).stdout for it in ("/segments/", "/tables/"))
    )


def test_a_revocation_during_an_outage_is_recorded_though_the_control_nodes_restart(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    key = tenant.http("POST", KEYS).json()["access_key_id"]
    cluster.cli("backup", cluster.dir / "backup")

    with bucket_down(cluster):
        assert tenant.http("DELETE", f"{KEYS}/{key}").status == 204
        failures = 'lanternfish_upkeep_failures_total.*"record_revocations"'
        eventually(lambda: cluster.metric("control", failures) > 4)
        controls = cluster.kill_all("control")
    for node in controls:
        cluster.cli("node", "restart", node["name"])

    eventually(lambda: any(cluster.dir.glob(f"data/bucket/revoked-keys/{key}*")), within=30)


def test_and_after_a_backup_of_which_the_bucket_took_no_note(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    key = tenant.http("POST", KEYS).json()["access_key_id"]
    # A key that is at most a minute newer than a control node is recorded anyway.
    for node in cluster.nodes("control"):
        restart_with_clock(cluster, node["name"], -200)
    (obstacle := cluster.dir / "data/bucket/backup-times").touch()
    cluster.cli("backup", cluster.dir / "backup")
    obstacle.unlink()

    eventually(lambda: tenant.http("DELETE", f"{KEYS}/{key}").status in (204, 404))

    eventually(lambda: any(cluster.dir.glob(f"data/bucket/revoked-keys/{key}*")), within=20)


def test_a_revoked_key_stays_revoked_in_a_new_cluster_that_has_the_same_bucket(garage, own_cluster, tmp_path):
    old = own_cluster(*SMALL, garage.flag)
    tenant = old.new_tenant()
    leaked = Caller(old, tenant.http("POST", KEYS).json())
    old.cli("backup", tmp_path / "backup")
    assert tenant.http("DELETE", f"{KEYS}/{leaked.access_key_id}").status == 204
    eventually(lambda: garage.objects("revoked-keys/"))
    old.down()

    new = own_cluster(*SMALL, garage.flag)
    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")

    for caller in tenant, leaked:
        follow(caller, new)
    eventually(lambda: tenant.http("GET", KEYS).status == 200)
    assert leaked.http("GET", KEYS).status == 403


def test_that_cluster_has_the_later_lines_too_and_the_longer_retention(garage, own_cluster, tmp_path):
    old = own_cluster(*SMALL, garage.flag)
    tenant, group = printer(old), {"logGroupName": "/aws/lambda/sample"}
    tenant.connect("logs").put_retention_policy(**group, retentionInDays=1)
    records = eventually(lambda: garage.objects("log-retentions/"), within=20)
    old.cli("backup", tmp_path / "backup")
    tenant.connect("logs").put_retention_policy(**group, retentionInDays=30)
    say(tenant, "after the backup")
    eventually(lambda: garage.objects("log-retentions/").keys().isdisjoint(records))
    old.down()

    new = own_cluster(*SMALL, garage.flag)
    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")

    follow(tenant, new)
    eventually(lambda: "after the backup" in tenant.cli("logs", "sample", check=False).stdout)
    assert [it["retentionInDays"] for it in tenant.connect("logs").describe_log_groups()["logGroups"]] == [30]


@pytest.mark.parametrize(
    "lose", [Path.unlink, lambda file: file.write_bytes(file.read_bytes()[::-1])], ids=["lost", "damaged"]
)
def test_one_tenants_bad_zip_is_named_and_stops_no_backup_or_restore(lose, own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    unlucky, tenant = old.new_tenant(), old.new_tenant()
    unlucky.deploy(runtime="nodejs22.x")
    (file,) = stored_zips(old)
    tenant.deploy(code=returning(7))
    lose(file)
    old.cli("node", "stop", "nats-0")

    assert f"{file.name} of the tenant {unlucky.name}" in old.cli("backup", tmp_path / "backup").stdout

    old.down()
    new = own_cluster(*SMALL)
    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")
    follow(tenant, new)
    eventually(lambda: tenant.http("POST", INVOKE).data == b"7")


def test_a_backup_says_that_the_bucket_has_lost_the_end_of_a_log(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    say(printer(cluster), "lost")
    assert "Warning" not in cluster.cli("backup", tmp_path / "whole").stdout
    # Nothing more is written, so no later segment shows a gap.
    cluster.cli("node", "stop", "worker-0")
    for segment in cluster.dir.glob("data/bucket/logs/*/segments/*.v1"):
        segment.unlink()

    assert "logs lack its lines" in cluster.cli("backup", tmp_path / "short").stdout

    cluster.kill_all("control")
    assert "no control node answered" in cluster.cli("backup", tmp_path / "unchecked").stdout


def empty_nodes(cluster):
    """The bucket stays."""
    cluster.down()
    for node in cluster.description["nodes"]:
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    cluster.cli("machine", "bootstrap")


def restored_lines(cluster, tenant, backup):
    cluster.up(*SMALL)
    assert "Warning" not in cluster.cli("restore", backup).stdout
    follow(tenant, cluster)
    eventually(lambda: tenant.cli("logs", "sample", check=False).returncode == 0)
    return lines_of(tenant)


def test_a_bucket_that_went_on_from_an_earlier_backup_takes_a_later_one(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    for day in "monday", "tuesday":
        say(tenant, day)
        cluster.cli("backup", tmp_path / day)
    empty_nodes(cluster)
    shutil.rmtree(cluster.dir / "data/bucket/logs")
    assert restored_lines(cluster, tenant, tmp_path / "monday") == ["monday"]
    empty_nodes(cluster)

    assert restored_lines(cluster, tenant, tmp_path / "tuesday") == ["monday", "tuesday"]


def test_a_restore_brings_back_a_deleted_groups_lines_and_retention(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    tenant, group = printer(cluster), {"logGroupName": "/aws/lambda/sample"}

    def files(pattern):
        return {it.name for it in cluster.dir.glob(f"data/bucket/{pattern}") if "#" not in it.name}

    def has_rewritten_a_segment():
        ends = [name.split("-")[0] for name in files("logs/*/segments/*.v1")]
        return len(set(ends)) < len(ends)

    tenant.connect("logs").put_retention_policy(**group, retentionInDays=3)
    say(tenant, "saved")
    records = eventually(lambda: files("log-retentions/*/*"))
    cluster.cli("backup", tmp_path / "backup")
    tenant.connect("logs").delete_log_group(**group)
    eventually(lambda: has_rewritten_a_segment() and files("log-retentions/*/*") - records)
    empty_nodes(cluster)

    assert restored_lines(cluster, tenant, tmp_path / "backup") == ["saved"]
    assert [it["retentionInDays"] for it in tenant.connect("logs").describe_log_groups()["logGroups"]] == [3]
