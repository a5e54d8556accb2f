"""Queued events and dead letters in backups."""

import shutil
import zipfile

from harness import eventually
from harness.etcd import SMALL
from harness.events import dead_letters, deploy, json_lines, runs, send
from test_backup import follow, restore_in_place

SECRET = "correct-horse-battery-staple"


def causes(tenant):
    return {letter["id"]: letter["cause"] for letter in dead_letters(tenant)}


def with_a_paused_queue(cluster):
    """Gives a tenant, its dead letter, and an event that waits. Another has finished, and a fourth was purged."""
    tenant = cluster.new_tenant()
    deploy(tenant)
    tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)
    finished, dead = send(tenant), send(tenant, {"fail": True})
    eventually(lambda: dead in causes(tenant) and finished in {run["id"] for run in runs(tenant)})
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_events_queued") == 0)
    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    tenant.cli("events", "purge", purged := send_dead(tenant))
    assert purged not in causes(tenant)
    return tenant, dead, send(tenant, {"text": SECRET})


def send_dead(tenant):
    deploy(tenant, "other")
    tenant.client.put_function_event_invoke_config(FunctionName="other", MaximumRetryAttempts=0)
    event = send(tenant, {"fail": True}, "other")
    eventually(lambda: event in causes(tenant))
    return event


def test_a_restore_brings_back_unfinished_events_and_runs_none_until_they_are_redriven(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    tenant, dead, queued = with_a_paused_queue(old)
    old.cli("node", "stop", "dispatcher-0")
    large = [send(tenant, {"pad": "x" * 700_000}) for _ in range(3)]
    # The store that is read first has lost all of them, and no dispatcher repairs it.
    old.cli("node", "stop", "nats-0")
    shutil.rmtree(old.node("nats-0")["data_dir"])
    old.cli("node", "start", "nats-0")
    old.until_ready("nats-0")

    assert "It has 5 queued" in old.cli("backup", backup := tmp_path / "backup").stdout
    old.down()
    new = own_cluster(*SMALL)
    assert "Its 5 event(s)" in new.cli("restore", backup, "--seal-key", old.dir / "secrets/seal.key").stdout

    follow(tenant, new)
    expected = {dead: "RetriesExhausted"} | dict.fromkeys([queued, *large], "Interrupted")
    eventually(lambda: tenant.cli("events", "list", check=False).returncode == 0)
    eventually(lambda: causes(tenant) == expected)
    assert SECRET in str(json_lines(tenant, "events", "show", queued))
    assert SECRET.encode() not in zipfile.ZipFile(backup).read("events")
    assert not [file for file in new.dir.glob("data/nats-*/**/*.blk") if SECRET.encode() in file.read_bytes()]
    tenant.client.delete_function_concurrency(FunctionName="mail")
    tenant.cli("events", "redrive", queued)
    eventually(lambda: {"id": queued, "version": "$LATEST", "event": {"text": SECRET}} in runs(tenant))


def test_a_restore_leaves_alone_the_events_that_the_stores_still_hold_and_brings_back_the_others(
    own_cluster, tmp_path
):
    cluster = own_cluster(*SMALL)
    tenant, dead, queued = with_a_paused_queue(cluster)
    cluster.cli("backup", tmp_path / "backup")
    tenant.cli("events", "purge", dead)

    restore_in_place(cluster, tmp_path / "backup", keeping="nats")

    eventually(lambda: tenant.cli("events", "list", check=False).returncode == 0)
    eventually(lambda: causes(tenant) == {dead: "RetriesExhausted"})
    tenant.client.delete_function_concurrency(FunctionName="mail")
    eventually(lambda: queued in {run["id"] for run in runs(tenant)})
    assert causes(tenant) == {dead: "RetriesExhausted"}


def test_a_backup_that_cannot_read_the_queue_says_so_and_so_does_its_restore(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    deploy(old.new_tenant())
    for name in "nats-0", "nats-1":
        old.cli("node", "stop", name)

    assert "may lack others" in old.cli("backup", tmp_path / "backup").stdout
    old.down()
    restored = own_cluster(*SMALL).cli(
        "restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key"
    )

    assert "queued events and dead letters may be missing" in restored.stdout
