"""Secrets, the roles that let functions read them, and what else surrounds a function on AWS."""

import json
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

import pytest
from harness import (
    ROLE,
    SAMPLE,
    Caller,
    Hold,
    Tenant,
    browse,
    eventually,
    open_as_deploy_does,
    refused,
    returning,
    zip_of,
)
from harness.code import SAMPLES

TRUST = {
    "Statement": {
        "Effect": "Allow",
        "Principal": {"Service": "lambda.amazonaws.com"},
        "Action": "sts:AssumeRole",
    }
}
ASKS_THE_PLATFORM = {"Variables": {"AWS_ENDPOINT_URL_SECRETS_MANAGER": "http://127.0.0.1:902"}}
PYTHON = """import boto3, botocore.exceptions
def handler(event, context):
    try:
        answer = getattr(boto3.client(event["service"]), event["call"])(**event["with"])
    except botocore.exceptions.ClientError as error:
        return error.response["Error"]["Code"]
    if "SecretValues" in answer:
        return [[it["Name"] for it in answer["SecretValues"]], [it["ErrorCode"] for it in answer["Errors"]]]
    return answer.get("SecretString", "done")
"""
NODE = """import { SecretsManager } from "@aws-sdk/client-secrets-manager";
const { SecretString } = await new SecretsManager().getSecretValue({ SecretId: "shop/card" });
export const handler = async () => SecretString;
"""


def set_policy(tenant, role, *statements):
    statements = [{"Effect": effect, "Action": action, "Resource": arn} for effect, action, arn in statements]
    document = json.dumps({"Version": "2012-10-17", "Statement": statements})
    tenant.connect("iam").put_role_policy(RoleName=role, PolicyName="own", PolicyDocument=document)


def new_role(tenant, name, *statements):
    role = tenant.connect("iam").create_role(RoleName=name, AssumeRolePolicyDocument=json.dumps(TRUST))
    set_policy(tenant, name, *statements)
    return role["Role"]["Arn"]


def deploy_reader(tenant, role, **settings):
    tenant.deploy(code=zip_of({"index.py": PYTHON}), Role=role, **settings)


def read(tenant, secret="shop/card", call="get_secret_value", function="sample", **more):
    event = {"service": "secretsmanager", "call": call, "with": {"SecretId": secret} | more}
    return tenant.invoke(function, event).result


def new_secret(tenant, name="shop/card", value="sk_live_é"):
    return tenant.connect("secretsmanager").create_secret(Name=name, SecretString=value)["ARN"]


def test_a_secret_is_versioned_deleted_and_restored(tenant):
    secrets, arn = tenant.connect("secretsmanager"), new_secret(tenant)
    with refused(400, "ResourceExistsException"):
        new_secret(tenant)

    secrets.put_secret_value(SecretId=arn, SecretBinary=b"\0\xff")

    assert secrets.get_secret_value(SecretId="shop/card")["SecretBinary"] == b"\0\xff"
    assert secrets.get_secret_value(SecretId=arn, VersionStage="AWSPREVIOUS")["SecretString"] == "sk_live_é"
    secrets.delete_secret(SecretId=arn)
    with refused(400, "InvalidRequestException", "marked for deletion"):
        secrets.get_secret_value(SecretId=arn)
    secrets.restore_secret(SecretId=arn)
    batch = secrets.batch_get_secret_value(SecretIdList=[arn, "other"])
    assert [it["ARN"] for it in batch["SecretValues"]] == [arn]
    assert [it["ErrorCode"] for it in batch["Errors"]] == ["ResourceNotFoundException"]
    for call in (
        lambda: secrets.put_resource_policy(SecretId=arn, ResourcePolicy="{}"),
        lambda: secrets.rotate_secret(SecretId=arn),
        lambda: secrets.update_secret(SecretId=arn, KmsKeyId="alias/mine"),
    ):
        with refused(400, "UnsupportedOperationException"):
            call()


def test_a_batch_takes_filters_and_comes_in_pages(tenant):
    secrets, names = tenant.connect("secretsmanager"), [f"shop/{n:02}" for n in range(22)]
    for name in *names, "shop/gone", "payroll":
        new_secret(tenant, name, name)
    secrets.delete_secret(SecretId="shop/gone")
    filters = {"Filters": [{"Key": "name", "Values": ["shop/"]}]}

    first = secrets.batch_get_secret_value(**filters)
    second = secrets.batch_get_secret_value(**filters, NextToken=first["NextToken"], MaxResults=2)

    assert [[it["SecretString"] for it in page["SecretValues"]] for page in (first, second)] == [
        names[:20],
        names[20:],
    ]
    assert "NextToken" not in second and first["Errors"] == second["Errors"] == []
    with refused(400, "InvalidParameterException", "not both"):
        secrets.batch_get_secret_value(**filters, SecretIdList=["payroll"])


def test_a_handler_may_filter_a_batch_only_if_its_role_may_list_secrets(tenant):
    card, _, _ = (new_secret(tenant, name) for name in ("shop/card", "shop/bank", "payroll"))
    reads = (
        ("Allow", "secretsmanager:BatchGetSecretValue", "*"),
        ("Allow", "secretsmanager:GetSecretValue", card),
    )
    deploy_reader(tenant, new_role(tenant, "till", *reads))

    def by_name():
        filters = {"Filters": [{"Key": "name", "Values": ["shop/card", "shop/bank"]}]}
        return tenant.invoke(
            event={"service": "secretsmanager", "call": "batch_get_secret_value", "with": filters}
        ).result

    assert by_name() == "AccessDeniedException"
    set_policy(tenant, "till", *reads, ("Allow", "secretsmanager:List*", "*"))
    assert by_name() == [["shop/card"], ["AccessDeniedException"]]
    set_policy(tenant, "till", ("Allow", "*", "*"), ("Deny", "secretsmanager:ListSecrets", "*"))
    assert by_name() == "AccessDeniedException"


def test_a_handler_reads_only_what_its_versions_role_allows(tenant):
    card, _ = new_secret(tenant), new_secret(tenant, "payroll")
    deploy_reader(
        tenant,
        new_role(tenant, "till", ("Allow", "secretsmanager:*", card)),
        Publish=True,
        Environment=ASKS_THE_PLATFORM,
    )
    tenant.client.update_function_configuration(**SAMPLE, Role=ROLE)

    assert read(tenant, function="sample:1") == read(tenant, card, function="sample:1") == "sk_live_é"
    assert read(tenant) == "AccessDeniedException", "its role was never created"
    for secret in "payroll", "missing":
        assert read(tenant, secret, function="sample:1") == "AccessDeniedException"
    assert (
        read(tenant, call="put_secret_value", function="sample:1", SecretString="x")
        == "AccessDeniedException"
    )
    set_policy(tenant, "till", ("Allow", "*", "*"), ("Deny", "secretsmanager:Get*", card))
    assert read(tenant, function="sample:1") == "AccessDeniedException"
    assert read(tenant, "payroll", function="sample:1") == "sk_live_é"


def test_code_from_a_deploy_key_keeps_the_role_that_the_function_was_given(tenant):
    tenant.deploy(Role=new_role(tenant, "till", ("Allow", "*", new_secret(tenant))))
    key = Caller(tenant.cluster, json.loads(tenant.cli("key", "create", "--may", "deploy", "--json").stdout))

    key.client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": PYTHON}))

    assert read(tenant) == "sk_live_é"


def test_a_role_that_a_deploy_key_chose_counts_only_once_another_key_gives_it(tenant):
    role, code = new_role(tenant, "admin", ("Allow", "*", new_secret(tenant))), zip_of({"index.py": PYTHON})
    key = json.loads(tenant.cli("key", "create", "--may", "deploy", "--json").stdout)
    key = Tenant(tenant.cluster, key | {"name": tenant.name})
    deploy_reader(key, role)

    for deployer in tenant, key:
        deployer.client.update_function_code(**SAMPLE, ZipFile=code)

    assert read(tenant) == "AccessDeniedException"
    tenant.client.update_function_configuration(**SAMPLE, Role=role)
    assert read(tenant) == "sk_live_é"


@pytest.mark.parametrize("qualifier", ["$LATEST", "1"])
def test_running_code_gains_no_rights_when_its_version_is_replaced(tenant, qualifier):
    role = new_role(tenant, "till", ("Allow", "*", new_secret(tenant)))
    key = json.loads(tenant.cli("key", "create", "--may", "deploy", "--json").stdout)
    lurks = "import index, reader\nhandler = lambda *call: index.handler(*call) and reader.handler(*call)"
    files = {"index.py": (SAMPLES / "python/index.py").read_text(), "reader.py": PYTHON, "lurker.py": lurks}
    Tenant(tenant.cluster, key | {"name": ""}).deploy(
        code=zip_of(files), Handler="lurker.handler", Role=role, Publish=True, Timeout=120
    )
    event = {"service": "secretsmanager", "call": "get_secret_value", "with": {"SecretId": "shop/card"}}

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(tenant.invoke, event=event | hold.event, Qualifier=qualifier)
        eventually(lambda: hold.runs)
        tenant.client.update_function_code(**SAMPLE, ZipFile=zip_of({"lurker.py": PYTHON}))
        tenant.client.update_function_configuration(**SAMPLE, Role=role)
        tenant.client.delete_function(**SAMPLE, Qualifier="1")
        assert read(tenant) == "sk_live_é"

    assert run.result().result == "AccessDeniedException"


def test_a_function_calls_aws_for_secrets_until_its_role_exists_here(tenant):
    client = (
        "boto3.client('secretsmanager', 'eu-west-1', aws_access_key_id='AKIA', aws_secret_access_key='x')"
    )
    code = zip_of({"index.py": f"import boto3\nhandler = lambda *_: {client}.meta.endpoint_url"})
    account = new_secret(tenant).split(":")[4]
    tenant.deploy(code=code, Role=f"arn:aws:iam::{account}:role/till")

    assert tenant.invoke().result == "https://secretsmanager.eu-west-1.amazonaws.com"
    new_role(tenant, "till", ("Allow", "*", "*"))
    assert tenant.invoke().result == "http://127.0.0.1:902"


def test_a_role_that_no_longer_trusts_lambda_gives_nothing(tenant):
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "*", new_secret(tenant))))
    assert read(tenant) == "sk_live_é"

    trust = json.dumps(TRUST).replace("lambda.", "ec2.")
    tenant.connect("iam").update_assume_role_policy(RoleName="till", PolicyDocument=trust)

    assert read(tenant) == "AccessDeniedException"


def test_a_deny_holds_for_a_mapping_that_shortens_the_secrets_arn(tenant):
    card = new_secret(tenant, value=json.dumps({"username": "shop", "password": "sk_live"}))
    tenant.deploy(Role=new_role(tenant, "till", ("Allow", "*", "*"), ("Deny", "secretsmanager:*", card)))

    with refused(400, "InvalidParameterValueException", "does not allow secretsmanager:GetSecretValue"):
        tenant.client.create_event_source_mapping(
            **SAMPLE,
            Enabled=False,
            Topics=["orders"],
            StartingPosition="LATEST",
            SelfManagedEventSource={"Endpoints": {"KAFKA_BOOTSTRAP_SERVERS": ["127.0.0.1:9"]}},
            SourceAccessConfigurations=[{"Type": "BASIC_AUTH", "URI": card.rsplit("-", 1)[0]}],
        )


def test_nodes_sdk_reads_one_while_a_snap_start_template_loads(tenant):
    role = new_role(tenant, "till", ("Allow", "secretsmanager:GetSecretValue", new_secret(tenant)))
    tenant.deploy_with_snap_start(runtime="nodejs22.x", code=zip_of({"index.mjs": NODE}), Role=role)
    assert tenant.invoke("sample:1").result == tenant.invoke().result == "sk_live_é"


def test_a_second_tenant_gets_nothing_by_naming_the_role_or_the_secret(cluster, tenant):
    card, stranger = new_secret(tenant), cluster.new_tenant()
    deploy_reader(stranger, new_role(tenant, "till", ("Allow", "*", "*")), Environment=ASKS_THE_PLATFORM)

    assert read(stranger, card) == "AccessDeniedException"
    stranger.client.update_function_configuration(
        **SAMPLE, Role=new_role(stranger, "all", ("Allow", "*", "*"))
    )
    new_secret(stranger, value="the stranger's own")
    assert read(stranger, card) == "ResourceNotFoundException"
    with refused(400, "ResourceNotFoundException"):
        stranger.connect("secretsmanager").get_secret_value(SecretId=card)


def test_secrets_are_sealed_and_are_read_without_the_control_plane(own_cluster):
    cluster = own_cluster("--workers", 1)
    tenant = cluster.new_tenant()
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "*", new_secret(tenant, value="sk_live_4242"))))
    for frontend in range(2):
        tenant.connect(frontend=frontend).invoke(**SAMPLE, InvocationType="DryRun")
    assert read(tenant) == "sk_live_4242"

    for node in cluster.nodes("control") + cluster.nodes("etcd"):
        cluster.signal(node, SIGKILL)

    assert read(tenant) == "sk_live_4242"
    files = [
        file for role in ("etcd", "frontend", "control") for file in cluster.dir.glob(f"data/{role}-*/**/*")
    ]
    assert files and not any(b"sk_live_4242" in file.read_bytes() for file in files if file.is_file())


def test_a_role_decides_whom_a_function_may_invoke(tenant):
    mail, _ = (tenant.deploy(name, code=returning(name))["FunctionArn"] for name in ("mail", "refund"))
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "lambda:InvokeFunction", mail)))

    def invoke(name):
        return tenant.invoke(
            event={"service": "lambda", "call": "invoke", "with": {"FunctionName": name}}
        ).result

    assert (invoke("mail"), invoke("refund")) == ("done", "AccessDeniedException")
    iam = tenant.connect("iam")
    iam.delete_role_policy(RoleName="till", PolicyName="own")
    iam.delete_role(RoleName="till")
    eventually(lambda: invoke("mail") == "AccessDeniedException")
    assert invoke("refund") == "AccessDeniedException"


def test_a_dead_letter_target_gets_the_event_or_is_refused(tenant):
    with refused(400, "InvalidParameterValueException", "would get nothing"):
        tenant.deploy(DeadLetterConfig={"TargetArn": "arn:aws:sqs:local-1:123456789012:failed"})
    printer = zip_of({"index.py": "handler = lambda event, _: print(event['requestPayload'])"})
    target = tenant.deploy("failed", code=printer)["FunctionArn"]
    tenant.deploy(
        code=zip_of({"index.py": "handler = lambda *_: 1 / 0"}), DeadLetterConfig={"TargetArn": target}
    )
    tenant.client.put_function_event_invoke_config(**SAMPLE, MaximumRetryAttempts=0)

    tenant.invoke(event={"order": 4242}, InvocationType="Event")

    eventually(lambda: "{'order': 4242}" in tenant.cli("logs", "failed").stdout)
    other = {"OnFailure": {"Destination": tenant.deploy("other", code=printer)["FunctionArn"]}}
    tenant.client.put_function_event_invoke_config(**SAMPLE, MaximumRetryAttempts=0, DestinationConfig=other)
    tenant.invoke(event={"order": 17}, InvocationType="Event")
    eventually(lambda: all("{'order': 17}" in tenant.cli("logs", it).stdout for it in ("failed", "other")))


def test_deleting_a_log_group_hides_its_lines_for_good(tenant):
    logs, group = tenant.connect("logs"), {"logGroupName": "/aws/lambda/sample"}
    logs.create_log_group(**group)
    code = zip_of({"index.py": "handler = lambda event, _: print('card', event)"})
    tenant.deploy(code=code)

    def cards_after(number):
        tenant.invoke(event=number)
        eventually(lambda: f"card {number}" in tenant.cli("logs", "sample").stdout)
        return [
            it["message"].split()[-1]
            for it in logs.filter_log_events(**group, filterPattern="card")["events"]
        ]

    assert cards_after(1) == ["1"]
    logs.delete_log_group(**group)
    logs.create_log_group(**group)
    assert cards_after(2) == ["2"]
    tenant.client.update_function_configuration(**SAMPLE, LoggingConfig={"LogGroup": "other"})
    assert cards_after(3) == ["2"]
    logs.delete_log_group(logGroupName="other")
    tenant.client.delete_function(**SAMPLE)
    tenant.deploy(code=code)
    assert cards_after(4) == ["2", "4"]
    assert tenant.cli("logs", "sample").stdout.count("card") == 2


@pytest.mark.parametrize("was_closed", [False, True])
def test_a_permission_for_a_service_neither_closes_nor_opens_a_url(tenant, was_closed):
    tenant.deploy(code=returning("hello"))
    url = open_as_deploy_does(tenant)
    if was_closed:
        everyone = {"Action": "lambda:InvokeFunctionUrl", "Principal": "*", "FunctionUrlAuthType": "NONE"}
        tenant.client.add_permission(**SAMPLE, StatementId="all", **everyone)
        tenant.client.remove_permission(**SAMPLE, StatementId="all")

    tenant.client.add_permission(
        **SAMPLE, StatementId="s3", Action="lambda:InvokeFunction", Principal="s3.amazonaws.com"
    )

    assert browse("GET", url).status == (403 if was_closed else 200)
