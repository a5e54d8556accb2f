"""Whole parts of the cluster go away, and what is left keeps its promises."""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from harness import (
    INVOKE,
    SAMPLE,
    Caller,
    Hold,
    Http2,
    at_once,
    browse,
    dial,
    eventually,
    known_bug,
    open_url,
    symptom,
)
from harness.bucket import bucket_down
from harness.cluster import is_ready

# Longer than any owner's proof from etcd lasts. OUTAGE_S=600 runs the full ten minutes.
OUTAGE_S = int(os.environ.get("OUTAGE_S", "5"))


def restart(cluster, nodes):
    for node in nodes:
        cluster.cli("node", "stop", node["name"])
        cluster.cli("node", "start", node["name"])


def attempt(call, *arguments, **options):
    """The call's result, or None if it was refused."""
    try:
        return call(*arguments, **options)
    except ClientError:
        return None


def sandboxes_on_offer(cluster):
    """How many the owners know of, at the first moment that all hosts are serving and idle."""

    def settled():
        hosts = cluster.status()["hosts"]
        return all(host["condition"] == "serving" and not host["running"] for host in hosts) and hosts

    return sum(host["resident"] for host in eventually(settled))


def sandboxes_of_runs_at_once(tenant, count, name="sample"):
    """Distinct sandboxes prove that the runs overlapped. Loops, in case a busy machine spreads them out."""

    def burst():
        answers = at_once(count, lambda _: tenant.invoke(name, {"sleep_ms": 500}).result["sandbox"])
        return len(set(answers)) == count and set(answers)

    return eventually(burst)


def until_each_serves_again(tenant, sandboxes, name="sample"):
    """Fails if one of them is dead or stuck.

    Asking for these alone would be a matter of luck: a worker that stalls for a tenth of a second is passed
    over, and the sandbox that is started in its place stays. So this asks for all that there are.
    """
    unheard = set(sandboxes)

    def burst():
        count = sum(len(pythons_under(worker)) for worker in tenant.cluster.nodes("worker"))
        answers = at_once(count, lambda _: tenant.invoke(name, {"sleep_ms": 500}).result["sandbox"])
        unheard.difference_update(answers)
        return not unheard

    eventually(burst)


def pythons_under(node):
    """The living Python processes among a node's descendants."""
    processes = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, rest = stat.read_text().split("(", 1)[1].rsplit(") ", 1)
        except OSError:
            continue
        state, parent = rest.split()[:2]
        processes[int(stat.parent.name)] = (name, state, int(parent))

    def descends(pid):
        return pid == node["pid"] or (pid in processes and descends(processes[pid][2]))

    alive = {pid for pid, (name, state, _) in processes.items() if "python" in name and state != "Z"}
    return set(filter(descends, alive))


@pytest.mark.timeout(OUTAGE_S + 300)
def test_invokes_go_on_while_the_control_plane_is_down(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy("warm")
    warm = {tenant.invoke("warm").result["sandbox"]}
    for index in range(5):
        tenant.deploy(f"cold{index}", Environment={"Variables": {"GREETING": str(index)}})
    tenant.deploy("unfetched", "nodejs20.x")

    def starts_no_sandbox():
        answers = [tenant.invoke("warm").result for _ in range(20)]
        warm.update(answer["sandbox"] for answer in answers)
        return all(answer["runs"] > 1 for answer in answers)

    dead = cluster.kill_all("control", "etcd")

    for index in range(5):
        until = time.monotonic() + OUTAGE_S / 5
        while time.monotonic() < until:
            warm.add(tenant.invoke("warm").result["sandbox"])
            time.sleep(0.05)
        eventually(starts_no_sandbox)
        assert tenant.invoke(f"cold{index}").result["greeting"] == str(index)
    assert tenant.invoke("unfetched").result["runs"] == 1
    with pytest.raises(ClientError, match="(?i)control") as refusal:
        tenant.client.put_function_concurrency(FunctionName="warm", ReservedConcurrentExecutions=1)
    assert refusal.value.response["ResponseMetadata"]["HTTPStatusCode"] in (500, 503)

    dead += cluster.kill_all("nats")

    with bucket_down(cluster):
        assert sandboxes_of_runs_at_once(tenant, 4, "warm")
        until_each_serves_again(tenant, warm, "warm")

    restart(cluster, dead)
    eventually(lambda: attempt(tenant.client.publish_version, FunctionName="warm"))
    assert tenant.invoke("warm:1").version == "1"


def test_a_dead_front_end_leaks_no_slot_and_no_sandbox(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=600)
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=8)
    sandboxes = sandboxes_of_runs_at_once(tenant, 8)
    served = []

    def keep_invoking(client):
        with pytest.raises(BotoCoreError):
            while True:
                served.append(tenant.invoke(event={"sleep_ms": 1000 * (client % 2)}).result)

    with ThreadPoolExecutor(8) as pool:
        clients = pool.map(keep_invoking, range(8))
        eventually(lambda: len(served) > 200)
        cluster.signal(cluster.nodes("frontend")[0], SIGKILL)
        list(clients)

    tenant.client = tenant.connect(frontend=1)
    sandboxes |= {result["sandbox"] for result in served}
    # Long before the function's timeout.
    assert sandboxes_on_offer(cluster) >= len(sandboxes)
    assert sandboxes_of_runs_at_once(tenant, 8)
    tenant.client.delete_function_concurrency(FunctionName="sample")
    until_each_serves_again(tenant, sandboxes)


def test_requests_cancelled_while_a_front_end_is_paused_take_no_others_with_them(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant(concurrency=1000)
    tenant.deploy()
    client = Http2(dial(cluster.endpoints[0]))
    request = tenant.sign("POST", INVOKE, b'{"echo": 7}')

    cluster.signal(cluster.nodes("frontend")[0], SIGSTOP)
    for _ in range(100):
        client.start(request, body=b"", end=False)
        client.h2.reset_stream(client.h2.highest_outbound_stream_id)
    patient = client.start(request)
    cluster.signal(cluster.nodes("frontend")[0], SIGCONT)

    assert json.loads(client.finish(patient).body)["echo"] == 7


def test_a_stopped_workers_sandbox_is_dead_before_its_slot_is_given_away(own_cluster):
    cluster = own_cluster("--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=5)
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=1)
    tenant.invoke()

    hold = Hold()
    with ThreadPoolExecutor(1) as pool:
        stranded = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs)
        (host,) = (host for host in cluster.status()["hosts"] if host["resident"])
        (worker,) = (node for node in cluster.nodes("worker") if node["name"] == host["worker"])
        cluster.signal(worker, SIGSTOP)
        assert hold.runs
        assert stranded.result().error["errorType"] in ("Sandbox.Timedout", "Lanternfish.OutcomeUnknown")

    assert eventually(lambda: attempt(tenant.invoke)).result["runs"] == 1
    assert not hold.runs

    cluster.signal(worker, SIGCONT)
    others = [node for node in cluster.nodes("worker") if node != worker]
    eventually(lambda: all(host["condition"] == "serving" for host in cluster.status()["hosts"]))
    for node in others:
        cluster.signal(node, SIGKILL)
    eventually(lambda: (answer := attempt(tenant.invoke)) and "sandbox" in answer.payload)
    assert pythons_under(worker)


def test_losing_every_placement_node_kills_nothing_that_is_running_or_warm(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=60)
    sandboxes = sandboxes_of_runs_at_once(tenant, 4)

    with ThreadPoolExecutor(2) as pool:
        long_run = pool.submit(tenant.invoke, event={"print": "begun", "sleep_ms": 8000})
        eventually(lambda: "begun" in tenant.cli("logs", "sample").stdout)
        dead = cluster.kill_all("placement")
        patient = pool.submit(tenant.invoke)
        assert long_run.result().result["sandbox"] in sandboxes
        restart(cluster, dead)
        assert patient.result().result

    assert sandboxes_on_offer(cluster) >= len(sandboxes)
    until_each_serves_again(tenant, sandboxes)


def test_a_front_end_that_restarts_while_etcd_is_down_serves_what_is_still_allowed(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 2)
    tenant, frontend = cluster.new_tenant(), cluster.node("frontend-0")
    keys = "/lanternfish/v1/keys"
    thief = Caller(cluster, tenant.http("POST", keys).json())
    tenant.deploy()
    tenant.deploy("closed")
    closed = open_url(tenant.client, FunctionName="closed")
    copy = Path(frontend["data_dir"], "catalog")
    # The last change is large, so that the sealed copy's size shows when it has them all.
    cors = {"AllowOrigins": [f"https://{number:0100}.example" for number in range(32)]}
    url = open_url(tenant.client, **SAMPLE, Cors=cors)
    eventually(lambda: copy.exists() and copy.stat().st_size > 5000)

    cluster.signal(frontend, SIGKILL)
    tenant.connect(frontend=1).update_function_url_config(FunctionName="closed", AuthType="AWS_IAM")
    assert tenant.http("DELETE", f"{cluster.endpoints[1]}{keys}/{thief.access_key_id}").status == 204
    etcd = cluster.kill_all("etcd")
    restart(cluster, [frontend])
    cluster.until_ready("frontend-0")

    assert [caller.http("POST", INVOKE, {}).status for caller in (tenant, thief)] == [200, 403]
    assert [browse("GET", each).status for each in (url, closed)] == [200, 403]
    assert tenant.client.invoke(**SAMPLE, InvocationType="Event")["StatusCode"] == 202
    assert tenant.secret_access_key.encode() not in copy.read_bytes()

    restart(cluster, etcd)
    key = eventually(lambda: "access_key_id" in (made := tenant.http("POST", keys).json()) and made)
    eventually(lambda: Caller(cluster, key).http("POST", INVOKE, {}).status == 200)


@known_bug("restarted_worker_waits_for_etcd")
@pytest.mark.parametrize("role", ["frontend", "placement", "control", "dispatcher"])
def test_a_node_that_starts_on_an_empty_disk_while_etcd_is_down_is_ready(own_cluster, role):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    node = cluster.node(f"{role}-0")
    cluster.cli("node", "stop", node["name"])
    shutil.rmtree(node["data_dir"])
    cluster.kill_all("etcd")

    cluster.cli("node", "start", node["name"])

    began, node = time.monotonic(), cluster.node(node["name"])
    eventually(lambda: is_ready(node) or time.monotonic() > began + 10)
    if not is_ready(node):
        assert os.path.exists(f"/proc/{node['pid']}/exe"), "it has ended"
        for member in cluster.nodes("etcd"):
            cluster.cli("node", "start", member["name"])
        symptom(eventually(lambda: is_ready(node)), "it was ready only once etcd was back")


def test_a_worker_that_restarts_while_etcd_is_down_serves_again(own_cluster):
    cluster = own_cluster("--workers", 3, "--partitions", 1)
    cluster.kill_all("etcd")

    cluster.signal(cluster.node("worker-0"), SIGKILL)

    def conditions():
        return [host["condition"] for host in cluster.status()["hosts"]]

    eventually(lambda: "silent" in conditions())
    cluster.cli("node", "start", "worker-0")

    eventually(lambda: conditions() == ["serving"] * 3, within=10)
