"""docs/compatibility.md is true, and Terraform's calls work."""

import platform
import re

import botocore.session
import pytest
from harness import ROOT, SAMPLE, refused, returning


def listed_under(heading):
    section = (ROOT / "docs/compatibility.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    rows = [line for line in section.splitlines() if line.startswith("|")]
    return re.findall(r"`(\w+)`", "".join(rows))


def test_every_operation_is_listed_once_and_answers_as_listed(tenant):
    model = botocore.session.get_session().get_service_model("lambda")
    supported, unsupported = listed_under("Supported"), listed_under("Not supported")
    assert sorted(supported + unsupported) == sorted(model.operation_names)

    def is_unsupported(operation):
        http = model.operation_model(operation).http
        response = tenant.http(http["method"], re.sub(r"{\w+}", "1", http["requestUri"]))
        return response.headers.get("x-amzn-ErrorType") == "UnsupportedOperationException"

    assert set(filter(is_unsupported, model.operation_names)) == set(unsupported)


def test_a_call_that_we_lack_says_so(client):
    with refused(400, "UnsupportedOperationException", "docs/compatibility.md"):
        client.list_code_signing_configs()


@pytest.mark.parametrize(
    "setting",
    [
        {"Architectures": ["x86_64" if platform.machine() == "aarch64" else "arm64"]},
        {"KMSKeyArn": "arn:aws:kms:local-1:123456789012:key/1"},
        {"CodeSigningConfigArn": "arn:aws:lambda:local-1:123456789012:code-signing-config:csc-1"},
        {
            "FileSystemConfigs": [
                {"Arn": "arn:aws:elasticfilesystem:::access-point/1", "LocalMountPath": "/mnt/a"}
            ]
        },
    ],
    ids=lambda setting: [*setting][0],
)
def test_a_refused_setting_is_on_the_page_that_its_refusal_names(tenant, setting):
    with refused(400, "InvalidParameterValueException", "docs/compatibility.md"):
        tenant.deploy(**setting)

    assert f"`{[*setting][0]}`" in (ROOT / "docs/compatibility.md").read_text()


def test_sts_names_the_account_that_arns_have(tenant):
    sts = tenant.connect("sts")
    identity = sts.get_caller_identity()
    account = tenant.deploy()["FunctionArn"].split(":")[4]
    assert identity["Account"] == identity["Arn"].split(":")[4] == account
    with refused(400, "InvalidAction"):
        sts.get_session_token()


def test_the_calls_that_terraform_makes_for_a_function_an_alias_and_a_url(tenant, client):
    """With the switched-off settings that the provider sends. The provider itself is not run here."""
    live = {**SAMPLE, "Qualifier": "live"}
    tenant.deploy(PackageType="Zip", Publish=True, Description="", Tags={}, Layers=[], MemorySize=128)
    client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=5)
    client.create_alias(**SAMPLE, Name="live", FunctionVersion="1", Description="", RoutingConfig={})
    client.create_function_url_config(**live, AuthType="NONE", InvokeMode="BUFFERED")
    public = {"StatementId": "public", "Action": "lambda:InvokeFunctionUrl", "Principal": "*"}
    client.add_permission(**live, **public, FunctionUrlAuthType="NONE")

    read = client.get_function(**SAMPLE)
    assert read["Configuration"]["State"] == "Active"
    assert read["Concurrency"] == {"ReservedConcurrentExecutions": 5}
    assert client.get_function_code_signing_config(**SAMPLE)["CodeSigningConfigArn"] == ""
    assert client.get_function_url_config(**live)["AuthType"] == "NONE"

    client.update_function_configuration(
        **SAMPLE,
        DeadLetterConfig={"TargetArn": ""},
        Environment={"Variables": {}},
        EphemeralStorage={"Size": 1024},
        FileSystemConfigs=[],
        KMSKeyArn="",
        LoggingConfig=read["Configuration"]["LoggingConfig"],
        SnapStart={"ApplyOn": "None"},
        TracingConfig={"Mode": "PassThrough"},
        VpcConfig={"SubnetIds": [], "SecurityGroupIds": [], "Ipv6AllowedForDualStack": False},
    )
    code = returning(2)
    client.update_function_code(**SAMPLE, ZipFile=code, Architectures=read["Configuration"]["Architectures"])
    published = client.publish_version(**SAMPLE)["FunctionArn"]
    assert client.get_function_configuration(FunctionName=published)["LastUpdateStatus"] == "Successful"
    assert client.list_versions_by_function(**SAMPLE, MaxItems=10_000)["Versions"][-1]["Version"] == "2"
    client.update_alias(**SAMPLE, Name="live", FunctionVersion="2", Description="", RoutingConfig={})
    assert tenant.invoke("sample:live").result == 2

    client.delete_function_url_config(**live)
    client.delete_alias(**SAMPLE, Name="live")
    client.delete_function(**SAMPLE)
    with refused(404, "ResourceNotFoundException"):
        client.get_function(**SAMPLE)


def test_a_permission_that_would_mean_something_is_refused(tenant, client):
    tenant.deploy()
    for permission in [
        {"Action": "lambda:InvokeFunction", "Principal": "*"},
        {"Action": "lambda:UpdateFunctionCode", "Principal": "s3.amazonaws.com"},
        {"Action": "lambda:InvokeFunctionUrl", "Principal": "123456789012"},
        {"Action": "lambda:InvokeFunctionUrl", "Principal": "*", "FunctionUrlAuthType": "AWS_IAM"},
        {"Action": "lambda:InvokeFunctionUrl", "Principal": "*", "PrincipalOrgID": "o-1234567890"},
    ]:
        with refused(400, "InvalidParameterValueException"):
            client.add_permission(**SAMPLE, StatementId="others", **permission)
