"""Stored events are sealed, and a record goes only where its function's role allows."""

import json
from contextlib import suppress
from uuid import UUID

from botocore.exceptions import ClientError
from harness import eventually
from harness.events import arn, dead_letters, deploy, runs, send
from harness.stores import STORES, Scene, blocks


def test_the_stores_disks_have_neither_an_events_payload_nor_its_error(own_cluster):
    scene = Scene(own_cluster("--workers", 1, "--partitions", 1))
    deploy(scene.tenant, "broken")
    scene.tenant.client.put_function_event_invoke_config(FunctionName="broken", MaximumRetryAttempts=0)
    send(scene.tenant, {"fail": "card-4242"}, "broken")
    eventually(lambda: dead_letters(scene.tenant))
    for command in "stop", "start":
        for node in scene.cluster.nodes("dispatcher"):
            scene.cluster.cli("node", command, node["name"])

    assert "out of stamps" in eventually(lambda: dead_letters(scene.tenant))[0]["error"]
    stored = b"".join(
        block.read_bytes() for store in STORES for block in blocks(scene.disk(store), "EVENTS_*")
    )
    assert [text in stored for text in (b"broken", b"card-4242", b"out of stamps")] == [True, False, False]


def test_nor_one_that_came_through_a_front_end_that_started_without_etcd(own_cluster):
    scene = Scene(cluster := own_cluster("--workers", 1, "--partitions", 1))
    copy = scene.disk("frontend-0") / "catalog"
    # So large that the sealed copy's size shows when it has the function.
    cors = {"AllowOrigins": [f"https://{number:0100}.example" for number in range(32)]}
    scene.tenant.client.create_function_url_config(FunctionName="mail", AuthType="AWS_IAM", Cors=cors)
    eventually(lambda: copy.exists() and copy.stat().st_size > 4500)
    cluster.kill_all("etcd")
    scene.kill("frontend-0")
    cluster.cli("node", "start", "frontend-0")
    cluster.until_ready("frontend-0")

    def is_accepted():
        with suppress(ClientError):
            return send(scene.tenant, {"card": "card-4242"})

    event = UUID(eventually(is_accepted)).bytes

    stored = b"".join(
        block.read_bytes() for store in STORES for block in blocks(scene.disk(store), "EVENTS_*")
    )
    assert [text in stored for text in (event, b"card-4242")] == [True, False]


def test_a_destination_gets_no_record_once_the_right_to_invoke_it_is_withdrawn(tenant):
    def policy(**statement):
        return json.dumps({"Statement": {"Effect": "Allow"} | statement})

    iam, trust = tenant.connect("iam"), policy(Action="sts:*", Principal={"Service": "lambda.amazonaws.com"})
    deploy(tenant, "audit")
    role = iam.create_role(RoleName="mail", AssumeRolePolicyDocument=trust)["Role"]["Arn"]
    right = {"RoleName": "mail", "PolicyName": "audit"}
    iam.put_role_policy(**right, PolicyDocument=policy(Action="lambda:*", Resource=arn(tenant, "audit")))
    deploy(tenant, Role=role)
    destination = {"OnSuccess": {"Destination": arn(tenant, "audit")}}
    tenant.client.put_function_event_invoke_config(FunctionName="mail", DestinationConfig=destination)
    send(tenant)
    eventually(lambda: runs(tenant, "audit"))

    iam.delete_role_policy(**right)
    send(tenant)

    eventually(lambda: dead_letters(tenant) or runs(tenant, "audit")[1:])
    assert [letter["cause"] for letter in dead_letters(tenant)] == ["DestinationDenied"]
