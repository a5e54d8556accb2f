"""Each resource that events and logs share has a bound for one tenant, at which a neighbour is unharmed."""

import json
import signal
import time
from contextlib import suppress

import urllib3
from botocore.exceptions import ClientError
from harness import at_once, eventually, known_bug, refused, symptom, zip_of
from harness.events import arn, deploy, json_lines, runs, send
from harness.triggers import at, schedule

SHARDS = 8


def tenants_of_one_shard(cluster, count):
    by_shard = {}
    while True:
        tenant = cluster.new_tenant()
        account = int(tenant.connect("sts").get_caller_identity()["Account"])
        if len(found := by_shard.setdefault(account % SHARDS, [])) == count - 1:
            for each in [*found, tenant]:
                deploy(each)
            return [*found, tenant]
        found.append(tenant)


def sends_and_runs(tenant):
    event = send(tenant)
    eventually(lambda: event in [run["id"] for run in runs(tenant)])


def printed(tenant):
    return [line["message"] for line in json_lines(tenant, "logs", "sample")]


def test_a_tenant_that_sends_too_fast_is_throttled_and_its_neighbour_is_not(own_cluster):
    loud, neighbour = tenants_of_one_shard(own_cluster("--set", "event_write_mb_per_s=1"), 2)

    def flood(_):
        try:
            send(loud, {"pad": "x" * 1_000_000})
        except ClientError as error:
            send(neighbour)
            return error.response["Error"]

    errors = [error for error in at_once(20, flood) if error]

    assert {error["Code"] for error in errors} == {"TooManyRequestsException"}
    assert "slow down" in errors[0]["Message"]
    eventually(lambda: len(runs(neighbour)) == len(errors) and len(runs(loud)) == 20 - len(errors))


def test_a_tenant_has_one_rate_however_many_front_ends_it_uses(own_cluster):
    cluster = own_cluster(
        "--frontends", 4, "--workers", 1, "--partitions", 1, "--set", "event_write_mb_per_s=1"
    )
    deploy(tenant := cluster.new_tenant())
    sends_and_runs(tenant)
    clients, quarter_mb = [tenant.connect(frontend=it) for it in range(4)], f'{{"pad": "{"x" * (1 << 18)}"}}'

    def send_three_mb(index):
        for _ in range(12):
            eventually(lambda: is_accepted(clients[index]))

    def is_accepted(client):
        with suppress(client.exceptions.TooManyRequestsException):
            return client.invoke(FunctionName="mail", InvocationType="Event", Payload=quarter_mb)

    began = time.monotonic()
    at_once(4, send_three_mb)

    assert time.monotonic() - began > 5, "of 12 MiB, each front-end may let a burst of one through unheard"


def test_a_tenants_ticks_take_nothing_from_the_rate_of_its_events(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set", "event_write_mb_per_s=1")
    deploy(tenant := cluster.new_tenant())
    scheduler, mail, pad = tenant.connect("scheduler"), arn(tenant, "mail"), {"pad": "x" * 250_000}
    due = at(time.time() + 3)
    for n in range(32):
        scheduler.create_schedule(**schedule(f"s{n}", due, mail, {"Input": json.dumps(pad)}))
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_ticks_total"))

    # One at a time, they only wait for their own rate.
    events = {send(tenant, pad) for _ in range(20)}

    eventually(lambda: events <= {run["id"] for run in runs(tenant)})


def test_tenants_within_their_quotas_cannot_fill_a_shard_together(own_cluster):
    *hoarders, neighbour = tenants_of_one_shard(own_cluster("--set", "event_store_mb=32"), 4)

    for tenant in hoarders:
        tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
        with refused(429, "TooManyRequestsException", "their share"):
            for _ in range(100):
                send(tenant, {"pad": "x" * 200_000})

    sends_and_runs(neighbour)


def test_nor_can_their_destination_records(own_cluster):
    cluster = own_cluster("--set", "event_store_mb=32")
    hoarder, neighbour = tenants_of_one_shard(cluster, 2)
    hoarder.deploy("source", code=zip_of({"index.py": "handler = lambda *_: 'x' * 500_000"}))
    destination = {"OnSuccess": {"Destination": arn(hoarder, "mail")}}
    hoarder.client.put_function_event_invoke_config(FunctionName="source", DestinationConfig=destination)
    for name in "mail", "source":
        hoarder.client.put_function_concurrency(FunctionName=name, ReservedConcurrentExecutions=0)
    for _ in range(30):
        send(hoarder, name="source")

    hoarder.client.put_function_concurrency(FunctionName="source", ReservedConcurrentExecutions=1)
    succeeded = 'lanternfish_event_attempts_total{result="succeeded"'
    eventually(lambda: cluster.metric("dispatcher", succeeded) >= 3)
    sends_and_runs(neighbour)

    assert cluster.metric("dispatcher", succeeded) < 10, "a shard has room for 4 MiB"
    hoarder.client.delete_function_concurrency(FunctionName="mail")
    eventually(lambda: cluster.metric("dispatcher", succeeded) == 2 * 30 + 1)


def test_a_tenant_that_prints_too_fast_loses_its_own_lines_and_is_told(own_cluster):
    cluster = own_cluster("--workers", 1, "--set", "log_write_mb_per_s=1")
    quiet, loud = cluster.new_tenant(), cluster.new_tenant()
    for tenant in quiet, loud:
        tenant.deploy()

    def is_told():
        loud.invoke(event={"print": "\n".join(["x" * 1000] * 5000)})
        quiet.invoke(event={"print": "still here"})
        return any("faster than they could be stored" in line for line in printed(loud))

    eventually(is_told)
    eventually(lambda: "still here" in printed(quiet))
    assert not any("dropped" in line for line in printed(quiet))


def test_a_flood_of_reads_holds_up_only_its_own_tenant(cluster):
    loud, neighbour = tenants_of_one_shard(cluster, 2)
    sends_and_runs(loud)
    paths = ["/lanternfish/v1/dead-letters", "/lanternfish/v1/functions/mail/logs"]

    def read(index):
        tenant = neighbour if index < len(paths) else loud
        return {tenant.http("GET", paths[index % len(paths)]).status for _ in range(10)}

    statuses = at_once(100, read)

    assert statuses[: len(paths)] == [{200}, {200}]
    assert set().union(*statuses) <= {200, 429}


def megabytes_read(cluster):
    nodes = json.loads((cluster.dir / "topology.json").read_text())["nodes"]
    # A server's monitoring port follows its main one.
    ports = (int(node["address"].split(":")[1]) + 1 for node in nodes if node["role"] == "nats")
    pages = (urllib3.request("GET", f"http://127.0.0.1:{port}/varz") for port in ports)
    return sum(page.json()["out_bytes"] for page in pages) / 1e6


def test_after_a_takeover_an_event_does_not_wait_for_a_neighbours_backlog_to_be_read(own_cluster):
    cluster, backlog = own_cluster("--workers", 1, "--partitions", 1), 60
    hoarder, neighbour = tenants_of_one_shard(cluster, 2)
    holder = f"dispatcher-{int(hoarder.connect('sts').get_caller_identity()['Account']) % 2}"
    hoarder.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    hoard = {send(hoarder, {"pad": "x" * 1_000_000}) for _ in range(backlog)}
    sends_and_runs(neighbour)
    neighbour.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    event = send(neighbour)
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_dispatcher_shards_followed") == 1)
    eventually(lambda: megabytes_read(cluster) > 6 * backlog)

    before = megabytes_read(cluster)
    cluster.signal(cluster.node(holder), signal.SIGKILL)
    neighbour.client.delete_function_concurrency(FunctionName="mail")
    eventually(lambda: event in [run["id"] for run in runs(neighbour)])

    assert megabytes_read(cluster) - before < backlog / 2
    cluster.cli("node", "start", holder)
    hoarder.client.delete_function_concurrency(FunctionName="mail")
    eventually(lambda: {run["id"] for run in runs(hoarder)} == hoard)
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_dispatcher_shards_followed") == 0)


@known_bug("takeover_waits_for_neighbours_backlog")
def test_after_a_stop_of_all_dispatchers_an_event_does_not_wait_for_a_neighbours_backlog_to_be_read(
    own_cluster,
):
    cluster, backlog = own_cluster("--workers", 1, "--partitions", 1), 60
    hoarder, neighbour = tenants_of_one_shard(cluster, 2)
    hoarder.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    sends_and_runs(neighbour)
    for node in cluster.nodes("dispatcher"):
        cluster.cli("node", "stop", node["name"])
    event = send(neighbour)
    for _ in range(backlog):
        send(hoarder, {"pad": "x" * 1_000_000})

    before = megabytes_read(cluster)
    cluster.cli("node", "start", "dispatcher-0")
    eventually(lambda: event in [run["id"] for run in runs(neighbour)])

    read = megabytes_read(cluster) - before
    symptom(read >= 2 * backlog, f"{read} MB were read first")
