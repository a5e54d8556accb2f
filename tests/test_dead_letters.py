"""A purge or redrive acts on the dead letters that it names, on all of them, and for good."""

from contextlib import contextmanager
from signal import SIGCONT, SIGSTOP

import pytest
import urllib3
from harness import at_once, eventually, returning
from harness.events import arn, dead_letters, deploy, json_lines, runs, send

PATH = "/lanternfish/v1/dead-letters"


def deploy_without_retries(tenant, name="mail", **settings):
    deploy(tenant, name, **settings)
    tenant.client.put_function_event_invoke_config(FunctionName=name, MaximumRetryAttempts=0)


def dead(tenant):
    return {letter["id"] for letter in dead_letters(tenant)}


@contextmanager
def paused(cluster, node):
    cluster.signal(node, SIGSTOP)
    try:
        yield
    finally:
        cluster.signal(node, SIGCONT)


def test_a_purge_that_a_paused_store_delivers_late_spares_later_letters(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    deploy_without_retries(tenant)

    def fail_one():
        given_up = 'lanternfish_event_attempts_total{result="dead"'
        before, event = cluster.metric("dispatcher", given_up), send(tenant, {"fail": True})
        eventually(lambda: cluster.metric("dispatcher", given_up) > before)
        return event

    fail_one()
    # Calls go by the first store, and by the next if there is no answer.
    with paused(cluster, cluster.node("nats-0")):
        assert len(tenant.http("POST", f"{PATH}/purge", {}).json()["dead_letters"]) == 1
        later = fail_one()

    eventually(lambda: tenant.http("GET", PATH).json()["unread_stores"] == [])
    assert dead(tenant) == {later}


@pytest.mark.parametrize("action", ["purge", "redrive"])
def test_a_filter_that_went_astray_does_not_mean_all(tenant, action):
    deploy_without_retries(tenant)
    event = send(tenant, {"fail": True})
    eventually(lambda: dead(tenant))

    bodies = [b"", {"function": None}, {"function": ""}, [None] * 3]
    for query, body in [("?function=other", {}), *(("", body) for body in bodies)]:
        assert tenant.http("POST", f"{PATH}/{action}{query}", body).status == 400

    assert dead(tenant) == {event}


def test_of_a_purge_and_a_redrive_at_once_only_one_gets_the_letter(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    deploy_without_retries(tenant)
    send(tenant, {"fail": True})
    eventually(lambda: dead(tenant))
    tenant.client.update_function_code(FunctionName="mail", ZipFile=returning("mended"))

    def act(index):
        answer = tenant.http("POST", f"{PATH}/{['purge', 'redrive'][index % 2]}", {})
        return len(answer.json().get("dead_letters", []))

    # It holds up each call between its list and its change.
    with paused(cluster, cluster.node("nats-0")):
        assert sum(at_once(4, act)) <= 1


def test_dead_letters_are_found_by_alias_and_by_arn(tenant):
    deploy_without_retries(tenant, Publish=True)
    tenant.client.create_alias(FunctionName="mail", Name="live", FunctionVersion="1")
    tenant.client.put_function_event_invoke_config(FunctionName="mail:live", MaximumRetryAttempts=0)
    latest, live = (send(tenant, {"fail": True}, name) for name in ("mail", "mail:live"))
    eventually(lambda: dead(tenant) == {latest, live})

    def listed(name):
        return {letter["id"] for letter in json_lines(tenant, "events", "list", name)}

    assert (listed("mail:live"), listed("mail:$LATEST")) == ({live}, {latest})
    assert listed(arn(tenant, "mail")) == {latest, live}
    tenant.cli("events", "purge", "mail:live")
    assert dead(tenant) == {latest}


@pytest.mark.parametrize("outlasts_deadline", [False, True])
def test_a_dispatcher_that_wakes_from_a_pause_does_not_undo_a_redrive(own_cluster, outlasts_deadline):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, mail = cluster.new_tenant(), {"FunctionName": "mail"}
    deploy(tenant, "alarm")
    deploy(tenant, Environment={"Variables": {"BROKEN": "1"}}, Timeout=6)
    alarm = {"OnFailure": {"Destination": arn(tenant, "alarm")}}
    tenant.client.put_function_event_invoke_config(**mail, MaximumRetryAttempts=0, DestinationConfig=alarm)

    def has_it(node):
        lines = urllib3.request("GET", node["metrics"]).data.decode().splitlines()
        return any(line.startswith("lanternfish_events_queued") and line.endswith(" 1") for line in lines)

    eventually(lambda: cluster.metric("dispatcher", "lanternfish_event_replicas_whole") == 8 * 3)
    event = send(tenant, {"sleep": 2})
    eventually(lambda: runs(tenant))
    if outlasts_deadline:
        # Once the run is noted, the successor waits for its timeout.
        eventually(lambda: cluster.metric("dispatcher", "lanternfish_event_notes_written_total"))
    with paused(cluster, eventually(lambda: next(filter(has_it, cluster.nodes("dispatcher")), None))):
        eventually(lambda: tenant.http("GET", PATH).json().get("dead_letters"))
        tenant.client.put_function_concurrency(**mail, ReservedConcurrentExecutions=0)
        tenant.client.update_function_configuration(**mail, Environment={"Variables": {}})
        tenant.cli("events", "redrive", event)
    eventually(lambda: cluster.metric("dispatcher", 'lanternfish_event_attempts_total{result="dead"') == 2)

    tenant.client.delete_function_concurrency(**mail)
    eventually(lambda: tenant.http("GET", PATH).json().get("queued") == 0)
    assert dead(tenant) == set()
