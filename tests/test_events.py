"""Asynchronous invokes. The handlers' own logs are the evidence of what ran."""

import json
import time

import pytest
from harness import eventually, refused, zip_of
from harness.events import arn, dead_letters, deploy, runs, send


@pytest.fixture
def impatient(own_cluster):
    """A tenant of a cluster that retries after a tenth of a second, not a minute."""
    return own_cluster("--set", "event_retry_ms=100").new_tenant()


def test_an_event_runs_with_the_id_that_the_202_gave(tenant):
    deploy(tenant)

    sent = {send(tenant, {"seat": seat}): seat for seat in range(20)}

    eventually(lambda: {run["id"]: run["event"]["seat"] for run in runs(tenant)} == sent)
    assert len(runs(tenant)) == 20


def test_what_cannot_run_is_refused_and_not_queued(tenant):
    deploy(tenant)

    with refused(404, "ResourceNotFoundException"):
        send(tenant, name="missing")
    with refused(404, "ResourceNotFoundException"):
        send(tenant, name="mail:missing")
    with refused(413, "RequestEntityTooLargeException"):
        send(tenant, {"pad": "x" * 2**20})


def test_a_failing_event_is_retried_on_the_alias_as_it_now_is_then_kept_and_redriven(impatient):
    tenant, client = impatient, impatient.client
    deploy(tenant, Environment={"Variables": {"BROKEN": "1"}}, Publish=True)
    client.create_alias(FunctionName="mail", Name="live", FunctionVersion="1")

    event = send(tenant, {"seat": 7}, "mail:live")

    [letter] = eventually(lambda: dead_letters(tenant))
    assert (letter["id"], letter["attempts"], letter["cause"]) == (event, 3, "RetriesExhausted")
    shown = json.loads(tenant.cli("events", "show", event, "--json").stdout)
    assert json.loads(shown["payload"]) == {"seat": 7}
    assert "out of stamps" in shown["error"]
    stranger = tenant.cluster.new_tenant()
    assert dead_letters(stranger) == []
    assert stranger.cli("events", "purge", event, check=False).returncode != 0

    client.update_function_configuration(FunctionName="mail", Environment={"Variables": {}})
    client.publish_version(FunctionName="mail")
    client.update_alias(FunctionName="mail", Name="live", FunctionVersion="2")
    tenant.cli("events", "redrive", event)

    expected = [(event, "1")] * 3 + [(event, "2")]
    eventually(lambda: [(run["id"], run["version"]) for run in runs(tenant)] == expected)
    assert dead_letters(tenant) == []


def test_throttles_use_up_no_attempts_and_hold_up_no_other_function(tenant):
    for name in "mail", "other":
        deploy(tenant, name)
    tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)
    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    sent = {send(tenant, {"sleep": 0.05}) for _ in range(10)}
    send(tenant, name="other")
    eventually(lambda: runs(tenant, "other"))
    assert runs(tenant) == []

    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=1)

    eventually(lambda: {run["id"] for run in runs(tenant)} == sent)
    assert dead_letters(tenant) == []


def test_the_events_of_a_deleted_function_are_kept_until_purged(tenant):
    for name in "mail", "other":
        deploy(tenant, name)
        tenant.client.put_function_concurrency(FunctionName=name, ReservedConcurrentExecutions=0)
        send(tenant, name=name)
        tenant.client.delete_function(FunctionName=name)
    eventually(lambda: [letter["cause"] for letter in dead_letters(tenant)] == ["FunctionGone"] * 2)
    assert "FunctionGone" in tenant.cli("events", "list").stdout

    assert json.loads(tenant.cli("events", "purge", "mail", "--json").stdout) == {"purged": 1}

    assert [letter["function"] for letter in dead_letters(tenant)] == ["other"]


def test_destinations_get_lambdas_record(tenant):
    for name in "mail", "done", "failed":
        deploy(tenant, name)
    tenant.client.put_function_event_invoke_config(
        FunctionName="mail",
        MaximumRetryAttempts=0,
        DestinationConfig={
            "OnSuccess": {"Destination": arn(tenant, "done")},
            "OnFailure": {"Destination": arn(tenant, "failed")},
        },
    )

    good, bad = send(tenant, {"seat": 1}), send(tenant, {"fail": True})

    [done], [failed] = (eventually(lambda name=name: runs(tenant, name)) for name in ("done", "failed"))
    assert done["event"]["requestContext"] == {
        "requestId": good,
        "functionArn": arn(tenant, "mail") + ":$LATEST",
        "condition": "Success",
        "approximateInvokeCount": 1,
    }
    assert (done["event"]["requestPayload"], done["event"]["responsePayload"]) == ({"seat": 1}, "sent")
    context = failed["event"]["requestContext"]
    assert (context["requestId"], context["condition"]) == (bad, "RetriesExhausted")
    assert failed["event"]["responseContext"]["functionError"] == "Unhandled"
    assert failed["event"]["responsePayload"]["errorMessage"] == "out of stamps"


def test_a_record_holds_the_largest_payloads_or_its_event_becomes_a_dead_letter(tenant):
    """Each function answers with 6 MB, so the second's record can't hold both that and the first's."""
    code = """
import json

def handler(event, context):
    sizes = {key: len(it) if isinstance(it, str) else it.get("omittedBytes") for key, it in event.items() if "Payload" in key}
    print("ran", json.dumps(sizes))
    return "x" * 6_000_000
"""
    for name, destination in ("last", None), ("second", "last"), ("first", "second"):
        tenant.deploy(name, code=zip_of({"index.py": code}), Timeout=60)
        if destination:
            config = {"OnSuccess": {"Destination": arn(tenant, destination)}}
            tenant.client.put_function_event_invoke_config(FunctionName=name, DestinationConfig=config)

    send(tenant, {"pad": "x" * 1_000_000}, "first")

    second, last = (eventually(lambda name=name: runs(tenant, name))[0] for name in ("second", "last"))
    assert second == {"requestPayload": None, "responsePayload": 6_000_000}
    assert last["requestPayload"] > 7_000_000 and last["responsePayload"] == 6_000_000
    [letter] = eventually(lambda: dead_letters(tenant))
    assert (letter["function"], letter["cause"]) == ("second", "DestinationFull")


def test_a_function_that_is_its_own_destination_is_stopped(tenant):
    deploy(tenant)
    circle = {"OnSuccess": {"Destination": arn(tenant, "mail")}}
    tenant.client.put_function_event_invoke_config(FunctionName="mail", DestinationConfig=circle)

    send(tenant)

    eventually(lambda: [letter["cause"] for letter in dead_letters(tenant)] == ["RecursiveLoop"])


def test_an_event_invoke_config_is_put_updated_listed_and_deleted(tenant, client):
    deploy(tenant, Publish=True)
    mail = {"FunctionName": "mail"}
    for call in client.get_function_event_invoke_config, client.update_function_event_invoke_config:
        with refused(404, "ResourceNotFoundException"):
            call(**mail)

    client.put_function_event_invoke_config(**mail, MaximumRetryAttempts=1)
    updated = client.update_function_event_invoke_config(**mail, MaximumEventAgeInSeconds=600)
    assert (updated["MaximumRetryAttempts"], updated["MaximumEventAgeInSeconds"]) == (1, 600)
    assert abs(updated["LastModified"].timestamp() - time.time()) < 600
    client.put_function_event_invoke_config(**mail, MaximumRetryAttempts=0)
    assert "MaximumEventAgeInSeconds" not in client.get_function_event_invoke_config(**mail)

    client.put_function_event_invoke_config(**mail, Qualifier="1", MaximumRetryAttempts=2)
    client.delete_function_event_invoke_config(**mail)
    [left] = client.list_function_event_invoke_configs(**mail)["FunctionEventInvokeConfigs"]
    assert left["FunctionArn"] == arn(tenant, "mail") + ":1"

    stranger = tenant.cluster.new_tenant()
    deploy(stranger)
    for destination in (
        arn(stranger, "mail"),
        arn(tenant, "mail") + "x",
        "arn:aws:sqs:us-east-1:123456789012:q",
    ):
        with refused(400, "InvalidParameterValueException"):
            config = {"OnFailure": {"Destination": destination}}
            client.put_function_event_invoke_config(**mail, DestinationConfig=config)
