"""What goes with a machine's disk: log lines that were on their way, and what it knew of the logs."""

import shutil

import pytest
from harness import eventually
from harness.bucket import bucket_down
from harness.etcd import SMALL
from test_backup import back_up_and_stop, follow
from test_history import totals
from test_log_store import printed, printer, say, until_told


class LostError(Exception):
    """The only way in which these tests are expected to fail."""


def expected_to_fail(bug):
    return pytest.mark.xfail(strict=True, raises=LostError, reason=f"journal/bugs/{bug}.md")


def check(is_kept):
    if not is_kept:
        raise LostError


def restart(cluster, nodes):
    for node in nodes:
        cluster.cli("node", "restart", node["name"])
    for node in nodes:
        cluster.until_ready(node["name"])


@expected_to_fail("unsent_lines_go_with_their_worker")
def test_an_answered_runs_lines_outlast_its_workers_disk(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "before")

    lost = cluster.kill_all("control")
    tenant.invoke(event={"text": "unsent"}).result
    lost += cluster.kill_all("worker")
    shutil.rmtree(cluster.dir / "data/worker-0/unsent-logs")
    restart(cluster, lost)

    until_told(tenant, "may be missing")
    check("unsent" in printed(tenant))


@expected_to_fail("killed_node_loses_its_last_counts")
def test_an_answered_run_is_counted_though_its_worker_is_lost(own_cluster):
    cluster = own_cluster(*SMALL)
    say(tenant := printer(cluster), "counted")
    eventually(lambda: totals(tenant).get("invokes") == 1)

    with bucket_down(cluster):
        tenant.invoke(event={"text": "unsent"}).result
        lost = cluster.kill_all("worker", "control")
    (cluster.dir / "data/worker-0/unsent-counts").unlink(missing_ok=True)
    (cluster.dir / "data/worker-0/unsent-counts.new").unlink(missing_ok=True)
    restart(cluster, lost)
    cluster.until_serving()

    assert tenant.invoke().error
    eventually(lambda: totals(tenant).get("errors"))
    check(totals(tenant).get("invokes") == 3)


@expected_to_fail("lost_end_of_a_log_goes_unnoticed")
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

    check(eventually(answer).returncode != 0)


@expected_to_fail("backup_has_no_logs_or_events")
def test_a_backup_has_the_logs(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    say(tenant := printer(old), "before")

    arguments, new = back_up_and_stop(old, tmp_path), own_cluster(*SMALL)
    new.cli(*arguments)

    follow(tenant, new)
    del tenant.env
    eventually(lambda: tenant.cli("logs", "sample", check=False).returncode == 0)
    check("before" in printed(tenant))
