"""Which failures use up an event's attempts, where an event may run, and what its destination gets."""

import contextlib
import json
import os
import re
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
import urllib3
from harness import eventually, refused, require, run, scenes, skip_unless, zip_of
from harness.clocks import restart_with_clock
from harness.events import HANDLER, arn, dead_letters, deploy, runs, send
from harness.links import dial
from harness.netns import in_new_network


def deploy_without_retries(tenant, at_import="", in_handler="pass", **settings):
    code = HANDLER.replace("\ndef handler", f"{at_import}\ndef handler")
    code = code.replace("    time.sleep", f"    {in_handler}\n    time.sleep")
    tenant.deploy("mail", code=zip_of({"index.py": code}), **settings)
    tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)


def queued(tenant):
    return tenant.http("GET", "/lanternfish/v1/dead-letters").json()["queued"]


def reserve(tenant, name, count):
    tenant.client.put_function_concurrency(FunctionName=name, ReservedConcurrentExecutions=count)


def on_success(tenant, source, destination):
    config = {"OnSuccess": {"Destination": arn(tenant, destination)}}
    tenant.client.put_function_event_invoke_config(FunctionName=source, DestinationConfig=config)


@pytest.mark.parametrize(
    "misdeed",
    [
        "heap = b'x' * (event['sleep'] << 25)",
        "import socket; event['sleep'] and socket.socket(fileno=os.dup(3)).shutdown(socket.SHUT_RDWR)",
    ],
    ids=["slow_to_die", "shuts_its_channel"],
)
def test_a_handler_cannot_pass_its_failure_off_as_the_platforms(cluster, misdeed):
    def fail(tenant):
        """The log has the verdict on each run."""
        send(tenant, {"sleep": 60})
        return eventually(lambda: dead_letters(tenant)), tenant.cli("logs", "mail").stdout

    # The call does not end at the run's deadline, so nothing says which stalls were near that.
    for scene in scenes(cluster, needs_platform=True):
        deploy_without_retries(tenant := cluster.new_tenant(), in_handler=misdeed, Timeout=6, MemorySize=3008)
        [letter], _ = scene.watch(fail, tenant)

    assert (letter["cause"], letter["attempts"]) == ("RetriesExhausted", 1)
    assert len(eventually(lambda: runs(tenant))) == 1


def kill_sandbox_with(marker):
    """Kills the pid 1 of a sandbox that has this file in its /tmp."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_init = re.search(r"^NSpid:.*\d\t1$", (process / "status").read_text(), re.M)
            if is_init and (process / "root/tmp" / marker).exists():
                os.kill(int(process.name), SIGKILL)


def test_an_event_outlasts_any_number_of_interruptions(own_cluster):
    cluster = own_cluster("--set", "event_retry_ms=100")
    tenant = cluster.new_tenant()
    deploy_without_retries(tenant, in_handler="open('/tmp/' + context.aws_request_id, 'w')", Timeout=30)
    deploy(tenant, "done")
    on_success(tenant, "mail", "done")

    def tries(result):
        return cluster.metric("dispatcher", f'lanternfish_event_attempts_total{{result="{result}"}}')

    event = send(tenant, {"sleep": 5})

    eventually(lambda: kill_sandbox_with(event) or tries("interrupted") >= 15 or dead_letters(tenant))
    assert dead_letters(tenant) == []
    [record] = eventually(lambda: runs(tenant, "done"))
    request = record["event"]["requestContext"]
    assert (request["requestId"], request["approximateInvokeCount"]) == (event, tries("interrupted") + 1)


@pytest.mark.parametrize("init_s", [0.3, 1.3])
def test_a_cold_start_takes_no_time_from_the_handler(tenant, init_s):
    left = "event = {'left_ms': context.get_remaining_time_in_millis()}; print('ran', json.dumps(event))"
    code = f"import json, time\ntime.sleep({init_s})\ndef handler(event, context): {left}"
    tenant.deploy("mail", code=zip_of({"index.py": code}), Timeout=5)

    send(tenant)

    [only_run] = eventually(lambda: runs(tenant))
    assert 4750 < only_run["left_ms"] <= 5000


def test_events_whose_inits_are_slow_all_run_though_they_compete_for_one_seat(own_cluster):
    tenant, names = own_cluster("--workers", 1, "--partitions", 1, "--seats", 1).new_tenant(), ["a", "b", "c"]
    for name in names:
        tenant.deploy(name, code=zip_of({"index.py": HANDLER + "\ntime.sleep(1)"}))

    sent = [send(tenant, name=name) for name in names * 3]

    eventually(lambda: sorted(run["id"] for name in names for run in runs(tenant, name)) == sorted(sent))


def test_waiting_for_an_owner_takes_no_time_from_the_handler(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    deploy_without_retries(tenant, Timeout=5)
    tenant.invoke("mail")

    for node in cluster.nodes("placement"):
        cluster.signal(node, SIGSTOP)
    event = send(tenant, {"sleep": 4.2})
    time.sleep(1.2)  # The length of the outage.
    for node in cluster.nodes("placement"):
        cluster.signal(node, SIGCONT)

    eventually(lambda: event in {run["id"] for run in runs(tenant)} and not queued(tenant))
    assert dead_letters(tenant) == []


def test_an_event_outlasts_an_init_that_is_longer_than_the_timeout(tenant):
    deploy_without_retries(tenant, at_import="time.sleep(3)", Timeout=1)

    event = send(tenant)

    eventually(lambda: runs(tenant) or dead_letters(tenant))
    assert ([run["id"] for run in runs(tenant)], dead_letters(tenant)) == ([event], [])


def test_numbers_are_exact_in_records_dead_letters_and_redrives(tenant):
    payload = '{"order": 123456789012345678901234567890, "price": 934.6995495609191, "x": 1e+300}'
    echo = "import json\ndef handler(event, context):\n print('ran', json.dumps(event))\n return event"
    for name in "mail", "done":
        tenant.deploy(name, code=zip_of({"index.py": echo}), Publish=True)
    on_success(tenant, "mail", "done")
    reserve(tenant, "mail", 0)
    alias = {"FunctionName": "mail", "Name": "live"}
    tenant.client.create_alias(**alias, FunctionVersion="1")
    tenant.client.invoke(FunctionName="mail:live", InvocationType="Event", Payload=payload)
    tenant.client.delete_alias(**alias)
    [letter] = eventually(lambda: dead_letters(tenant))
    assert payload in tenant.cli("events", "show", letter["id"]).stdout

    tenant.client.create_alias(**alias, FunctionVersion="$LATEST")
    reserve(tenant, "mail", 1)
    tenant.cli("events", "redrive", letter["id"])

    [record] = eventually(lambda: runs(tenant, "done"))
    assert record["requestPayload"] == record["responsePayload"] == json.loads(payload)


def replace(tenant, name):
    tenant.client.delete_function(FunctionName=name)
    deploy(tenant, name)


def test_a_deleted_functions_events_reach_its_namesake_only_on_request(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    for name in "mail", "source":
        deploy(tenant, name)
    reserve(tenant, "mail", 0)
    on_success(tenant, "source", "mail")
    send(tenant)
    send(tenant, name="source")
    eventually(lambda: cluster.metric("dispatcher", 'lanternfish_event_attempts_total{result="succeeded"}'))

    for node in cluster.nodes("dispatcher"):
        cluster.signal(node, SIGSTOP)
    replace(tenant, "mail")
    for node in cluster.nodes("dispatcher"):
        cluster.signal(node, SIGCONT)

    eventually(lambda: not queued(tenant))
    assert [letter["cause"] for letter in dead_letters(tenant)] == ["FunctionGone"] * 2
    refusal = tenant.cli("events", "redrive", "mail", check=False)
    assert refusal.returncode != 0 and "--to-new-function" in refusal.stderr
    assert (runs(tenant), len(dead_letters(tenant))) == ([], 2)

    tenant.cli("events", "redrive", "mail", "--to-new-function")
    eventually(lambda: len(runs(tenant)) == 2)


def test_records_for_a_paused_destination_stay_within_the_quota_and_none_is_lost(own_cluster):
    cluster = own_cluster("--set", "event_backlog_mb=2")
    tenant, neighbour = cluster.new_tenant(), cluster.new_tenant()
    tenant.deploy("source", code=zip_of({"index.py": "def handler(event, context): return 'x' * 300_000"}))
    tenant.deploy("sink", code=zip_of({"index.py": "def handler(event, context): print('ran 1')"}))
    deploy(neighbour)
    on_success(tenant, "source", "sink")
    for name in "source", "sink":
        reserve(tenant, name, 0)
    for _ in range(40):
        send(tenant, name="source")

    def tries(result):
        return cluster.metric("dispatcher", f'lanternfish_event_attempts_total{{result="{result}"}}')

    reserve(tenant, "source", 1)
    eventually(lambda: tries("succeeded") >= 4)
    throttled = tries("throttled")
    eventually(lambda: tries("throttled") > throttled + 10)
    assert tries("succeeded") == 4
    with refused(429, "TooManyRequestsException"):
        send(tenant, {"pad": "x" * 1_000_000}, "source")
    send(neighbour)
    eventually(lambda: runs(neighbour))

    reserve(tenant, "sink", 1)
    eventually(lambda: len(runs(tenant, "sink")) == 40)
    assert dead_letters(tenant) == []


def test_records_overtake_an_event_that_waits_for_the_room_that_they_hold(own_cluster):
    cluster = own_cluster("--workers", 1, "--set", "event_backlog_mb=2")
    tenant = cluster.new_tenant()
    tenant.deploy("first", code=zip_of({"index.py": "def handler(event, context): return 'x' * 360_000"}))
    for name in "second", "third":
        tenant.deploy(name, code=zip_of({"index.py": "def handler(event, context): return 1"}))
    on_success(tenant, "first", "second")
    on_success(tenant, "second", "third")
    reserve(tenant, "second", 0)
    send(tenant, name="second")
    for _ in range(3):
        send(tenant, name="first")
    succeeded = 'lanternfish_event_attempts_total{result="succeeded"'
    eventually(lambda: cluster.metric("dispatcher", succeeded) == 3)

    reserve(tenant, "second", 1)

    eventually(lambda: queued(tenant) == 0)


def test_an_event_whose_record_exceeds_the_quota_becomes_a_dead_letter(own_cluster):
    tenant = own_cluster("--set", "event_backlog_mb=1").new_tenant()
    deploy(tenant, "first")
    tenant.deploy("second", code=zip_of({"index.py": "def handler(event, context): return 'x' * 400_000"}))
    deploy(tenant, "third")
    on_success(tenant, "first", "second")
    on_success(tenant, "second", "third")
    for name in "second", "third":
        reserve(tenant, name, 0)
    for _ in range(5):
        send(tenant, name="first")
    eventually(lambda: len(runs(tenant, "first")) == 5)

    reserve(tenant, "second", 5)

    eventually(lambda: [letter["cause"] for letter in dead_letters(tenant)] == ["DestinationFull"] * 3)
    eventually(lambda: queued(tenant) == 2)


class Firewall:
    """Drops the packets of some dispatchers, which are told apart by a group ID."""

    GROUP = 4242

    def __init__(self, cluster, dispatchers):
        self.cluster, self.count = cluster, len(dispatchers)
        for name in dispatchers:
            cluster.cli("node", "stop", name)
            cluster.cli("node", "start", name, group=self.GROUP)
            cluster.until_ready(name)
        eventually(lambda: all(self.shards_held_by(node) == 4 for node in cluster.nodes("dispatcher")))

    @staticmethod
    def shards_held_by(node):
        page = urllib3.request("GET", node["metrics"]).data.decode()
        return len(re.findall(r"^lanternfish_event_replicas_whole\S* 3$", page, re.M))

    @contextlib.contextmanager
    def cut_from(self, role):
        ports = []
        for index in range(len(self.cluster.nodes(role))):
            with dial(self.cluster, role, index=index) as connection:
                ports.append(str(connection.getpeername()[1]))
        rules = f"""table inet cut {{
            set dialled {{ type inet_service; elements = {{ {",".join(ports)} }}; }}
            set dialling {{ type inet_service; flags dynamic; }}
            chain out {{
                type filter hook output priority 0
                meta skgid {self.GROUP} tcp dport @dialled add @dialling {{ tcp sport }} drop
                tcp sport @dialled tcp dport @dialling drop
            }}
        }}
        """
        run("nft", "-f", "-", input=rules)
        if (
            role == "etcd"
        ):  # A watch goes on delivering until its connection has been seen, and is cut both ways.
            eventually(
                lambda: self.cluster.metric("dispatcher", "lanternfish_etcd_reachable") == 2 - self.count
            )
        yield
        run("nft", "delete table inet cut")


@pytest.fixture
def isolated_cluster(own_cluster):
    skip_unless(os.geteuid() == 0, "making network namespaces needs root")
    require("nft")
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        yield own_cluster()


@pytest.mark.parametrize("role", ["etcd", "placement", "worker"])
def test_a_dispatcher_that_is_cut_off_gives_up_its_shards_and_later_takes_them_back(isolated_cluster, role):
    cluster = isolated_cluster
    firewall = Firewall(cluster, ["dispatcher-0"])
    # The first dispatcher holds the even shards.
    tenant = cluster.new_tenant()
    while int(tenant.connect("sts").get_caller_identity()["Account"]) % 2:
        tenant = cluster.new_tenant()

    with firewall.cut_from(role):
        deploy(tenant)
        sent = {send(tenant) for _ in range(10)}
        eventually(lambda: {run["id"] for run in runs(tenant)} == sent)
        assert cluster.metric("dispatcher", "lanternfish_dispatcher_standing_by") == 1

    eventually(lambda: firewall.shards_held_by(cluster.node("dispatcher-0")) == 4)


def test_a_dispatcher_with_an_old_catalog_runs_no_event_on_a_new_function(isolated_cluster):
    cluster = isolated_cluster
    firewall = Firewall(cluster, ["dispatcher-0", "dispatcher-1"])
    tenant = cluster.new_tenant()
    deploy(tenant)
    reserve(tenant, "mail", 0)
    send(tenant)
    eventually(lambda: cluster.metric("dispatcher", 'lanternfish_event_attempts_total{result="throttled"}'))

    def refusals():
        return cluster.metric("dispatcher", 'lanternfish_event_attempts_total{result="unavailable"}')

    with firewall.cut_from("etcd"):
        replace(tenant, "mail")
        before = refusals()
        eventually(lambda: refusals() > before + 3 or runs(tenant))
        assert runs(tenant) == []

    eventually(lambda: [letter["cause"] for letter in dead_letters(tenant)] == ["FunctionGone"])


def test_a_dispatcher_with_an_old_catalog_knows_of_a_new_destination(isolated_cluster):
    cluster = isolated_cluster
    firewall = Firewall(cluster, ["dispatcher-0", "dispatcher-1"])
    tenant = cluster.new_tenant()
    for name in "receipts", "mail":
        deploy(tenant, name)
    send(tenant)
    eventually(lambda: runs(tenant) and queued(tenant) == 0)

    with firewall.cut_from("etcd"):
        on_success(tenant, "mail", "receipts")
        event = send(tenant)

        [record] = eventually(lambda: runs(tenant, "receipts"))
        assert record["event"]["requestContext"]["requestId"] == event


def test_settings_that_change_during_a_run_decide_what_follows_it(tenant):
    deploy(tenant, "alarm")
    deploy_without_retries(tenant)
    send(tenant, {"fail": True, "sleep": 8})
    eventually(lambda: runs(tenant))

    alarm = {"OnFailure": {"Destination": arn(tenant, "alarm")}}
    tenant.client.update_function_event_invoke_config(FunctionName="mail", DestinationConfig=alarm)

    eventually(lambda: runs(tenant, "alarm"), within=30)


def test_an_event_that_waits_for_a_retry_gets_none_once_retries_are_turned_off(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set", "event_retry_ms=1000")
    tenant = cluster.new_tenant()
    deploy(tenant)
    send(tenant, {"fail": True, "sleep": 3})
    eventually(lambda: runs(tenant))
    reserve(tenant, "mail", 0)
    eventually(lambda: cluster.metric("dispatcher", 'lanternfish_event_attempts_total{result="throttled"'))

    tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)
    reserve(tenant, "mail", 1)

    [letter] = eventually(lambda: dead_letters(tenant))
    assert (letter["cause"], letter["attempts"]) == ("RetriesExhausted", len(runs(tenant)))
    assert letter["error"] is None, "it was given up without another run"


def test_a_front_ends_slow_clock_does_not_make_an_event_older(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    tenant = cluster.new_tenant()
    deploy(tenant)
    tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumEventAgeInSeconds=60)
    reserve(tenant, "mail", 0)
    restart_with_clock(cluster, "frontend-0", -58)

    send(tenant)
    time.sleep(4)  # By the front-end's clock it is now over a minute old.
    reserve(tenant, "mail", 1)

    eventually(lambda: queued(tenant) == 0)
    assert dead_letters(tenant) == []


def test_neither_a_new_dispatcher_nor_a_suspension_adds_to_an_events_maximum_age(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    _, suspended = tenants = cluster.new_tenant(), cluster.new_tenant()
    for tenant in tenants:
        deploy(tenant)
        tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumEventAgeInSeconds=60)
        reserve(tenant, "mail", 0)
    for tenant in tenants:
        send(tenant)
    # Nor does an event that has no maximum age, and waits ahead of it under another qualifier.
    deploy(behind := cluster.new_tenant(), Publish=True)
    behind.client.put_function_event_invoke_config(FunctionName="mail:1", MaximumEventAgeInSeconds=60)
    reserve(behind, "mail", 0)
    _, aging = send(behind), send(behind, name="mail:1")
    for command in "suspend", "resume":
        cluster.cli("tenant", command, suspended.name)
    too_old_at = time.monotonic() + 61

    time.sleep(10)
    names = [node["name"] for node in cluster.nodes("dispatcher")]
    for command in "stop", "start":
        for name in names:
            cluster.cli("node", command, name)
    time.sleep(max(0, too_old_at - time.monotonic()))
    for tenant in tenants:
        reserve(tenant, "mail", 1)

    eventually(lambda: not any(map(queued, tenants)))
    assert [[it["cause"] for it in dead_letters(tenant)] for tenant in tenants] == [["EventAgeExceeded"]] * 2
    assert [it["id"] for it in eventually(lambda: dead_letters(behind))] == [aging]
