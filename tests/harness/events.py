"""A function that logs each of its runs, and ways to send it events."""

import json

from .code import zip_of

HANDLER = """
import json, os, time

def handler(event, context):
    event.pop("pad", None)
    run = {"id": context.aws_request_id, "version": context.function_version, "event": event}
    print("ran", json.dumps(run))
    time.sleep(event.get("sleep", 0))
    if "fail" in event or "BROKEN" in os.environ:
        raise RuntimeError("out of stamps")
    return "sent"
"""


def deploy(tenant, name="mail", **settings):
    tenant.deploy(name, code=zip_of({"index.py": HANDLER}), **settings)


def arn(tenant, name):
    return tenant.client.get_function_configuration(FunctionName=name)["FunctionArn"]


def send(tenant, event=None, name="mail"):
    """Gives the event's ID."""
    response = tenant.client.invoke(
        FunctionName=name, InvocationType="Event", Payload=json.dumps(event or {})
    )
    assert response["StatusCode"] == 202
    return response["ResponseMetadata"]["RequestId"]


def runs(tenant, name="mail"):
    messages = (line["message"] for line in json_lines(tenant, "logs", name))
    return [json.loads(message.removeprefix("ran")) for message in messages if message.startswith("ran ")]


def dead_letters(tenant):
    return json_lines(tenant, "events", "list")


def json_lines(tenant, *command):
    return [json.loads(line) for line in tenant.cli(*command, "--json").stdout.splitlines()]
