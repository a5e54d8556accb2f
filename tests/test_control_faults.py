"""What a change means while parts of the cluster are out: acknowledged is in force, and refused says so."""

import base64
import http.client
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import urllib3
from harness import ROLE, SAMPLE, Hold, at_once, browse, etcd, eventually, refused, require, returning, zip_of
from harness.relay import relay

LIVE = SAMPLE | {"Name": "live"}
KEYS = "/lanternfish/v1/keys"


@contextmanager
def paused(cluster, role):
    for node in cluster.nodes(role):
        cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in cluster.nodes(role):
            cluster.signal(node, signal.SIGCONT)


def test_without_etcd_invokes_go_on_and_changes_are_refused(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1))
    tenant.deploy("cold", code=returning(2))
    assert tenant.invoke().result == 1

    with paused(cluster, "etcd"):
        with refused(503, "ServiceException", "nothing was changed"):
            tenant.client.delete_function(**SAMPLE)
        assert (tenant.invoke().result, tenant.invoke("cold").result) == (1, 2)

    cluster.until_serving()
    assert tenant.invoke().result == 1


@pytest.mark.parametrize("out", ["etcd", "placement", "control"])
def test_changes_that_wait_in_line_get_their_errors_in_time(own_cluster, out):
    # With one thread, they wait at the front-end too.
    cluster = own_cluster(*etcd.SMALL, "--set=frontend_threads=1")
    cluster.cli("node", "stop", "control-1")
    tenant = cluster.new_tenant()
    tenant.deploy()
    if out == "control":
        cluster.signal(cluster.node("control-0"), signal.SIGSTOP)
    else:
        cluster.kill_all(out)

    began = time.monotonic()
    statuses = at_once(12, lambda _: tenant.http("DELETE", "/2015-03-31/functions/sample").status)

    took = time.monotonic() - began
    cluster.signal(cluster.node("control-0"), signal.SIGCONT)
    assert set(statuses) == {503} and took < 10


def test_long_lines_of_changes_and_revocations_get_their_errors_in_time(own_cluster):
    cluster = own_cluster(*etcd.SMALL, "--set=frontend_threads=1")
    cluster.cli("node", "stop", "control-1")
    deleter, revoker = cluster.new_tenant(), cluster.new_tenant()
    deleter.deploy()
    keys = [revoker.http("POST", "/lanternfish/v1/keys").json()["access_key_id"] for _ in range(8)]
    calls = [(deleter, "/2015-03-31/functions/sample")] * 80
    calls += [(revoker, f"/lanternfish/v1/keys/{key}") for key in keys]
    cluster.kill_all("placement")

    began = time.monotonic()
    statuses = at_once(len(calls), lambda index: calls[index][0].http("DELETE", calls[index][1]).status)

    assert set(statuses) == {503} and time.monotonic() - began < 11


def test_uploads_that_wait_in_line_get_their_errors_in_time(garage, own_cluster):
    cluster = own_cluster(*etcd.SMALL, garage.flag)
    cluster.cli("node", "stop", "control-1")
    tenant = cluster.new_tenant()
    garage.signal(signal.SIGSTOP, 0, 1, 2)

    def upload(number):
        with refused(503, "ServiceException", "nothing was changed"):
            tenant.deploy(f"f{number}", code=returning(number))

    began = time.monotonic()
    at_once(4, upload)

    assert time.monotonic() - began < 11


def test_changes_that_wait_at_a_control_node_get_their_errors_in_time(own_cluster):
    cluster = own_cluster(*etcd.SMALL, "--set=frontend_threads=12")
    cluster.cli("node", "stop", "control-1")
    tenant = cluster.new_tenant()
    tenant.deploy()
    etcd.kill(cluster, *etcd.MEMBERS)

    began = time.monotonic()
    statuses = at_once(12, lambda _: tenant.http("DELETE", "/2015-03-31/functions/sample").status)

    assert set(statuses) == {503} and time.monotonic() - began < 10


def test_a_change_that_no_owner_has_applied_is_not_acknowledged(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1))

    with paused(cluster, "placement"):
        # The second changes nothing more, and must wait for an owner all the same.
        def switch_off(_):
            with refused(503, "ServiceException", "saved, but invokes may not see it yet"):
                tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)

        at_once(2, switch_off)

    cluster.until_serving()
    tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)
    with refused(429, "TooManyRequestsException"):
        tenant.invoke()


def test_a_repeated_call_is_refused_for_good_only_once_the_owner_has_the_first(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.client.create_function_url_config(**SAMPLE, AuthType="NONE")
    calls = [lambda: tenant.client.delete_function_url_config(**SAMPLE), lambda: tenant.deploy("new")]

    def call_twice(index):
        for saying in "The change is saved", "an earlier change":
            with refused(503, "ServiceException", saying):
                calls[index]()

    with paused(cluster, "placement"):
        at_once(2, call_twice)

    cluster.until_serving()
    with refused(404, "ResourceNotFoundException"):
        calls[0]()
    with refused(409, "ResourceConflictException"):
        calls[1]()


class HeldCommit:
    """Leaves a large change in doubt: its commit is held on its way to etcd, and its control node dies."""

    def __init__(self, cluster):
        self.cluster, self.held = cluster, []
        self.is_armed, self.is_healed = threading.Event(), threading.Event()
        cluster.cli("node", "stop", "control-1")
        relay(cluster, "control-0", "etcd", self.hold_from_the_commit_on)

    def hold_from_the_commit_on(self, connection, data):
        if self.is_armed.is_set() and (self.held or len(data) > 3000) and not self.is_healed.is_set():
            self.held.append(connection)
            self.is_healed.wait()
        if connection in self.held:
            time.sleep(0.1)  # Or the commit would race with its own cancellation.

    def leave_in_doubt(self, change, **arguments):
        self.is_armed.set()
        with refused(503, "ServiceException", "may or may not"):
            change(**arguments)
        self.cluster.signal(self.cluster.node("control-0"), signal.SIGKILL)
        self.cluster.cli("node", "start", "control-1")
        self.cluster.until_ready("control-1")

    def deliver(self):
        self.is_healed.set()
        eventually(lambda: all(connection.fileno() < 0 for connection in self.held))


def test_a_grant_that_was_in_doubt_does_not_land_after_its_removal(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    commit = HeldCommit(cluster)
    tenant = cluster.new_tenant()
    tenant.deploy(Environment={"Variables": {"ENLARGES_THE_COMMIT": "x" * 3000}})
    url = tenant.client.create_function_url_config(**SAMPLE, AuthType="NONE")["FunctionUrl"]
    public = {"StatementId": "public", "Action": "lambda:InvokeFunctionUrl", "Principal": "*"}
    tenant.client.add_permission(**SAMPLE, **public)
    tenant.client.remove_permission(**SAMPLE, StatementId="public")

    commit.leave_in_doubt(tenant.client.add_permission, **SAMPLE, **public)
    with refused(404, "ResourceNotFoundException"):
        tenant.client.remove_permission(**SAMPLE, StatementId="public")
    commit.deliver()

    with refused(404, "ResourceNotFoundException"):
        tenant.client.get_policy(**SAMPLE)
    assert browse("GET", url).status == 403


def test_what_is_read_back_after_a_change_in_doubt_stays_true(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    commit = HeldCommit(cluster)
    tenant = cluster.new_tenant()
    tenant.deploy(Description="old", Environment={"Variables": {"ENLARGES_THE_COMMIT": "x" * 3000}})

    commit.leave_in_doubt(tenant.client.update_function_configuration, **SAMPLE, Description="new")
    assert tenant.client.get_function_configuration(**SAMPLE)["Description"] == "old"
    commit.deliver()

    assert tenant.client.get_function_configuration(**SAMPLE)["Description"] == "old"


def test_so_does_what_the_consoles_overview_shows(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    commit = HeldCommit(cluster)
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=7, Environment={"Variables": {"ENLARGES_THE_COMMIT": "x" * 3000}})

    commit.leave_in_doubt(tenant.client.update_function_configuration, **SAMPLE, Timeout=8)
    assert tenant.http("GET", "/lanternfish/v1/account").json()["functions"][0]["timeout_s"] == 7
    commit.deliver()

    assert tenant.client.get_function_configuration(**SAMPLE)["Timeout"] == 7


def before_each_message_to_control(cluster, act):
    """Those of frontend-0. One of them says that the client still waits, between a change's announcement and its commit."""
    is_armed = threading.Event()
    relay(cluster, "frontend-0", "control", lambda *_: is_armed.is_set() and act())
    # This opens a connection, whose handshake would be held up too.
    eventually(lambda: cluster.operator.http("GET", "/lanternfish/v1/keys").status == 200)
    is_armed.set()


def test_a_tenants_reads_do_not_cancel_an_operators_change(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    reader = cluster.new_tenant().connect(frontend=1)
    before_each_message_to_control(cluster, reader.list_functions)

    assert cluster.operator.http("POST", "/lanternfish/v1/keys").status == 201


def test_a_read_waits_for_a_change_that_is_slow(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    reader = tenant.connect(frontend=1)

    def start_a_read_and_lag():
        with suppress(RuntimeError):  # The test has ended.
            reads.submit(reader.list_functions)
            time.sleep(1.5)

    with ThreadPoolExecutor(32) as reads:
        before_each_message_to_control(cluster, start_a_read_and_lag)

        assert tenant.http("POST", "/lanternfish/v1/keys").status == 201


def test_a_change_that_reads_keep_cancelling_soon_gets_an_error(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    before_each_message_to_control(cluster, tenant.connect(frontend=1).list_functions)

    began = time.monotonic()
    answer = tenant.http("POST", "/lanternfish/v1/keys")

    assert answer.status == 503 and b"nothing was changed" in answer.data
    # 8 s, the read that then holds up the front-end, and room for a busy machine.
    assert time.monotonic() - began < 20
    assert len(tenant.http("GET", cluster.endpoints[1] + "/lanternfish/v1/keys").json()["keys"]) == 1


def test_an_operators_revocation_that_was_saved_is_not_said_to_have_changed_nothing(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    writer, is_armed, is_stalled, is_over = set(), threading.Event(), threading.Event(), threading.Event()

    def stall_all_but_the_writer(connection, data):
        """A control node writes on connections of its own. A commit that is held up is sent on all three."""
        if is_armed.is_set() and len(data) > 3000:
            writer.add(connection)
            eventually(lambda: len(writer) >= 3)
        if is_stalled.is_set() and connection not in writer:
            is_over.wait()

    relay(cluster, "control-0", "etcd", stall_all_but_the_writer)
    cluster.cli("node", "stop", "control-1")
    tenant = cluster.new_tenant()
    key = tenant.http("POST", KEYS).json()["access_key_id"]
    is_armed.set()
    tenant.deploy(Environment={"Variables": {"ENLARGES_THE_COMMIT": "x" * 3000}})
    is_armed.clear()
    # The probe, the call, and the word that its client still waits, which comes just before the commit.
    messages = itertools.count(1)
    before_each_message_to_control(cluster, lambda: next(messages) == 3 and is_stalled.set())

    answer = cluster.operator.http("DELETE", f"{KEYS}/{key}?tenant={tenant.name}")

    is_over.set()
    keys = eventually(lambda: tenant.http("GET", KEYS).json().get("keys"))
    assert answer.status == 503 and (len(keys) == 2 or b"nothing was changed" not in answer.data)


def test_a_hand_over_that_was_asked_for_is_not_said_to_have_changed_nothing(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    [heir] = [
        it for it in cluster.nodes("placement") if it["name"] != cluster.status()["partitions"][0]["owner"]
    ]
    cluster.signal(heir, signal.SIGSTOP)
    # The probe, the call, and a word that its client still waits before each request to the heir.
    messages = itertools.count(1)
    before_each_message_to_control(cluster, lambda: next(messages) == 4 and cluster.kill_all("etcd"))

    answer = cluster.operator.http(
        "PUT", "/lanternfish/v1/partitions/0", {"owner": heir["name"], "force": True}
    )

    cluster.signal(heir, signal.SIGCONT)
    assert answer.status == 503 and b"may or may not" in answer.data


def test_a_hand_over_to_a_paused_heir_is_not_said_to_have_failed(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    owner = eventually(lambda: cluster.status()["partitions"][0]["owner"])
    [heir] = [it for it in cluster.nodes("placement") if it["name"] != owner]
    cluster.signal(heir, signal.SIGSTOP)

    answer = cluster.operator.http(
        "PUT", "/lanternfish/v1/partitions/0", {"owner": heir["name"], "force": True}
    )

    # It may find the request as it wakes.
    cluster.signal(heir, signal.SIGCONT)
    assert answer.status == 503 and b"may still" in answer.data


def test_a_command_that_fails_part_of_the_way_says_that_its_changes_stand(own_cluster, tmp_path):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, folder = cluster.new_tenant(), tmp_path / "shop"
    folder.mkdir()
    tenant.cli("init", "python", cwd=folder)
    published = cluster.endpoints[1] + "/2015-03-31/functions/shop:1/invocations"

    def lose_etcd_once_it_is_published():
        if tenant.http("POST", published, {}, {"X-Amz-Invocation-Type": "DryRun"}).status == 204:
            for member in cluster.nodes("etcd"):
                cluster.signal(member, signal.SIGSTOP)

    before_each_message_to_control(cluster, lose_etcd_once_it_is_published)

    done = tenant.cli("deploy", cwd=folder, check=False)

    cluster.kill_all("etcd")
    assert done.returncode != 0 and "earlier changes stand" in done.stderr


def start_call(tenant, method, path, body):
    """Sends a call, and gives its connection without waiting for the answer."""
    body = json.dumps(body).encode()
    connection = http.client.HTTPConnection(tenant.cluster.endpoints[0].removeprefix("http://"), timeout=120)
    connection.request(method, path, body, dict(tenant.sign(method, path, body).headers))
    return connection


def has_child(node):
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(stat.read_text().rsplit(")", 1)[1].split()[1]) == node["pid"]:
                return True
    return False


def calls_ended(cluster, route):
    page = urllib3.request("GET", cluster.nodes("control")[0]["metrics"]).data.decode()
    return sum(int(line.split()[-1]) for line in page.splitlines() if f'route="{route}"' in line)


@pytest.mark.parametrize("client_hangs_up", [False, True])
def test_an_alias_move_that_waits_for_sandboxes_does_not_undo_a_later_one(own_cluster, client_hangs_up):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "stop", "control-1")
    tenant = cluster.new_tenant()
    tenant.deploy(Publish=True)
    slow = zip_of({"index.py": "import time\ntime.sleep(25)"})
    tenant.client.update_function_code(**SAMPLE, ZipFile=slow, Publish=True)
    tenant.client.create_alias(**LIVE, FunctionVersion="1")

    with ThreadPoolExecutor() as pool, Hold() as hold:
        pool.submit(tenant.invoke, "sample:live", hold.event)
        eventually(lambda: hold.runs == 1)
        move = start_call(
            tenant, "PUT", "/2015-03-31/functions/sample/aliases/live", {"FunctionVersion": "2"}
        )
        eventually(lambda: sum(host["resident"] for host in cluster.status()["hosts"]) > 1)
        if client_hangs_up:
            move.close()
        tenant.client.update_alias(**LIVE, FunctionVersion="1")
        eventually(lambda: calls_ended(cluster, "/2015-03-31/functions/{function}/aliases/{alias}") == 2)

    assert tenant.client.get_alias(**LIVE)["FunctionVersion"] == "1"
    move.close()


def test_an_upload_that_a_paused_control_node_held_does_not_undo_a_later_one(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "stop", "control-1")
    tenant, control = cluster.new_tenant(), cluster.node("control-0")
    tenant.deploy(code=returning("first"))
    slow_to_compile = "".join(f"def f{n}(x): return x + {n}\n" for n in range(5000))
    files = {f"m{n}.py": slow_to_compile for n in range(20)} | {
        "index.py": "handler = lambda *_: 'abandoned'"
    }
    code = {"ZipFile": base64.b64encode(zip_of(files)).decode()}

    upload = start_call(tenant, "PUT", "/2015-03-31/functions/sample/code", code)
    eventually(lambda: has_child(control))
    cluster.signal(control, signal.SIGSTOP)
    upload.close()
    cluster.cli("node", "start", "control-1")
    cluster.until_ready("control-1")
    tenant.client.update_function_code(**SAMPLE, ZipFile=returning("later"))
    cluster.signal(control, signal.SIGCONT)

    eventually(lambda: calls_ended(cluster, "/2015-03-31/functions/{function}/code") == 1)
    assert tenant.invoke().result == "later"


def test_uploads_that_one_front_end_leaves_unfinished_do_not_block_those_of_another(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "stop", "control-1")
    sent, stalled, is_over = {}, set(), threading.Event()

    def stall_in_mid_upload(connection, data):
        sent[connection] = sent.get(connection, 0) + len(data)
        if sent[connection] > 500_000:
            stalled.add(connection)
            is_over.wait()

    relay(cluster, "frontend-0", "control", stall_in_mid_upload)
    tenant = cluster.new_tenant()
    tenant.deploy()
    code = {"ZipFile": base64.b64encode(zip_of({"data": os.urandom(1 << 20)})).decode()}
    uploads = [start_call(tenant, "PUT", "/2015-03-31/functions/sample/code", code) for _ in range(4)]
    eventually(lambda: len(stalled) == len(uploads))

    tenant.connect(frontend=1).update_function_code(**SAMPLE, ZipFile=returning("later"))

    is_over.set()
    assert [upload.getresponse().status // 100 for upload in uploads] == [5] * 4
    assert tenant.invoke().result == "later"


def test_many_tenants_can_upload_at_once_while_the_stores_disks_are_slow(own_cluster):
    require("strace")
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenants = at_once(36, lambda _: cluster.new_tenant())
    code = base64.b64encode(zip_of({"data": os.urandom(4_150_000)})).decode()
    function = SAMPLE | {
        "Runtime": "provided.al2023",
        "Handler": "x",
        "Role": ROLE,
        "Code": {"ZipFile": code},
    }
    body = json.dumps(function).encode()
    # Control nodes write to a bucket that is a folder themselves.
    servers = [f"--attach={node['pid']}" for node in cluster.nodes("control")]
    delay = ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_exit=3000000", "--output=/dev/null"]

    with subprocess.Popen(["strace", "--follow-forks", *delay, *servers], stderr=subprocess.PIPE) as slow:
        assert all(b"attached" in slow.stderr.readline() for _ in servers)
        threading.Timer(3, slow.terminate).start()
        statuses = at_once(
            36, lambda index: tenants[index].http("POST", "/2015-03-31/functions", body).status
        )

    assert set(statuses) == {201}
