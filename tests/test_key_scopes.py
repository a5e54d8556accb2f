"""Keys with a name, an expiry and limits."""

import json
import re
import time
from datetime import UTC, datetime

import pytest
from botocore.exceptions import ClientError
from harness import ROLE, Caller, Tenant, browse, eventually, refused, returning, zip_of
from harness.code import layer_of

KEYS = "/lanternfish/v1/keys"


def new_key(tenant, *flags):
    key = json.loads(tenant.cli("key", "create", "--json", *flags).stdout)
    return Tenant(tenant.cluster, key | {"name": tenant.name})


def denied():
    return refused(403, "AccessDeniedException", "limited to")


@pytest.fixture
def shop(tenant):
    for name in "shop-till", "payroll":
        tenant.deploy(name, code=returning(name), Environment={"Variables": {"PASSWORD": "hunter2"}})
    return tenant


def test_a_key_has_a_name_and_a_time_of_last_use(tenant):
    key = new_key(tenant, "--name", "nightly report", "--may", "read")

    def listed():
        return next(it for it in tenant.http("GET", KEYS).json()["keys"] if it["name"] == "nightly report")

    assert (listed()["last_used"], listed()["expires"]) == (None, None)
    key.client.list_functions()
    eventually(lambda: listed()["last_used"])
    assert re.search(r"nightly report +read on \* +never +20", tenant.cli("key", "list").stdout)
    assert tenant.http("DELETE", f"{KEYS}/{tenant.access_key_id}").status == 409, (
        "only a limited key would be left"
    )


def test_a_key_that_expires_leaves_none_that_lasts_longer(shop):
    def in_seconds(seconds):
        return {"expires": datetime.fromtimestamp(time.time() + seconds, UTC).isoformat()}

    hour = Caller(shop.cluster, shop.http("POST", KEYS, in_seconds(3600)).json())
    assert hour.http("POST", KEYS, in_seconds(7200)).status == 403
    hour.http("POST", KEYS)
    _, parent, child = shop.http("GET", KEYS).json()["keys"]
    assert child["expires"] == parent["expires"] is not None

    brief = Caller(shop.cluster, shop.http("POST", KEYS, in_seconds(3)).json())
    eventually(lambda: b"expired" in brief.http("POST", "/2015-03-31/functions/payroll/invocations").data)
    assert brief.http("GET", KEYS).status == 403


def test_an_invoke_key_only_invokes_its_own_functions(shop):
    key = new_key(shop, "--may", "invoke", "--function", "shop-*")
    till, payroll = (
        shop.client.create_function_url_config(FunctionName=it, AuthType="AWS_IAM")
        for it in ("shop-till", "payroll")
    )

    assert (
        key.invoke("shop-till").result == key.invoke(till["FunctionArn"] + ":$LATEST").result == "shop-till"
    )
    for url, status in (till["FunctionUrl"], 200), (payroll["FunctionUrl"], 403):
        assert browse("GET", url, headers=dict(key.sign("GET", url).headers)).status == status
    for name in "payroll", payroll["FunctionArn"]:
        for kind in "RequestResponse", "Event", "DryRun":
            with denied():
                key.invoke(name, InvocationType=kind)
        with denied():
            key.client.invoke_with_response_stream(FunctionName=name)
    with denied():
        key.client.get_function(FunctionName="shop-till")


def test_a_read_key_sees_no_code_no_variables_and_no_other_function(shop):
    key = new_key(shop, "--may", "read", "--function", "shop-till")

    shown = key.client.get_function(FunctionName="shop-till")
    listed = key.client.list_functions(FunctionVersion="ALL")["Functions"]

    assert "hunter2" not in str([shown, listed]) and not shown["Code"].get("Location")
    assert [it["FunctionName"] for it in listed] == ["shop-till"]
    assert b"payroll" not in key.http("GET", "/lanternfish/v1/account").data
    logs = key.connect("logs")
    assert [it["logGroupName"] for it in logs.describe_log_groups()["logGroups"]] == ["/aws/lambda/shop-till"]
    logs.filter_log_events(logGroupName="/aws/lambda/shop-till")
    for call in (
        lambda: logs.filter_log_events(logGroupName="/aws/lambda/payroll"),
        lambda: key.client.list_aliases(FunctionName="payroll"),
        lambda: key.client.publish_version(FunctionName="shop-till"),
        lambda: key.invoke("shop-till"),
    ):
        with denied():
            call()


def test_a_deploy_key_deploys_and_cannot_widen_itself(shop, tmp_path):
    key = new_key(shop, "--may", "deploy", "--function", "shop-*")
    (tmp_path / "lanternfish.toml").write_text(
        'name = "shop-new"\nalias = "live"\nmemory_mb = 256\nruntime = "python3.11"\nhandler = "index.handler"\ntimeout_s = 30\n'
    )
    source = "import boto3\nhandler = lambda name, _: boto3.client('lambda').invoke(FunctionName=name)['StatusCode']"
    for edit in "", "\n":
        (tmp_path / "index.py").write_text(source + edit)
        key.cli("deploy", tmp_path)

    assert shop.invoke("shop-new:live", "shop-till").result == 200
    assert "AccessDenied" in shop.invoke("shop-new:live", "payroll").error["errorMessage"]
    till = {"FunctionName": "shop-till"}
    key.client.update_function_code(**till, ZipFile=zip_of({"index.py": source}))
    eventually(lambda: "AccessDenied" in str(shop.invoke("shop-till", "payroll").payload))
    shop.client.update_function_code(**till, ZipFile=zip_of({"index.py": source}))
    assert shop.invoke("shop-till", "payroll").result == 200
    payroll = {
        "Destination": shop.client.get_function(FunctionName="payroll")["Configuration"]["FunctionArn"]
    }
    for call in (
        lambda: key.deploy("other"),
        lambda: key.client.update_function_code(FunctionName="payroll", ZipFile=zip_of({"index.py": ""})),
        lambda: key.client.update_function_configuration(**till, Role=ROLE + "-admin"),
        lambda: key.client.put_function_event_invoke_config(**till, DestinationConfig={"OnSuccess": payroll}),
        lambda: key.client.put_function_concurrency(**till, ReservedConcurrentExecutions=100),
        lambda: key.client.delete_function(**till),
        lambda: key.client.untag_resource(Resource="shop-till", TagKeys=["lanternfish:domain"]),
    ):
        with denied():
            call()


def test_a_deploy_key_attaches_only_layers_that_its_functions_have(shop):
    given, private = (layer_of(shop, {"file": text}) for text in ("given", "private"))
    shop.client.update_function_configuration(FunctionName="shop-till", Layers=given)
    shop.client.update_function_configuration(FunctionName="payroll", Layers=private)
    key = new_key(shop, "--may", "deploy", "--function", "shop-*")

    key.deploy("shop-new", Layers=given)
    with denied():
        key.deploy("shop-thief", Layers=private)
    with denied():
        key.client.update_function_configuration(FunctionName="shop-till", Layers=private)


def test_what_is_not_listed_is_denied_to_the_widest_limited_key(tenant):
    key = new_key(tenant, "--may", "invoke,deploy,read")

    assert key.connect("sts").get_caller_identity()["Account"]
    for method, path in (
        ("POST", KEYS),
        ("GET", KEYS),
        ("POST", "/lanternfish/v1/dead-letters/purge"),
        ("GET", "/new"),
    ):
        assert key.http(method, path).status == 403
    for call in key.connect("iam").list_roles, key.connect("secretsmanager").list_secrets:
        with pytest.raises(ClientError, match="AccessDenied"):
            call()


@pytest.mark.parametrize(
    "terms",
    [
        {"scopes": {"actions": ["read"]}},
        {"scope": {"actions": []}},
        {"scope": {"actions": ["read"], "functions": []}},
        {"scope": {"actions": ["read"], "functions": ["till:live"]}},
        {"expires": "2001-01-01T00:00Z"},
    ],
)
def test_terms_that_are_unclear_make_no_key(tenant, terms):
    assert tenant.http("POST", KEYS, terms).status == 400
    assert len(tenant.http("GET", KEYS).json()["keys"]) == 1


def test_a_deploy_key_cannot_keep_another_functions_log_from_being_read(shop):
    key = new_key(shop, "--may", "deploy", "--function", "shop-*")
    group = "/aws/lambda/payroll"
    request_id = shop.invoke("payroll").request_id

    key.client.update_function_configuration(FunctionName="shop-till", LoggingConfig={"LogGroup": group})

    eventually(
        lambda: request_id in str(shop.connect("logs").filter_log_events(logGroupName=group)["events"])
    )


def test_a_tenants_first_key_expires_with_the_operators_key_that_made_it(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    expires = datetime.fromtimestamp(int(time.time()) + 3600, UTC)
    operator = Caller(cluster, cluster.operator.http("POST", KEYS, {"expires": expires.isoformat()}).json())

    made = operator.http("POST", "/lanternfish/v1/tenants", {"name": "shop", "concurrency": 1}).json()

    [key] = Caller(cluster, made).http("GET", KEYS).json()["keys"]
    assert key["expires"] and datetime.fromisoformat(key["expires"]) == expires
