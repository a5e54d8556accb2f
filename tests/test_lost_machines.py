"""What goes with a machine's disk: log lines that were on their way, and what it knew of the logs."""

import shutil
import time
from contextlib import suppress
from signal import SIGCONT, SIGSTOP

import pytest
from harness import INVOKE, eventually, known_bug, symptom
from harness.bucket import bucket_down, stored_zips
from harness.etcd import SMALL
from test_backup import back_up_and_stop, follow
from test_history import totals, until_counted
from test_log_store import printed, printer, say, until_told

RESENDS = "lanternfish_log_resends_total"


def restart(cluster, nodes):
    for node in nodes:
        cluster.cli("node", "restart", node["name"])
    for node in nodes:
        cluster.until_ready(node["name"])


def test_lines_that_wait_for_the_bucket_outlast_their_workers_disk(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "before")

    with bucket_down(cluster):
        for text in "sent", "queued":
            tenant.invoke(event={"text": text}).result
            resends = cluster.metric("worker", RESENDS)
            eventually(lambda resends=resends: cluster.metric("worker", RESENDS) > resends + 10)
        lost = cluster.kill_all("worker")
    shutil.rmtree(cluster.dir / "data/worker-0/unsent-logs")
    restart(cluster, lost)

    until_told(tenant, "may be missing")
    eventually(lambda: printed(tenant)[:3] == ["before", "sent", "queued"], within=20)
    assert len(printed(tenant)) == 4


def lose_an_unheard_worker(cluster, *other_roles):
    """Gives a tenant whose function first ran after the worker's links had broken."""
    say(known := printer(cluster), "before")
    tenant = printer(cluster)
    for control in cluster.nodes("control"):
        cluster.signal(control, SIGSTOP)
    # Links break after 0.8 s, and the next list is overdue after 6 s.
    time.sleep(2)
    tenant.invoke(event={"text": "never stored"}).result
    lost = cluster.kill_all(*other_roles, "worker")
    shutil.rmtree(cluster.dir / "data/worker-0/unsent-logs")
    for control in cluster.nodes("control"):
        cluster.signal(control, SIGCONT)
    restart(cluster, lost)
    until_told(known, "may be missing")
    return tenant


@pytest.mark.parametrize("also_lost", [[], ["placement"]], ids=["alone", "with_its_owner"])
def test_a_function_that_began_on_an_unheard_worker_is_told_of_its_loss(own_cluster, also_lost):
    tenant = lose_an_unheard_worker(own_cluster(*SMALL), *also_lost)

    eventually(lambda: "may be missing" in "".join(printed(tenant)), within=20)


@known_bug("unsent_lines_go_with_their_worker")
def test_an_answered_runs_lines_outlast_its_workers_disk(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "before")

    lost = cluster.kill_all("control")
    tenant.invoke(event={"text": "unsent"}).result
    lost += cluster.kill_all("worker")
    shutil.rmtree(cluster.dir / "data/worker-0/unsent-logs")
    restart(cluster, lost)

    until_told(tenant, "may be missing")
    lines = printed(tenant)
    assert "before" in lines
    symptom("unsent" not in lines, lines)


def test_an_answered_run_is_counted_once_though_its_worker_is_killed(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant, snapshot = printer(cluster), cluster.dir / "data/worker-0/recent-counts"

    def has_the_run():
        with suppress(FileNotFoundError):
            return b"sample" in snapshot.read_bytes()

    controls = cluster.kill_all("control")
    tenant.invoke(event={"text": "unsent"}).result
    eventually(has_the_run, within=20)
    restart(cluster, cluster.kill_all("worker") + controls)
    cluster.until_serving()

    assert tenant.invoke().error
    eventually(lambda: totals(tenant).get("errors"))
    assert totals(tenant)["invokes"] == 2


def until_replicated(cluster):
    """Returns once a control node has the counts of all runs so far."""
    now = time.time()
    eventually(lambda: cluster.metric("worker", "lanternfish_usage_replicated_until_seconds") > now)


def lose_counts(cluster):
    for name in "unsent-counts", "unsent-counts.new", "recent-counts", "recent-counts.copy":
        (cluster.dir / "data/worker-0" / name).unlink(missing_ok=True)


def test_a_lost_workers_counts_outlast_restarts_of_the_control_nodes(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "counted")

    with bucket_down(cluster):
        for _ in range(3):
            tenant.invoke(event={"text": "unsent"}).result
        until_replicated(cluster)
        cluster.kill_all("worker")
        eventually(
            lambda: [it for it in cluster.dir.glob("data/control-*/orphaned-counts/*") if not it.suffix]
        )
        controls = cluster.kill_all("control")
        for node in controls:
            cluster.cli("node", "stop", node["name"])
    for node in controls:
        cluster.cli("node", "start", node["name"])

    until_counted(tenant, invokes=4)
    eventually(lambda: not list(cluster.dir.glob("data/control-*/orphaned-counts/*")))


@pytest.mark.parametrize("disk", ["lost_for_good", "empty", "kept"])
def test_runs_that_wait_for_the_bucket_are_counted_once_whatever_becomes_of_the_disk(own_cluster, disk):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "counted")
    eventually(lambda: totals(tenant).get("invokes") == 1)

    with bucket_down(cluster):
        for _ in range(10):
            tenant.invoke(event={"text": "unsent"}).result
            until_replicated(cluster)
        lost = cluster.kill_all("worker")
    if disk != "kept":
        lose_counts(cluster)

    if disk != "lost_for_good":
        restart(cluster, lost)
        cluster.until_serving()
        assert tenant.invoke().error
        eventually(lambda: totals(tenant).get("errors"))
    until_counted(tenant, invokes=11 if disk == "lost_for_good" else 12)


@known_bug("killed_node_loses_its_last_counts")
def test_an_answered_run_is_counted_though_its_worker_is_lost(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "counted")
    eventually(lambda: totals(tenant).get("invokes") == 1)

    with bucket_down(cluster):
        lost = cluster.kill_all("control")
        tenant.invoke(event={"text": "unsent"}).result
        lost += cluster.kill_all("worker")
    for name in "unsent-counts", "unsent-counts.new", "recent-counts", "recent-counts.copy":
        (cluster.dir / "data/worker-0" / name).unlink(missing_ok=True)
    restart(cluster, lost)
    cluster.until_serving()

    assert tenant.invoke().error
    eventually(lambda: totals(tenant).get("errors"))
    invokes = totals(tenant).get("invokes")
    symptom(invokes == 2, "one of three runs is not counted")
    assert invokes == 3


@known_bug("lost_end_of_a_log_goes_unnoticed")
def test_a_read_is_refused_though_all_who_knew_of_the_lost_lines_are_gone(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "before")
    cluster.down()
    shutil.copytree(cluster.dir / "data/bucket/logs", older := cluster.dir / "data/older-logs")
    heads = {file: file.read_bytes() for file in cluster.dir.glob("data/control-*/log-heads")}
    cluster.up()
    say(tenant, "lost")

    lost = cluster.kill_all("control", "worker")
    shutil.rmtree(cluster.dir / "data/bucket/logs")
    older.rename(cluster.dir / "data/bucket/logs")
    for file, contents in heads.items():
        file.write_bytes(contents)
    restart(cluster, lost[:-1])

    def answer():
        read = tenant.cli("logs", "sample", check=False)
        return read if read.returncode == 0 or "missing" in read.stderr else None

    read = eventually(answer)
    symptom(read.returncode == 0 and "lost" not in read.stdout, read.stdout)


def test_a_backup_has_the_logs(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    say(tenant := printer(old), "before")

    arguments, new = back_up_and_stop(old, tmp_path), own_cluster(*SMALL)
    assert "Warning" not in new.cli(*arguments).stdout

    follow(tenant, new)
    eventually(lambda: tenant.cli("logs", "sample", check=False).returncode == 0)
    say(tenant, "after")
    assert printed(tenant) == ["before", "after"]


@known_bug("damaged_code_is_found_too_late")
def test_one_machines_bucket_has_a_second_copy_of_code(own_cluster):
    cluster = own_cluster(*SMALL)
    cluster.cli("node", "stop", "worker-0")
    (tenant := cluster.new_tenant()).deploy(runtime="nodejs22.x")
    (file,) = stored_zips(cluster)
    file.write_bytes(file.read_bytes()[::-1])
    cluster.cli("node", "start", "worker-0")
    cluster.until_serving()

    answer = tenant.http("POST", INVOKE, {})

    symptom(answer.status >= 500 and b"code" in answer.data, answer.data)
    assert answer.status == 200
