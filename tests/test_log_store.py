"""Logs in the bucket: a confirmed line is read exactly once through any fault, and a dropped one is counted."""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from threading import Event

import pytest
from botocore.exceptions import ClientError
from harness import eventually, refused, run, skip_unless, zip_of
from harness.bucket import bucket_down
from harness.clocks import restart_with_clock
from harness.events import json_lines
from harness.stores import mount_small_disk

GROUP = {"logGroupName": "/aws/lambda/sample"}
SMALL = ("--workers", 1, "--partitions", 1)
MB = 1_000_000
PRINTER = """
import time

def handler(event, context):
    for _ in range(event.get("bursts", 1)):
        print("\\n".join([event["text"]] * event.get("lines", 1)), flush=True)
        time.sleep(0.12)
"""


def printer(cluster):
    tenant = cluster.new_tenant()
    tenant.deploy(code=zip_of({"index.py": PRINTER}), Timeout=120)
    return tenant


def print_bursts(tenant, bursts, kilobytes):
    tenant.invoke(event={"text": "x" * 1000, "lines": kilobytes, "bursts": bursts}).result


def say(tenant, text):
    tenant.invoke(event={"text": text})
    eventually(lambda: text in printed(tenant))


def printed(tenant):
    return [line["message"] for line in json_lines(tenant, "logs", "sample")]


def kept(tenant):
    return sum(len(line) for line in printed(tenant) if line.startswith("x"))


def dropped(tenant):
    return sum(map(int, re.findall(r"(\d+) lines were dropped", "\n".join(printed(tenant)))))


class Diary:
    """One sandbox prints numbers, while GetLogEvents' forward token and `lanternfish logs --follow` follow it."""

    def __init__(self, cluster):
        self.tenant, self.printed, self.given, self.token = cluster.new_tenant(), [], [], {}
        code = "def handler(lines, context):\n print(*lines, sep='\\n')\n return context.log_stream_name"
        self.tenant.deploy(code=zip_of({"index.py": code}))
        self.logs, self.stream = self.tenant.connect("logs"), self.write()

    def write(self):
        lines = [str(len(self.printed) + number) for number in range(5)]
        stream = self.tenant.invoke(event=lines).result
        self.printed += lines
        return stream

    def catch_up(self, lines_more=0):
        wanted = len(self.printed) + lines_more

        def has_them():
            try:
                page = self.logs.get_log_events(
                    **GROUP, logStreamName=self.stream, startFromHead=True, limit=97, **self.token
                )
            except ClientError as error:
                assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503
                return False
            self.token = {"nextToken": page["nextForwardToken"]}
            self.given += [
                event["message"] for event in page["events"] if "RequestId" not in event["message"]
            ]
            assert self.given == [str(number) for number in range(len(self.given))]
            return len(self.given) >= wanted

        eventually(has_them)

    def until_more_is_read(self):
        self.catch_up(lines_more=50)


@contextmanager
def followed_diary(cluster, output):
    """No invoke may fail meanwhile, and at the end every reader must have every line once, in order."""
    diary, stop = Diary(cluster), Event()

    def write():
        while not stop.wait(0.05):
            assert diary.write() == diary.stream

    def followed():
        return [line.split()[-1] for line in output.read_text().splitlines()]

    command = [cluster.binary, "logs", "sample", "--follow"]
    with (
        output.open("w") as file,
        subprocess.Popen(command, env=diary.tenant.env, stdout=file) as following,
        ThreadPoolExecutor(1) as pool,
    ):
        writing = pool.submit(write)
        try:
            diary.until_more_is_read()
            yield diary
            diary.until_more_is_read()
            stop.set()
            writing.result()
            diary.catch_up()
            eventually(lambda: diary.printed[-1] in followed())
        finally:
            stop.set()
            following.kill()
    assert diary.given == followed() == printed(diary.tenant) == diary.printed


def test_each_line_is_read_once_while_control_nodes_die_pause_and_lose_their_disks(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    with followed_diary(cluster, tmp_path / "output") as diary:
        for name, clock_s in ("control-0", 50), ("control-1", -50):
            cluster.signal(cluster.node(name), SIGSTOP)
            diary.until_more_is_read()
            cluster.signal(cluster.node(name), SIGCONT)
            diary.until_more_is_read()

            cluster.signal(cluster.node(name), SIGKILL)
            diary.until_more_is_read()
            shutil.rmtree(cluster.node(name)["data_dir"])
            restart_with_clock(cluster, name, clock_s)
            diary.until_more_is_read()

        for node in cluster.kill_all("control"):
            cluster.cli("node", "restart", node["name"])
        diary.until_more_is_read()
        cluster.kill_all("nats")


def test_and_while_a_node_of_the_bucket_is_killed_paused_and_emptied(garage, own_cluster, tmp_path):
    with followed_diary(own_cluster(*SMALL, garage.flag), tmp_path / "output") as diary:
        garage.kill(0)
        diary.until_more_is_read()
        garage.start(0)
        diary.until_more_is_read()

        garage.signal(SIGSTOP, 1)
        diary.until_more_is_read()
        # Writes that were given up now land late.
        garage.signal(SIGSTOP, 0, 2)
        before = len(diary.printed)
        eventually(lambda: len(diary.printed) > before + 300)
        garage.signal(SIGCONT, 0, 1, 2)
        diary.until_more_is_read()

        garage.empty(2)
        diary.until_more_is_read()
        garage.repair()
    # Garage can lose an object whose key is written twice at once.
    requests = "".join(file.read_text() for file in garage.dir.glob("*.log"))
    written = re.findall(r"PUT (\S+/segments/\S+)-(\d+)\.v1", requests)
    assert len(dict(written)) < len(written) == len(set(written)), "some were tried again, under new keys"


def test_and_while_the_bucket_is_full_or_down(own_cluster, tmp_path):
    skip_unless(os.geteuid() == 0, "mounting a small disk takes root")
    cluster = own_cluster(*SMALL)
    logs = cluster.dir / "data/bucket/logs"
    eventually(logs.exists)
    mount_small_disk(logs)

    def failures():
        return cluster.metric("control", 'lanternfish_upkeep_failures_total.*"store_logs"')

    try:
        with followed_diary(cluster, tmp_path / "output") as diary:
            # A run's REPORT is stored apart. While it waits, the log is not whole at the time of that run's lines.
            reports = partial(diary.logs.filter_log_events, **GROUP, filterPattern="REPORT")
            eventually(lambda: 5 * len(reports()["events"]) >= len(diary.given))
            with suppress(OSError):
                (logs / "other").write_bytes(bytes(64 * MB))
            eventually(lambda: failures() >= 4)
            refusal = diary.tenant.cli("logs", "sample", check=False).stderr
            until = re.search(r"waiting for the bucket.* read until (\S+Z)", refusal)[1]
            stored = json_lines(diary.tenant, "logs", "sample", "--until", until)
            assert [line["message"] for line in stored][: len(diary.given)] == diary.given
            (logs / "other").unlink()
            diary.until_more_is_read()

            # Every path beneath it now leads nowhere.
            (broken := tmp_path / "broken").mkdir()
            for shard in logs.iterdir():
                (broken / shard.name).symlink_to(shard.name)
            run("mount", "--bind", broken, logs)
            try:
                with refused(503, "ServiceUnavailableException"):
                    diary.logs.filter_log_events(**GROUP)
            finally:
                run("umount", "--lazy", logs)
    finally:
        run("umount", "--lazy", logs)


def test_a_flood_leaves_room_on_a_folders_disk_for_a_neighbours_deploy(own_cluster):
    cluster = own_cluster(*SMALL)
    mount_small_disk(disk := cluster.dir / "data/bucket")
    try:
        (disk / "other").write_bytes(bytes(28 * MB))
        loud, neighbour, floods = cluster.new_tenant(), cluster.new_tenant(), []
        code = "import os\ndef handler(*_):\n for _ in range(200): print(os.urandom(500).hex())"
        loud.deploy(code=zip_of({"index.py": code}))

        def is_refused():
            floods.append(loud.invoke().result)
            return cluster.metric("control", 'lanternfish_upkeep_failures_total.*"store_logs"')

        eventually(is_refused)
        neighbour.deploy()
        assert neighbour.invoke(event={"print": "meanwhile"}).result

        (disk / "other").unlink()
        eventually(lambda: printed(neighbour) == ["meanwhile"])
        eventually(lambda: len(printed(loud)) + dropped(loud) >= 200 * len(floods))
    finally:
        run("umount", "--lazy", disk)


def test_lines_that_were_printed_just_before_a_stop_are_kept(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": "last words"})
    tenant.invoke()

    cluster.down()
    cluster.up()

    assert printed(tenant) == ["last words"]
    assert len(json_lines(tenant, "logs", "sample", "--reports", "--filter", "REPORT")) == 2


def test_a_read_fails_while_the_bucket_hides_its_newest_lines_from_a_successor(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    diary, logs = Diary(cluster), cluster.dir / "data/bucket/logs"

    def replace_each_disk():
        for node in cluster.nodes("control"):
            cluster.cli("node", "stop", node["name"])
            shutil.rmtree(node["data_dir"])
            cluster.cli("node", "start", node["name"])
            time.sleep(2)

    def restart_all():
        cluster.cli("node", "stop", "control-0")
        cluster.cli("node", "restart", "control-1")
        cluster.cli("node", "start", "control-0")

    def replace_all_disks_at_once():
        for node in cluster.kill_all("control"):
            shutil.rmtree(node["data_dir"])
        for node in cluster.nodes("control"):
            cluster.cli("node", "restart", node["name"])

    def refusal():
        with pytest.raises(ClientError) as error:
            diary.logs.filter_log_events(**GROUP)
        assert error.value.response["ResponseMetadata"]["HTTPStatusCode"] == 503
        return str(error.value)

    for fault in replace_each_disk, restart_all, replace_all_disks_at_once:
        diary.catch_up()
        older = set(logs.glob("*/*/*"))
        diary.write()
        diary.catch_up()
        hidden = {file: file.rename(tmp_path / file.name) for file in set(logs.glob("*/*/*.v1")) - older}
        # The worker's receipts must be needed only when no control node remembers.
        cluster.signal(cluster.node("worker-0"), SIGCONT if fault is replace_all_disks_at_once else SIGSTOP)
        fault()
        for node in cluster.nodes("control"):
            cluster.until_ready(node["name"])

        eventually(lambda: "missing" in refusal())

        cluster.signal(cluster.node("worker-0"), SIGCONT)
        cluster.until_serving()
        diary.write()
        for file, away in hidden.items():
            away.rename(file)
        diary.catch_up()
        eventually(lambda: diary.tenant.cli("logs", "sample", check=False).returncode == 0)
        assert diary.given == printed(diary.tenant) == diary.printed


def test_and_when_the_only_node_that_knows_of_them_is_slow(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    # The worker sends a shard's next lines only once it has the receipt for the last.
    for text in "confirmed", "next":
        say(tenant, text)

    cluster.signal(cluster.node("worker-0"), SIGSTOP)
    for node in cluster.kill_all("control"):
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    for segment in cluster.dir.glob("data/bucket/logs/*/segments/*.v1"):
        segment.unlink()
    for node in cluster.nodes("control"):
        cluster.cli("node", "restart", node["name"])
    eventually(lambda: tenant.cli("list", check=False).returncode == 0)
    with ThreadPoolExecutor() as pool:
        read = pool.submit(tenant.cli, "logs", "sample", check=False)
        time.sleep(2)
        cluster.signal(cluster.node("worker-0"), SIGCONT)

    assert read.result().returncode != 0
    eventually(lambda: "missing" in tenant.cli("logs", "sample", check=False).stderr)


def test_and_when_only_etcd_or_a_workers_disk_knows_of_them(own_cluster):
    cluster = own_cluster(*SMALL)
    logs = cluster.dir / "data/bucket/logs"

    def node(verb, *names):
        for name in names:
            cluster.cli("node", verb, name)

    def is_refused():
        return "missing" in tenant.cli("logs", "sample", check=False).stderr

    tenant = printer(cluster)
    node("stop", "control-1")
    say(tenant, "hidden")
    eventually(
        lambda: any(b"log-heads/control-0" in db.read_bytes() for db in cluster.dir.glob("data/**/snap/db"))
    )

    def lose_the_logs_and_the_control_nodes_disks():
        node("stop", "worker-0", "control-0", "control-1")
        shutil.rmtree(logs)
        for control in cluster.nodes("control"):
            shutil.rmtree(control["data_dir"], ignore_errors=True)

    lose_the_logs_and_the_control_nodes_disks()
    node("start", "control-1")
    eventually(is_refused)

    # etcd is asked only while a control node is down.
    lose_the_logs_and_the_control_nodes_disks()
    node("start", "worker-0", "control-0", "control-1")
    eventually(lambda: is_refused() or "may be missing" in tenant.cli("logs", "sample", check=False).stdout)


def test_lines_that_wait_out_an_outage_outlast_their_workers_stop_and_its_death(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    say(tenant, "before")

    with bucket_down(cluster):
        # The first may reach a control node, which then keeps trying to store it.
        for text in "held", "stopped":
            tenant.invoke(event={"text": text}).result
        cluster.cli("node", "restart", "worker-0")
    say(tenant, "between")
    assert printed(tenant) == ["before", "held", "stopped", "between"]

    with bucket_down(cluster):
        for text in "sent", "queued":
            tenant.invoke(event={"text": text}).result
        cluster.kill_all("worker")
    cluster.cli("node", "restart", "worker-0")
    say(tenant, "after")
    *lines, notice, _ = printed(tenant)
    assert lines == ["before", "held", "stopped", "between", "sent", "queued"]
    assert "may be missing" in notice
    eventually(lambda: not any(cluster.dir.glob("data/worker-0/unsent-logs/*")))


def test_a_worker_that_dies_says_so_in_the_logs_of_the_functions_that_were_printing(own_cluster):
    cluster = own_cluster(*SMALL)
    idle, busy = printer(cluster), printer(cluster)
    say(idle, "long ago")
    cluster.cli("node", "restart", "worker-0")

    with ThreadPoolExecutor() as pool:
        pool.submit(busy.invoke, event={"text": "tick", "bursts": 500})
        eventually(lambda: printed(busy))
        cluster.kill_all("worker")
    cluster.cli("node", "restart", "worker-0")

    eventually(lambda: sum("may be missing" in line for line in printed(busy)) == 1)
    say(idle, "now")
    assert printed(idle) == ["long ago", "now"]


def test_a_function_that_had_only_a_template_on_a_lost_worker_is_not_told(own_cluster):
    cluster = own_cluster(*SMALL)
    idle, busy = printer(cluster), printer(cluster)
    template = "/lanternfish/v1/functions/sample/template"
    eventually(lambda: idle.http("GET", template).json()["state"] == "ready")
    say(busy, "before")

    cluster.kill_all("worker")
    shutil.rmtree(cluster.dir / "data/worker-0/unsent-logs", ignore_errors=True)
    cluster.cli("node", "restart", "worker-0")

    eventually(lambda: "was lost" in "".join(printed(busy)))
    say(idle, "now")
    assert printed(idle) == ["now"]


def test_control_nodes_say_so_for_a_worker_that_loses_its_disk(own_cluster):
    cluster = own_cluster(*SMALL)
    busy = printer(cluster)

    with ThreadPoolExecutor() as pool:
        pool.submit(busy.invoke, event={"text": "tick", "bursts": 900})
        eventually(lambda: printed(busy))
        [worker] = cluster.kill_all("worker")
    shutil.rmtree(Path(worker["data_dir"], "unsent-logs"), ignore_errors=True)
    cluster.cli("node", "restart", "worker-0")

    eventually(lambda: "was lost, so the last lines" in "".join(printed(busy)))


def test_a_function_is_told_of_a_lost_worker_though_it_was_silent_or_the_control_nodes_died_too(own_cluster):
    cluster = own_cluster(*SMALL)

    for roles in ["worker"], ["control", "worker"]:
        tenant = cluster.new_tenant()
        tenant.deploy(LoggingConfig={"LogFormat": "JSON", "SystemLogLevel": "WARN"})
        tenant.invoke().result

        lost = [node for role in roles for node in cluster.kill_all(role)]
        shutil.rmtree(cluster.dir / "data/worker-0/unsent-logs", ignore_errors=True)
        for node in lost:
            cluster.cli("node", "restart", node["name"])
        cluster.until_serving()

        eventually(lambda tenant=tenant: "may be missing" in tenant.cli("logs", "sample", check=False).stdout)


def test_a_function_is_told_though_it_first_ran_after_its_worker_lost_the_control_nodes(own_cluster):
    cluster = own_cluster(*SMALL)
    say(printer(cluster), "the control nodes have heard of the worker")
    tenant = printer(cluster)

    for control in cluster.nodes("control"):
        cluster.signal(control, SIGSTOP)
    # The worker misses two heartbeats.
    time.sleep(8)
    tenant.invoke(event={"text": "never stored"}).result
    cluster.kill_all("worker")
    for control in cluster.nodes("control"):
        cluster.signal(control, SIGCONT)

    until_told(tenant, "may be missing")


def test_a_worker_that_is_stopped_after_the_control_nodes_is_not_called_lost(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    say(tenant, "before")

    for name in "control-0", "control-1":
        cluster.cli("node", "stop", name)
    tenant.invoke(event={"text": "on its disk"}).result
    cluster.cli("node", "stop", "worker-0")
    for name in "control-0", "control-1":
        cluster.cli("node", "start", name)
    until_told(tenant, "may be missing")
    cluster.cli("node", "start", "worker-0")

    until_told(tenant, "on its disk")
    assert "lost" not in "".join(printed(tenant))
    until_told(tenant, "is back, and has kept")


def until_told(tenant, text):
    """A worker's silence is announced after a minute."""

    def is_told():
        time.sleep(0.5)
        return text in tenant.cli("logs", "sample", check=False).stdout

    eventually(is_told, within=150)


def test_a_worker_that_is_killed_as_it_answers_loses_and_repeats_no_line_of_a_finished_run(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "log_write_mb_per_s=1")
    diary, loud = Diary(cluster), cluster.new_tenant()
    loud.deploy(code=zip_of({"index.py": "def handler(*_):\n for _ in range(3000): print('x' * 1000)"}))

    loud.invoke().result
    for _ in range(20):
        diary.write()
    cluster.kill_all("worker")
    cluster.cli("node", "restart", "worker-0")

    eventually(lambda: "may be missing" in "".join(printed(diary.tenant)))
    assert printed(diary.tenant)[:-1] == diary.printed
    eventually(lambda: "may be missing" in "".join(printed(loud)))
    # The run's report may be dropped too.
    assert dropped(loud) > 0 and kept(loud) // 1000 + dropped(loud) in (3000, 3001)


def test_a_flood_beyond_the_daily_quota_is_counted_and_costs_no_other_log_a_line(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "log_mb_per_day=1")
    modest, loud = printer(cluster), printer(cluster)
    loud.deploy("quiet")
    loud.invoke("quiet", {"print": "before"})
    say(loud, "the first line")
    print_bursts(modest, 9, kilobytes=100)

    print_bursts(loud, 30, kilobytes=100)

    # The run's report is dropped too.
    eventually(lambda: kept(loud) // 1000 + dropped(loud) == 3000 + 1)
    assert 0.9 * MB < kept(loud) < 1.4 * MB and printed(loud)[0] == "the first line"
    refused_run = loud.invoke(event={"text": "no room"}).request_id
    eventually(lambda: "daily log quota" in loud.cli("logs", "sample", "--request-id", refused_run).stdout)
    loud.invoke("quiet", {"print": "after"})
    eventually(lambda: [line["message"] for line in json_lines(loud, "logs", "quiet")] == ["before", "after"])
    say(modest, "after")
    assert (kept(modest), dropped(modest)) == (0.9 * MB, 0)


def test_every_page_is_read_though_a_workers_clock_is_ahead(own_cluster):
    cluster = own_cluster(*SMALL)
    restart_with_clock(cluster, "worker-0", 30)
    cluster.until_serving()
    tenant = printer(cluster)

    print_bursts(tenant, 3, kilobytes=1000)

    eventually(lambda: kept(tenant) == 3 * MB)


def test_following_shows_a_line_that_arrives_after_newer_ones(own_cluster, tmp_path):
    cluster, output = own_cluster(*SMALL), tmp_path / "output"
    say(tenant := printer(cluster), "punctual")
    command = [cluster.binary, "logs", "sample", "--follow"]

    with output.open("w") as file, subprocess.Popen(command, env=tenant.env, stdout=file) as following:
        try:
            eventually(lambda: "punctual" in output.read_text())
            restart_with_clock(cluster, "worker-0", -300)
            cluster.until_serving()
            for text in "belated", "last":
                say(tenant, text)
                eventually(lambda text=text: text in output.read_text())
        finally:
            following.kill()

    assert [line.split()[-1] for line in output.read_text().splitlines()] == ["punctual", "belated", "last"]
    assert printed(tenant) == ["belated", "last", "punctual"]


def test_a_logs_pages_are_in_order_of_time(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    for event in [{"print": "loud"}, {}] * 5:
        tenant.invoke(event=event)
    pages = tenant.connect("logs").get_paginator("filter_log_events")

    def times_of_reports():
        found = pages.paginate(logGroupName="/aws/lambda/sample", filterPattern="REPORT", limit=2)
        return [event["timestamp"] for event in found.build_full_result()["events"]]

    eventually(lambda: len(times_of_reports()) == 10)
    assert times_of_reports() == sorted(times_of_reports())


def test_a_read_of_one_request_is_told_that_its_lines_were_dropped(own_cluster):
    tenant = printer(own_cluster(*SMALL, "--set", "log_write_mb_per_s=1"))

    answer = tenant.client.invoke(
        FunctionName="sample", Payload=json.dumps({"text": "x" * 200, "lines": 35_000})
    )

    request = "--request-id", answer["ResponseMetadata"]["RequestId"]
    eventually(lambda: "lines were dropped" in tenant.cli("logs", "sample", *request).stdout)
