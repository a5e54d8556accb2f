"""Stored lines go only when their own tenant's quota says so, and a read gives all that are stored."""

import json
import re
import shutil
import signal
import socket
import subprocess
import time
import uuid
from contextlib import contextmanager, suppress
from functools import partial
from threading import Thread, Timer

import pytest
import urllib3
from harness import eventually, refused, zip_of
from harness.clocks import restart_with_clock
from harness.events import json_lines
from harness.links import Nats, dial
from harness.stores import STORES, Scene, small_disks, varint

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
    """Each is one batch in the store."""
    tenant.invoke(event={"text": "x" * 1000, "lines": kilobytes, "bursts": bursts}).result


def say(tenant, text):
    tenant.invoke(event={"text": text})
    eventually(lambda: text in printed(tenant))


def printed(tenant):
    return [line["message"] for line in json_lines(tenant, "logs", "sample")]


def kept(tenant):
    return sum(len(line) for line in printed(tenant) if line.startswith("x"))


def was_trimmed(tenant):
    return any("oldest lines were deleted" in line for line in printed(tenant))


def store_copy(store, function, batch_id, sent_s, size=1024):
    """A batch of one line, as a repair stores it."""
    sent = varint(int(sent_s * 1000))
    batch = sent + varint(batch_id) + b"\x01" + sent + b"\x00" + varint(size) + b"x" * size
    assert b'"seq"' in store.request(f"log.late.7.{function}.{size}", batch)


def copies(cluster, function, index=0):
    """Not counting a trim's notices, which are smaller."""
    store = Nats(cluster, cluster.credentials("control"), index)
    info = store.request("$JS.API.STREAM.INFO.LOGS", b'{"subjects_filter":"log.late.>"}')
    return sum(map(int, re.findall(rf'\.{function}\.\d{{4,}}":(\d+)', info.decode())))


def test_a_log_is_trimmed_by_size_and_only_beyond_its_quota(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "log_quota_mb=4")
    modest, mixed = printer(cluster), printer(cluster)
    print_bursts(modest, 24, kilobytes=135)
    print_bursts(mixed, 15, kilobytes=220)
    print_bursts(mixed, 60, kilobytes=1)

    print_bursts(mixed, 7, kilobytes=220)

    eventually(lambda: was_trimmed(mixed))
    assert kept(mixed) > 3 * MB
    assert kept(modest) == 24 * 135 * 1000


def test_a_flood_that_outruns_trimming_pushes_out_nobody_elses_lines(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "log_store_mb=4")
    quiet, loud = printer(cluster), printer(cluster)
    say(quiet, "before")
    loud.invoke(event={"text": "warm"})

    controls = [node["name"] for node in cluster.kill_all("control")]
    print_bursts(loud, 30, kilobytes=220)
    quiet.invoke(event={"text": "during"})
    for name in controls:
        cluster.cli("node", "stop", name)
        cluster.cli("node", "start", name)
    eventually(lambda: quiet.http("GET", "/2015-03-31/functions").status == 200)

    eventually(lambda: "during" in printed(quiet))
    assert "before" in printed(quiet)


def test_no_log_is_cut_below_its_floor_however_many_tenants_there_are(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "log_store_mb=2")
    *modest, loud = [printer(cluster) for _ in range(8)]
    for tenant in modest:
        print_bursts(tenant, 2, kilobytes=200)
        say(tenant, "stored")
    for node in cluster.nodes("control"):
        cluster.cli("node", "restart", node["name"])
        cluster.until_ready(node["name"])

    print_bursts(loud, 4, kilobytes=200)
    say(loud, "stored")

    eventually(lambda: was_trimmed(loud))
    assert kept(loud) >= 256 << 10
    assert [kept(tenant) for tenant in modest] == [400_000] * len(modest)


def test_but_logs_give_back_what_is_beyond_the_stores_size_before_a_disk_fills(own_cluster):
    scene = Scene(own_cluster(*SMALL, "--set", "log_store_mb=2"))
    with small_disks(scene):
        for tenant in (printer(scene.cluster) for _ in range(8)):
            print_bursts(tenant, 4, kilobytes=100)
            say(tenant, "stored")

        for disk in map(scene.disk, STORES):
            (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 8 * MB))

        store = Nats(scene.cluster, scene.cluster.credentials("control"))
        eventually(
            lambda: int(re.search(rb'"bytes":(\d+)', store.request("$JS.API.STREAM.INFO.LOGS"))[1]) < 2 * MB
        )
        scene.send(1)


@pytest.mark.xfail(strict=False, reason="journal/bugs/small_disks_cut_logs_below_their_floor.md")
def test_no_log_is_cut_below_its_floor_on_disks_that_are_nearly_full(own_cluster):
    scene = Scene(own_cluster(*SMALL, "--set", "log_store_mb=2"))
    with small_disks(scene):
        tenants = [printer(scene.cluster) for _ in range(8)]
        for tenant in tenants:
            print_bursts(tenant, 3, kilobytes=100)
            say(tenant, "stored")

        for disk in map(scene.disk, STORES):
            (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 8 * MB))

        eventually(lambda: sum(map(kept, tenants)) < 2.2 * MB)
        assert min(map(kept, tenants)) >= 256 << 10


@pytest.mark.parametrize("subject", ["log.{n}.made-up.262144", "log.7.understated.16", "log.malformed"])
def test_nor_does_a_flood_from_a_worker_that_has_been_broken_into(own_cluster, subject):
    cluster = own_cluster(*SMALL, "--set", "log_store_mb=8")
    tenant = printer(cluster)
    print_bursts(tenant, 8, kilobytes=200)
    eventually(lambda: kept(tenant) == 1.6 * MB)

    for index in range(len(STORES)):
        thief = Nats(cluster, cluster.credentials("worker"), index)
        for n in range(60):
            thief.request(subject.format(n=n), bytes(1 << 18))

    print_bursts(tenant, 8, kilobytes=200)
    eventually(lambda: kept(tenant) == 3.2 * MB)


def test_lines_outlive_the_replacement_of_every_disk_in_turn(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    tenant = printer(scene.cluster)
    say(tenant, "on all")
    with scene.down(STORES[2]):
        say(tenant, "on two")
    scene.until_copies(3)

    for store in STORES:
        scene.replace_disk(store, shutil.rmtree)

    scene.kill(STORES[1])
    assert printed(tenant) == ["on all", "on two"]


def test_a_repair_reads_a_log_once_from_each_store_and_once_more_to_copy_it(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    tenant = printer(scene.cluster)
    print_bursts(tenant, 10, kilobytes=200)
    say(tenant, "last")

    def bytes_sent():
        nodes = json.loads((scene.cluster.dir / "topology.json").read_text())["nodes"]
        # A server's monitoring port follows its main one.
        ports = (int(node["address"].split(":")[1]) + 1 for node in nodes if node["name"] in STORES[1:])
        return sum(
            urllib3.request("GET", f"http://127.0.0.1:{port}/varz").json()["out_bytes"] for port in ports
        )

    with scene.down(STORES[0]):
        scene.until_copies(2)
        shutil.rmtree(scene.disk(STORES[0]))
        before = bytes_sent()
    scene.until_copies(3)

    readings = (bytes_sent() - before) / (2 * MB) / len(scene.cluster.nodes("control"))
    assert readings < 5


def test_a_repair_does_not_bring_expired_lines_back(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    store = Nats(scene.cluster, scene.cluster.credentials("control"))

    with scene.down(STORES[1]):
        store_copy(store, "expired", 1, time.time() - 8 * 24 * 3600)
        store_copy(store, "current", 2, time.time() - 6 * 24 * 3600)
    scene.until_copies(3)

    eventually(lambda: copies(scene.cluster, "current", index=1))
    assert copies(scene.cluster, "expired", index=1) == 0


def test_the_oldest_lines_go_first_in_whatever_order_a_repair_stored_them(own_cluster):
    scene = Scene(own_cluster(*SMALL, "--set", "log_quota_mb=4"))
    tenant = printer(scene.cluster)
    print_bursts(tenant, 14, kilobytes=200)
    eventually(lambda: kept(tenant) == 2.8 * MB)
    with scene.down(STORES[0]):
        say(tenant, "recent")
    scene.until_copies(3)
    for store in [*STORES[1:], STORES[0]]:
        scene.replace_disk(store, shutil.rmtree)

    print_bursts(tenant, 9, kilobytes=200)
    say(tenant, "last")

    eventually(lambda: kept(tenant) < 4.6 * MB)
    assert "recent" in printed(tenant)


@contextmanager
def slow_relay(cluster, bytes_per_s):
    """An address that leads to the first store."""

    def pump(source, target):
        with suppress(OSError), source:
            while data := source.recv(1 << 16):
                target.sendall(data)
                time.sleep(len(data) / bytes_per_s)

    def serve():
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], dial(cluster, "nats")
                for pair in ends, ends[::-1]:
                    Thread(target=pump, args=pair, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_and_however_slow_the_store_is(own_cluster):
    cluster, now = own_cluster(*SMALL, "--set", "log_quota_mb=8"), time.time()
    # With the other stores up, a repair would share the slow link.
    for name in [node["name"] for node in cluster.nodes("control")] + STORES[1:]:
        cluster.cli("node", "stop", name)
    store = Nats(cluster, cluster.credentials("control"))
    for number in range(33):
        function, sent = ("recent", now) if number < 25 else ("old", now - 3600)
        store_copy(store, function, number, sent, size=1 << 18)

    with slow_relay(cluster, bytes_per_s=600_000) as address:
        file = cluster.dir / "machine.json"
        machine = json.loads(file.read_text())
        next(node for node in machine["topology"]["nodes"] if node["name"] == STORES[0])["address"] = address
        file.write_text(json.dumps(machine))
        cluster.cli("node", "start", "control-0")

        eventually(lambda: copies(cluster, "old") + copies(cluster, "recent") < 33, within=120)

    assert copies(cluster, "recent") == 25


def test_every_page_is_read_though_a_workers_clock_is_ahead(own_cluster):
    cluster = own_cluster(*SMALL)
    restart_with_clock(cluster, "worker-0", 30)
    cluster.until_serving()
    tenant = printer(cluster)

    print_bursts(tenant, 3, kilobytes=1000)

    eventually(lambda: kept(tenant) == 3 * MB)


def test_pages_have_each_line_once_though_all_stores_stalled(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    say(tenant, "before")
    for node in cluster.nodes("nats"):
        cluster.signal(node, signal.SIGSTOP)
    tenant.invoke(event={"text": "during"})
    time.sleep(1.5)  # Longer than a worker waits for a store's answer.
    for node in cluster.nodes("nats"):
        cluster.signal(node, signal.SIGCONT)
    say(tenant, "after")

    pages = tenant.connect("logs").get_paginator("filter_log_events")
    found = pages.paginate(logGroupName="/aws/lambda/sample", filterPattern="during", limit=1)

    assert len(found.build_full_result()["events"]) == 1


def test_lines_of_a_worker_whose_clock_is_right_can_be_searched_by_time(cluster):
    """All others are stored as late, and every read goes through all of those."""
    tenant, store = cluster.new_tenant(), Nats(cluster, cluster.credentials("control"))
    tenant.deploy("punctual")

    def is_on_time():
        tenant.invoke("punctual", {"print": "now"})
        return b"Nats-Subject" in store.request(
            "$JS.API.DIRECT.GET.LOGS", b'{"last_by_subj":"log.*.punctual.*"}'
        )

    eventually(is_on_time)


@pytest.mark.parametrize("prefix, sent_ago_ms", [("log", 0), ("log.late", 300_000)], ids=["waited", "resent"])
def test_following_shows_lines_that_a_worker_delivers_late(own_cluster, tmp_path, prefix, sent_ago_ms):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    say(tenant, "on time")
    stores = [Nats(cluster, cluster.credentials("control"), index) for index in range(len(STORES))]
    answers = b"".join(
        store.request("$JS.API.STREAM.INFO.LOGS", b'{"subjects_filter":">"}') for store in stores
    )
    log = re.search(rb"(\d+)\.sample", answers)[1].decode()
    output = tmp_path / "output"
    command = [cluster.binary, "logs", "sample", "--follow"]

    with output.open("w") as file, subprocess.Popen(command, env=tenant.env, stdout=file) as following:
        try:
            eventually(lambda: "on time" in output.read_text())
            # One line that was printed five minutes ago, as a worker that was cut off sends it.
            now = int(time.time() * 1000)
            batch = varint(now - sent_ago_ms) + b"\x01\x01" + varint(now - 300_000) + b"\x00\x07belated"
            for store in stores:
                store.request(f"{prefix}.{log}.sample.32", batch)
            eventually(lambda: "belated" in output.read_text())
            say(tenant, "last")
            eventually(lambda: "last" in output.read_text())
        finally:
            following.kill()

    assert len(output.read_text().splitlines()) == 3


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


def test_following_shows_a_resent_batch_however_much_it_has_shown(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    tenant = printer(cluster)
    say(tenant, "first")
    stores = [Nats(cluster, cluster.credentials("control"), index) for index in range(len(STORES))]
    subjects = "$JS.API.STREAM.INFO.LOGS", b'{"subjects_filter":">"}'
    log = eventually(lambda: re.search(rb"(\d+)\.sample", stores[0].request(*subjects)))[1].decode()
    output, then = tmp_path / "output", int(time.time() * 1000) - 300_000

    def deliver(number, text, lines, sent_ms=then):
        line = varint(sent_ms) + b"\x00" + varint(len(text)) + text.encode()
        batch = varint(sent_ms) + varint(number) + varint(lines) + line * lines
        for store in stores:
            store.request(f"log.late.{log}.sample.{1 << len(batch).bit_length()}", batch)

    def until_shown(text, times=1):
        eventually(lambda: output.read_text().count(text) >= times, within=120)

    command = [cluster.binary, "logs", "sample", "--follow"]
    with output.open("w") as file, subprocess.Popen(command, env=tenant.env, stdout=file) as following:
        try:
            for number in range(26):
                deliver(number, "many", 10_000, then + 1000 * number)
            until_shown("many", 260_000)
            say(tenant, "recent")
            until_shown("recent")

            deliver(0, "many", 10_000)
            deliver(26, "belated", 1)
            say(tenant, "last")
            until_shown("last")
        finally:
            following.kill()

    assert [output.read_text().count(text) for text in ("belated", "many")] == [1, 260_000]


def test_a_read_says_so_if_a_trim_deletes_lines_between_its_pages(own_cluster):
    tenant = printer(own_cluster(*SMALL, "--set", "log_quota_mb=4"))
    logs, group = tenant.connect("logs"), {"logGroupName": "/aws/lambda/sample"}
    print_bursts(tenant, 30, kilobytes=100)
    say(tenant, "stored")
    page = logs.filter_log_events(**group, limit=100)

    # Long enough for the notice to lie beyond what a page scans for other reasons.
    tenant.invoke(event={"text": "later", "bursts": 70}).result
    tenant.invoke(event={"text": "later" * 200, "lines": 100, "bursts": 21}).result
    eventually(lambda: was_trimmed(tenant) and kept(tenant) < 2.8 * MB)

    rest = []
    while "nextToken" in page:
        page = logs.filter_log_events(**group, nextToken=page["nextToken"])
        rest += [event["message"] for event in page["events"]]
    assert "oldest lines were deleted" in rest[-1]
    assert not any("later" in line for line in rest)


def test_a_forward_token_gives_a_batch_that_is_sent_again_late(cluster):
    tenant = cluster.new_tenant()
    tenant.deploy("followed")
    tenant.invoke("followed", {"print": "first"})
    logs, group = tenant.connect("logs"), {"logGroupName": "/aws/lambda/followed"}
    stores = [Nats(cluster, cluster.credentials("control"), index) for index in range(len(STORES))]
    subjects = "$JS.API.STREAM.INFO.LOGS", b'{"subjects_filter":">"}'
    log = eventually(lambda: re.search(rb"(\d+)\.followed", stores[0].request(*subjects)))[1].decode()
    start = eventually(lambda: logs.filter_log_events(**group, filterPattern="START")["events"])[0]
    request_id = start["message"].split()[2]

    def get(**token):
        return logs.get_log_events(**group, logStreamName=request_id, startFromHead=True, **token)

    token, then = get()["nextForwardToken"], varint(start["timestamp"] - 10_000)
    batch = then + b"\x01\x01" + then + b"\x01" + b"\x10" + uuid.UUID(request_id).bytes + b"\x07belated"
    for store in stores:
        store.request(f"log.late.{log}.followed.128", batch)

    assert "belated" in str(get()["events"])
    assert "belated" in str(get(nextToken=token)["events"])


class Follower:
    """Follows one request's lines by GetLogEvents, and writes more of them as a worker would."""

    def __init__(self, cluster):
        self.cluster, self.tenant = cluster, printer(cluster)
        self.logs, self.request_id = self.tenant.connect("logs"), uuid.uuid4()
        self.token, self.written, self.given = {}, [], []
        others = self.stored_logs()
        say(self.tenant, "first")
        (self.log,) = eventually(lambda: self.stored_logs() - others)

    def stored_logs(self):
        subjects = self.store(0).request("$JS.API.STREAM.INFO.LOGS", b'{"subjects_filter":">"}')
        return set(re.findall(r"(\d+)\.sample", subjects.decode()))

    def store(self, index):
        return Nats(self.cluster, self.cluster.credentials("control"), index)

    def batch(self, ago_ms=0):
        sent, number = varint(int(time.time() * 1000) - ago_ms), len(self.written)
        self.written += [f"{number + n:07}" for n in range(5)]
        lines = (
            sent + b"\x01\x10" + self.request_id.bytes + b"\x07" + it.encode() for it in self.written[-5:]
        )
        return sent + varint(number) + b"\x05" + b"".join(lines)

    def deliver(self, index, *batches):
        store = self.store(index)
        for batch in batches:
            assert b'"seq"' in store.request(f"log.late.{self.log}.sample.256", batch)

    def write(self, stores, is_read=True):
        """Batches that are new and late in turn. Each reaches the stores one by one, with a read in between."""
        for ago_ms in 0, 10_000, 0, 300_000:
            batch = self.batch(ago_ms)
            for index in stores:
                self.deliver(index, batch)
                if is_read:
                    self.read_page()

    def get(self, **token):
        stream = {"logGroupName": "/aws/lambda/sample", "logStreamName": str(self.request_id)}
        return self.logs.get_log_events(**stream, startFromHead=True, limit=2, **token)

    def read_page(self):
        """Says whether the token has moved."""
        page, before = self.get(**self.token), self.token
        self.given += [event["message"].strip() for event in page["events"]]
        self.token = {"nextToken": page["nextForwardToken"]}
        return self.token != before

    def start_with_lines(self):
        """A read need not wait for any one store, so it may take several to get a first page with lines."""
        self.token = {"nextToken": (page := eventually(self.first_page))["nextForwardToken"]}
        self.given = [event["message"].strip() for event in page["events"]]

    def first_page(self):
        page = self.get()
        return page["events"] and page

    def assert_has_each_line_once(self):
        while self.read_page():
            assert len(self.given) <= len(self.written)
        assert sorted(self.given) == self.written


def test_a_forward_token_gives_each_line_once_whenever_it_reaches_each_store(own_cluster):
    follower = Follower(own_cluster(*SMALL))

    for stores in [0, 1, 2], [2, 1], [1, 0, 1, 2]:
        follower.write(stores)
        follower.assert_has_each_line_once()


def test_and_though_stores_are_down_or_lose_their_disks(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    follower = Follower(scene.cluster)
    with scene.down(STORES[0]):
        scene.until_copies(2)
        follower.write([1, 2])
    scene.until_copies(3)
    follower.write([0, 1, 2])
    follower.assert_has_each_line_once()

    with scene.down(STORES[1]):
        scene.until_copies(2)
        follower.write([2, 0])
        follower.assert_has_each_line_once()
    scene.until_copies(3)
    follower.assert_has_each_line_once()

    follower.write([0, 1, 2])
    follower.write([0, 1, 2], is_read=False)
    for store in STORES:
        scene.replace_disk(store, shutil.rmtree)
    follower.assert_has_each_line_once()
    follower.write([0, 1, 2])
    follower.assert_has_each_line_once()


def test_and_though_a_store_with_a_new_disk_answers_only_in_the_middle_of_a_call(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    cluster, follower = scene.cluster, Follower(scene.cluster)
    first = follower.batch()
    for index in range(len(STORES)):
        follower.deliver(index, *[first] * 20)  # The new disk will use these sequence numbers again.
    follower.assert_has_each_line_once()
    scene.replace_disk(STORES[2], shutil.rmtree)
    late, new = follower.batch(ago_ms=10_000), follower.batch()
    follower.deliver(2, late)
    for index in range(len(STORES)):
        follower.deliver(index, new)

    cluster.signal(slow := cluster.node(STORES[2]), signal.SIGSTOP)
    # A call asks the stores twice, and each time waits half a second for the last.
    resume = Timer(0.8, cluster.signal, (slow, signal.SIGCONT))
    resume.start()
    follower.read_page()
    resume.join()
    for index in 0, 1:
        follower.deliver(index, late)

    follower.assert_has_each_line_once()


def follow_batches_that_reach_two_stores_late(scene, count):
    follower = Follower(scene.cluster)
    scene.until_copies(3)
    follower.read_page()
    batches = [follower.batch() for _ in range(count)]
    follower.deliver(0, *batches)
    eventually(lambda: follower.read_page() and follower.given)  # A read need not wait for any one store.
    follower.assert_has_each_line_once()
    for index in 1, 2:
        follower.deliver(index, *batches)
    return follower


def test_a_forward_token_is_refused_without_the_only_store_that_knows_what_it_has_given(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    few, many = (follow_batches_that_reach_two_stores_late(scene, count) for count in (8, 12))

    with scene.down(STORES[0]):
        few.assert_has_each_line_once()
        with refused(503, "ServiceUnavailableException"):
            many.read_page()
    scene.until_copies(3)

    many.assert_has_each_line_once()


def test_and_so_it_is_if_they_were_given_by_its_first_read(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    follower = Follower(scene.cluster)
    scene.until_copies(3)
    batches = [follower.batch() for _ in range(12)]
    follower.deliver(0, *batches)
    follower.start_with_lines()
    follower.assert_has_each_line_once()
    for index in 1, 2:
        follower.deliver(index, *batches)

    with scene.down(STORES[0]), refused(503, "ServiceUnavailableException"):
        follower.read_page()
    scene.until_copies(3)

    follower.assert_has_each_line_once()


def test_a_read_does_not_end_without_the_only_store_that_has_a_batch(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    cluster, follower = scene.cluster, Follower(scene.cluster)
    scene.until_copies(3)
    batch = follower.batch()
    follower.deliver(0, batch)
    follower.start_with_lines()

    cluster.signal(slow := cluster.node(STORES[0]), signal.SIGSTOP)
    with refused(503, "ServiceUnavailableException"):
        follower.read_page()
    for index in 1, 2:
        follower.deliver(index, batch)
    follower.assert_has_each_line_once()
    cluster.signal(slow, signal.SIGCONT)
    scene.until_copies(3)

    follower.assert_has_each_line_once()


def test_a_forward_token_repeats_nothing_after_a_trim_that_a_store_has_missed(own_cluster):
    scene = Scene(own_cluster(*SMALL, "--set", "log_quota_mb=4"))
    follower = Follower(scene.cluster)
    scene.until_copies(3)

    def has_room():
        """Otherwise it brings on another trim. One after the store's return would delete the lines that it brings back."""
        infos = (follower.store(index).request("$JS.API.STREAM.INFO.LOGS", b"") for index in (0, 1))
        if max(int(re.search(rb'"bytes":(\d+)', info)[1]) for info in infos) < 3.9 * MB:
            return True
        print_bursts(follower.tenant, 1, kilobytes=200)
        time.sleep(1.5)  # The quota is enforced once a second.

    batches = [follower.batch(ago_ms) for ago_ms in (200, 100, 0)]
    for index in 2, 1, 0:
        follower.deliver(index, *batches)
    scene.cluster.cli("node", "stop", STORES[2])  # If it were killed, it could lose its latest batches.
    scene.until_copies(2)
    follower.assert_has_each_line_once()
    # Twice the quota, so that the first trim's notice is gone too.
    follower.tenant.deploy("loud", code=zip_of({"index.py": PRINTER}), Timeout=120)
    follower.tenant.invoke("loud", {"text": "x" * 1000, "lines": 200, "bursts": 56}).result
    eventually(lambda: not follower.get()["events"])
    eventually(has_room)
    scene.start(STORES[2])
    scene.until_copies(3)

    eventually(lambda: follower.read_page() and follower.given != follower.written)
    assert "are left out here" in follower.given.pop()
    # One that is as old, but is stored only now, can't have been given.
    late = follower.batch(ago_ms=300_000)
    for index in range(len(STORES)):
        follower.deliver(index, late)
    while follower.read_page():
        pass
    assert [line for line in follower.given if "are left out here" not in line] == follower.written


@pytest.mark.xfail(strict=False, reason="journal/bugs/forward_token_repeats_after_a_lost_disk.md")
def test_a_forward_token_repeats_nothing_when_that_store_loses_its_disk(own_cluster):
    scene = Scene(own_cluster(*SMALL))
    follower = follow_batches_that_reach_two_stores_late(scene, 12)

    scene.replace_disk(STORES[0], shutil.rmtree)

    follower.assert_has_each_line_once()


def test_a_read_is_told_of_a_trim_whatever_its_function_filters_and_direction(own_cluster):
    tenant = printer(own_cluster(*SMALL, "--set", "log_quota_mb=4"))
    tenant.deploy("quiet", code=zip_of({"index.py": PRINTER}))
    tenant.invoke("quiet", {"text": "early", "lines": 10}).result
    logs, group = tenant.connect("logs"), {"logGroupName": "/aws/lambda/quiet"}

    def matches():
        pages = logs.get_paginator("filter_log_events").paginate(**group, filterPattern="early", limit=2)
        return pages.build_full_result()["events"]

    eventually(lambda: len(matches()) == 10)
    stream = {"logStreamName": matches()[0]["logStreamName"]}
    reads = [
        (partial(logs.filter_log_events, filterPattern="early"), "nextToken"),
        (partial(logs.filter_log_events, endTime=matches()[-1]["timestamp"]), "nextToken"),
        (partial(logs.get_log_events, **stream, startFromHead=True), "nextForwardToken"),
        (partial(logs.get_log_events, **stream), "nextBackwardToken"),
    ]
    tokens = [read(**group, limit=2)[field] for read, field in reads]

    print_bursts(tenant, 28, kilobytes=200)
    eventually(lambda: not matches() and was_trimmed(tenant))

    for (read, field), token in zip(reads, tokens, strict=True):
        eventually(lambda read=read, token=token: read(**group, nextToken=token)["events"])
        rest, last = [], None
        while token not in (last, None):
            page, last = read(**group, nextToken=token), token
            rest, token = rest + page["events"], page.get(field)
        assert rest and all("oldest lines were deleted" in event["message"] for event in rest)

    # A trim from before a read is no match for its filter.
    tenant.invoke("quiet", {"text": "early", "lines": 10}).result
    eventually(lambda: [event["message"].strip() for event in matches()] == ["early"] * 10)


def test_a_read_of_one_request_is_told_that_its_lines_were_dropped(own_cluster):
    tenant = printer(own_cluster(*SMALL, "--set", "log_write_mb_per_s=1"))

    answer = tenant.client.invoke(
        FunctionName="sample", Payload=json.dumps({"text": "x" * 200, "lines": 35_000})
    )

    request = "--request-id", answer["ResponseMetadata"]["RequestId"]
    eventually(lambda: "lines were dropped" in tenant.cli("logs", "sample", *request).stdout)


@pytest.mark.xfail(reason="journal/bugs/forward_token_misses_a_trim.md")
def test_a_forward_token_at_the_end_is_told_that_its_next_lines_were_trimmed(own_cluster):
    tenant = printer(own_cluster(*SMALL, "--set", "log_quota_mb=4"))
    tenant.deploy("quiet", code=zip_of({"index.py": PRINTER}))
    logs, group = tenant.connect("logs"), {"logGroupName": "/aws/lambda/quiet"}

    def matches(text):
        return logs.filter_log_events(**group, filterPattern=text)["events"]

    tenant.invoke("quiet", {"text": "early", "lines": 10}).result
    read = partial(
        logs.get_log_events, **group, logStreamName=eventually(lambda: matches("early"))[0]["logStreamName"]
    )
    token = read(startFromHead=True)["nextForwardToken"]
    tenant.invoke("quiet", {"text": "unread", "lines": 10}).result
    eventually(lambda: matches("unread"))
    print_bursts(tenant, 28, kilobytes=200)
    eventually(lambda: not matches("unread") and was_trimmed(tenant))

    assert any("were deleted" in event["message"] for event in read(nextToken=token)["events"])
