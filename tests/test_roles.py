"""Roles fail closed, and what takes rights away is never refused."""

import json

import pytest
from botocore.exceptions import ClientError
from harness import ROLE, SAMPLE, browse, eventually, open_as_deploy_does, refused, zip_of
from harness.triggers import schedule
from test_key_scopes import new_key
from test_secrets import PYTHON, TRUST, deploy_reader, new_role, new_secret, set_policy
from test_withdrawn_rights import call


def account_of(tenant):
    return tenant.connect("sts").get_caller_identity()["Account"]


def test_an_account_with_roles_cannot_name_one_that_it_lacks(tenant):
    typo = f"arn:aws:iam::{account_of(tenant)}:role/til"
    arn = tenant.deploy(Role=typo)["FunctionArn"]
    new_role(tenant, "till")

    for change in (
        lambda: tenant.deploy("other", Role=typo),
        lambda: tenant.client.update_function_configuration(
            **SAMPLE, Role="arn:aws:iam::123456789012:role/till"
        ),
        lambda: tenant.connect("scheduler").create_schedule(
            **schedule("s", "rate(1 day)", arn, {"RoleArn": typo})
        ),
    ):
        with pytest.raises(ClientError, match="does not exist in the account"):
            change()
    tenant.client.update_function_configuration(**SAMPLE, Role=typo, Timeout=9)


def test_in_an_account_with_roles_a_new_function_invokes_nothing_without_one(tenant, client):
    tenant.deploy("payroll")
    role = new_role(tenant, "till", ("Allow", "*", "*"))

    deploy_reader(tenant, ROLE)
    client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": PYTHON}))
    assert call(tenant, "payroll") == "AccessDeniedException"
    client.update_function_configuration(**SAMPLE, Role=role)
    assert call(tenant, "payroll") == "done"
    client.update_function_configuration(**SAMPLE, Role=ROLE)
    assert call(tenant, "payroll") == "AccessDeniedException"


def test_a_function_from_before_its_accounts_first_role_goes_on_invoking(tenant, client):
    tenant.deploy("payroll")
    deploy_reader(tenant, "arn:aws:iam::123456789012:role/on-aws")
    new_role(tenant, "till")

    client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": PYTHON}))
    client.update_function_configuration(**SAMPLE, Role=ROLE)

    assert call(tenant, "payroll") == "done"


def test_a_trust_policys_conditions_are_enforced_or_refused(tenant):
    def role(name, operator, key, value):
        trust = json.dumps({"Statement": TRUST["Statement"] | {"Condition": {operator: {key: value}}}})
        return tenant.connect("iam").create_role(RoleName=name, AssumeRolePolicyDocument=trust)["Role"]["Arn"]

    tenant.deploy(Role=role("ours", "StringEquals", "aws:SourceAccount", account_of(tenant)))
    with refused(400, "InvalidParameterValueException", "trust policy"):
        tenant.deploy("other", Role=role("theirs", "StringEquals", "aws:SourceAccount", "123456789012"))
    narrow = role("narrow", "ArnLike", "aws:SourceArn", "arn:aws:lambda:*:*:function:till")
    tenant.deploy("till", Role=narrow)
    with refused(400, "InvalidParameterValueException", "trust policy"):
        tenant.deploy("other", Role=narrow)
    with pytest.raises(ClientError, match="can't enforce a Condition"):
        role("unknown", "StringEquals", "sts:ExternalId", "word")


def test_narrowing_a_trust_policy_takes_the_role_from_other_functions(tenant):
    source = """import boto3, botocore.exceptions
def handler(*_):
    try:
        return boto3.client("lambda").invoke(FunctionName="till", InvocationType="DryRun")["StatusCode"]
    except botocore.exceptions.ClientError as error:
        return error.response["Error"]["Code"]
"""
    role, names = new_role(tenant, "shop", ("Allow", "*", "*")), ["till", "other"]
    for name in names:
        tenant.deploy(name, code=zip_of({"index.py": source}), Role=role, MemorySize=256)

    condition = {"Condition": {"ArnLike": {"aws:SourceArn": "arn:aws:lambda:*:*:function:till"}}}
    trust = json.dumps({"Statement": TRUST["Statement"] | condition})
    tenant.connect("iam").update_assume_role_policy(RoleName="shop", PolicyDocument=trust)

    assert [tenant.invoke(name).result for name in names] == [204, "AccessDeniedException"]


def test_a_role_that_is_created_late_reaches_every_function(tenant):
    source = "import os\nhandler = lambda *_: os.environ.get('AWS_ENDPOINT_URL_SECRETS_MANAGER')"
    role = f"arn:aws:iam::{account_of(tenant)}:role/late"
    for number in range(34):
        tenant.deploy(f"f{number:02}", code=zip_of({"index.py": source}), Role=role)

    new_role(tenant, "late")

    eventually(lambda: tenant.invoke("f33").result == "http://127.0.0.1:902", within=30)


def test_no_rate_refuses_the_deletion_of_a_secret_or_a_right(own_cluster):
    tenant = own_cluster("--workers", 1, "--partitions", 1, "--set=change_kb_per_tenant_per_s=1").new_tenant()
    secrets, iam = tenant.connect("secretsmanager"), tenant.connect("iam")
    new_role(tenant, "till", ("Allow", "*", "*"))
    with pytest.raises(ClientError, match="Rate Exceeded"):
        for number in range(100):
            new_secret(tenant, f"s{number}", "x" * 65_000)

    secrets.delete_secret(SecretId="s0")
    iam.delete_role_policy(RoleName="till", PolicyName="own")
    with pytest.raises(ClientError, match="Rate Exceeded"):
        set_policy(tenant, "till")
    iam.delete_role(RoleName="till")


def test_a_permission_may_name_a_role_of_the_account(tenant):
    tenant.deploy()
    role = new_role(tenant, "till")

    tenant.client.add_permission(**SAMPLE, StatementId="till", Action="lambda:InvokeFunction", Principal=role)

    [statement] = json.loads(tenant.client.get_policy(**SAMPLE)["Policy"])["Statement"]
    assert statement["Principal"] == {"AWS": role}


@pytest.mark.parametrize("has_role", [True, False], ids=["role", "no_role"])
@pytest.mark.parametrize("first_type", ["NONE", "AWS_IAM"])
def test_a_new_url_is_closed_until_a_permission_opens_it(tenant, client, first_type, has_role):
    tenant.deploy(Role=new_role(tenant, "till") if has_role else ROLE)
    url = client.create_function_url_config(**SAMPLE, AuthType=first_type)["FunctionUrl"]
    client.update_function_url_config(**SAMPLE, AuthType="NONE")
    refusal = browse("GET", url)
    assert refusal.status == 403 and b"lambda:InvokeFunctionUrl" in refusal.data

    for_s3 = {"Action": "lambda:InvokeFunction", "Principal": "s3.amazonaws.com"}
    client.add_permission(**SAMPLE, StatementId="s3", **for_s3)
    assert browse("GET", url).status == 403

    for_all = {"Action": "lambda:InvokeFunctionUrl", "Principal": "*", "FunctionUrlAuthType": "NONE"}
    client.add_permission(**SAMPLE, StatementId="all", **for_all)
    assert browse("GET", url).status == 200


def test_a_url_that_is_open_stays_so_when_its_function_gets_a_role(tenant, client):
    tenant.deploy()
    url = open_as_deploy_does(tenant)

    client.update_function_configuration(**SAMPLE, Role=new_role(tenant, "till"))
    client.update_function_url_config(**SAMPLE, AuthType="NONE", Cors={"AllowOrigins": ["*"]})

    assert browse("GET", url).status == 200


def test_a_deploy_key_opens_the_url_of_a_function_with_a_role(tenant, tmp_path):
    key, project = new_key(tenant, "--may", "deploy"), tmp_path / "shop"
    project.mkdir()
    key.cli("init", "python", cwd=project)
    file = project / "lanternfish.toml"
    file.write_text(f'role = "{new_role(tenant, "till")}"\nurl = "public"\n{file.read_text()}')

    url = json.loads(key.cli("deploy", "--json", cwd=project).stdout)["url"]

    assert browse("GET", url).status == 200
    for auth_type in "AWS_IAM", "NONE":
        tenant.client.update_function_url_config(FunctionName="shop", Qualifier="live", AuthType=auth_type)
    again = key.cli("deploy", "--json", cwd=project)
    assert json.loads(again.stdout)["url"] is None and f"{url} stays closed" in again.stderr


def test_a_vpc_config_is_refused_since_it_would_protect_nothing(tenant):
    with refused(400, "InvalidParameterValueException", "VpcConfig would protect nothing"):
        tenant.deploy(VpcConfig={"SubnetIds": ["subnet-0a"], "SecurityGroupIds": ["sg-01"]})


def test_a_call_that_is_not_in_the_table_of_operations_is_refused_though_a_handler_would_take_it(tenant):
    tenant.deploy()

    assert [tenant.http(method, "/2015-03-31/functions/sample").status for method in ("GET", "HEAD")] == [
        200,
        400,
    ]
