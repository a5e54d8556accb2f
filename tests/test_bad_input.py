"""Bad input gets Lambda's error, and nothing is lost or left stuck."""

import base64
import datetime
import http.client
import json
import struct
import time
import zipfile
from urllib.parse import urlsplit

import pytest
import urllib3
from botocore.exceptions import ClientError
from harness import INVOKE, Caller, eventually, refused, sample_code, scenes, zip_of


@pytest.fixture
def single(tenant):
    """Deploys the sample with one slot, so that a leaked slot shows in the very next invoke."""

    def deploy(runtime="python3.11", **settings):
        tenant.deploy(runtime=runtime, **settings)
        tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=1)

    return deploy


def send(request, body):
    return urllib3.request(
        request.method, request.url, body=body, headers=dict(request.headers), retries=False, timeout=120
    )


def test_a_wrong_or_unknown_key_is_refused(cluster, tenant):
    tenant.deploy()
    wrong = Caller(cluster, {"access_key_id": tenant.access_key_id, "secret_access_key": "guess"})
    unknown = Caller(cluster, {"access_key_id": "LFAK0000000000000000", "secret_access_key": "guess"})

    for caller, code in (wrong, "InvalidSignatureException"), (unknown, "UnrecognizedClientException"):
        for call in caller.client.invoke, caller.client.delete_function:
            with refused(403, code):
                call(FunctionName="sample")
    assert urllib3.request("POST", cluster.endpoints[0] + INVOKE).status == 403
    assert tenant.invoke().result["runs"] == 1


def test_an_old_signature_is_refused(tenant, monkeypatch):
    tenant.deploy()
    then = datetime.datetime.now(datetime.UTC) - datetime.timedelta(minutes=20)
    monkeypatch.setattr("botocore.auth.get_current_datetime", lambda: then)

    with refused(403, "InvalidSignatureException", "expired"):
        tenant.invoke()


def test_a_signature_covers_the_body(tenant):
    tenant.deploy()
    request = tenant.sign("POST", INVOKE, b'{"echo": 1}')
    assert (send(request, b'{"echo": 1}').status, send(request, b'{"echo": 9}').status) == (200, 403)


def test_another_tenants_function_is_out_of_reach(cluster, tenant):
    arn = tenant.deploy()["FunctionArn"]
    stranger = cluster.new_tenant()

    for call in stranger.client.invoke, stranger.client.get_function, stranger.client.delete_function:
        with refused(404, "ResourceNotFoundException"):
            call(FunctionName="sample")
        with refused(403, "AccessDeniedException"):
            call(FunctionName=arn)
    for principal in arn.split(":")[4], "operator":
        forged = {"x-lanternfish-principal": principal}
        assert stranger.http("GET", "/2015-03-31/functions", headers=forged).json() == {"Functions": []}
        assert stranger.http("GET", "/lanternfish/v1/tenants", headers=forged).status == 403
    assert tenant.invoke().result["runs"] == 1


def damaged():
    code = bytearray(sample_code())
    code[100] ^= 0xFF
    return bytes(code)


def bomb():
    return zip_of({"zeros": bytes(262_144_001)})


def bomb_that_claims_to_be_small():
    return bomb().replace(struct.pack("<I", 262_144_001), struct.pack("<I", 100))


BAD_ZIPS = {
    "not a zip": lambda: b"hello",
    "empty": lambda: zip_of({}),
    "cut short": lambda: sample_code()[:-30],
    "damaged": damaged,
    "bomb": bomb,
    "bomb that claims to be small": bomb_that_claims_to_be_small,
    "path upwards": lambda: zip_of({"index.py": "", "a/../../evil": ""}),
    "absolute path": lambda: zip_of({"index.py": "", "/etc/evil": ""}),
}


@pytest.mark.parametrize("kind", BAD_ZIPS)
def test_a_bad_zip_is_refused_and_the_old_code_stays(tenant, client, kind):
    code = BAD_ZIPS[kind]()
    with refused(400, "InvalidParameterValueException"):
        tenant.deploy(code=code)
    tenant.deploy()
    with refused(400, "InvalidParameterValueException"):
        client.update_function_code(FunctionName="sample", ZipFile=code)
    assert tenant.invoke().result


def test_a_zip_may_have_250_mib_of_files_and_no_more(tenant):
    def padded(size, compression):
        handler = "handler = lambda event, context: 'big'"
        return zip_of({"index.py": handler, "pad": bytes(size - len(handler))}, compression)

    with refused(400, "InvalidParameterValueException", "Unzipped size"):
        tenant.deploy(code=padded(250 * 2**20 + 1, zipfile.ZIP_DEFLATED))
    with refused(413, "RequestEntityTooLargeException"):
        tenant.deploy(code=bytes(257 * 2**20))
    tenant.deploy(code=padded(250 * 2**20, zipfile.ZIP_STORED))
    assert tenant.invoke().result == "big"


@pytest.mark.parametrize(
    "method, path, objects, status",
    [
        ("POST", "/2015-03-31/functions", 100_000, 413),
        ("PUT", "/2015-03-31/functions/sample/code", 100_000, 413),
        ("POST", "/2018-10-31/layers/shared/versions", 100_000, 413),
        ("PUT", "/2015-03-31/functions/sample/configuration", 10_000, 400),
    ],
)
def test_json_that_would_swell_is_refused_unparsed(tenant, method, path, objects, status):
    response = tenant.http(method, path, {"FunctionName": "sample", "Content": {}, "X": [{"": 0}] * objects})
    assert response.status == status
    assert status == 413 or "too many objects" in response.json()["message"]


def test_a_call_that_is_refused_before_its_body_is_read_gets_that_refusal(tenant):
    large = json.dumps({"Description": "x" * 900_000}).encode()
    for path, status in ("sample/configuration", 413), ("sample%3A1/code", 400):
        statuses = {tenant.http("PUT", f"/2015-03-31/functions/{path}", large).status for _ in range(100)}
        assert statuses == {status}


def test_a_client_context_reaches_the_handler_unaltered(tenant):
    handler = "def handler(event, context): return repr(context.client_context.custom)"
    tenant.deploy(code=zip_of({"index.py": handler}))
    custom = {"z": 51.248178375505404, "a": 123456789012345678901234567890}
    text = json.dumps({"custom": custom}, indent="\t").replace("\n", "\r\n")

    assert tenant.invoke(ClientContext=base64.b64encode(text.encode()).decode()).result == repr(custom)


def test_an_oversized_or_garbled_request_runs_nothing(tenant, client, single):
    single()
    with refused(413, "RequestEntityTooLargeException"):
        tenant.invoke(event={"echo": "x" * 6_291_456})
    with refused(400, "InvalidRequestContentException"):
        client.invoke(FunctionName="sample", Payload="{not json")
    assert tenant.http("POST", "/2015-03-31/functions", b"{not json").status == 400
    assert tenant.invoke().result["runs"] == 1


def test_an_oversized_response_is_an_error(tenant, single, runtime):
    single(runtime, MemorySize=512)
    assert tenant.invoke(event={"pad": 6_291_556}).error["errorType"] == "Function.ResponseSizeTooLarge"
    assert tenant.invoke().result


@pytest.mark.parametrize(
    "runtime, settings, error_type",
    [
        ("python3.11", {"Handler": "index.missing"}, "Runtime.HandlerNotFound"),
        ("python3.11", {"Handler": "missing.handler"}, "Runtime.ImportModuleError"),
        ("python3.11", {"code": zip_of({"index.py": "def ("})}, "Runtime.UserCodeSyntaxError"),
        ("nodejs20.x", {"Handler": "index.missing"}, "Runtime.HandlerNotFound"),
        ("nodejs20.x", {"Handler": "missing.handler"}, "Runtime.ImportModuleError"),
        ("nodejs20.x", {"code": zip_of({"index.js": "function ("})}, "Runtime.UserCodeSyntaxError"),
        ("provided.al2023", {"code": zip_of({"main": ""})}, "Runtime.InvalidEntrypoint"),
    ],
)
def test_a_missing_handler_is_named(tenant, single, runtime, settings, error_type):
    single(runtime, **settings)
    assert [tenant.invoke().error["errorType"] for _ in range(2)] == [error_type] * 2


def test_an_init_that_crashes_fails_each_invoke_until_it_is_fixed(tenant, client, single, runtime):
    single(runtime, Environment={"Variables": {"INIT": "crash"}})
    for _ in range(2):
        error = tenant.invoke().error
        assert error["errorMessage"] == "init went wrong" or error["errorType"] == "Runtime.ExitError"

    client.update_function_configuration(FunctionName="sample", Environment={})
    assert tenant.invoke().result


def test_an_init_that_hangs_times_out(tenant, client, single, runtime):
    single(runtime, Timeout=3)

    for scene in scenes(tenant.cluster):
        # A second invoke would join the first one's init, and meet that limit sooner.
        hang = {"INIT": "hang", "SCENE": str(scene.number)}
        client.update_function_configuration(FunctionName="sample", Environment={"Variables": hang})
        began = time.monotonic()
        answer = scene.watch(tenant.invoke)
        assert time.monotonic() - began < 9, "the answer waited for the init's own limit of 10 s"

    assert answer.error["errorType"] == "Sandbox.Timedout", answer.error
    client.update_function_configuration(FunctionName="sample", Environment={}, Timeout=30)
    assert tenant.invoke().result


def test_a_handler_that_throws_keeps_its_sandbox(tenant, single, runtime):
    single(runtime)

    error = tenant.invoke(event={"throw": "sold out"}).error

    assert error["errorMessage"] == "sold out"
    assert runtime == "provided.al2023" or "index." in "".join(error.get("stackTrace") or error["trace"])
    assert tenant.invoke().result["runs"] == 2


@pytest.mark.parametrize(
    "event, error_type",
    [
        ({"exit": 0}, "Runtime.ExitError"),
        ({"exit": 3}, "Runtime.ExitError"),
        ({"hoard": True}, "Runtime.OutOfMemory"),
        ({"sleep_ms": 60_000}, "Sandbox.Timedout"),
    ],
    ids=["exits quietly", "exits", "runs out of memory", "hangs"],
)
def test_a_handler_that_dies_or_hangs_is_replaced(tenant, single, runtime, event, error_type):
    single(runtime, Timeout=4 if "sleep_ms" in event else 30)

    for scene in scenes(tenant.cluster):
        before = tenant.invoke().result["sandbox"]
        answer = scene.watch(tenant.invoke, event=event)

    assert answer.error["errorType"] == error_type, answer.error
    assert tenant.invoke().result["sandbox"] != before


def hang_up(tenant, body, once):
    request = tenant.sign("POST", INVOKE, body)
    connection = http.client.HTTPConnection(urlsplit(request.url).netloc)
    connection.request("POST", INVOKE, body, dict(request.headers))
    once()
    connection.close()


def is_throttled(tenant):
    try:
        return not tenant.invoke().result
    except ClientError as error:
        assert error.response["Error"]["Code"] == "TooManyRequestsException"
        return True


def test_a_client_that_hangs_up_leaks_no_slot(tenant, single):
    # A leaked slot would come back when its lease ends, so the lease outlasts the test.
    single(Timeout=900)

    def started():
        return "running" in tenant.cli("logs", "sample").stdout

    hang_up(tenant, b'{"print": "running", "sleep_ms": 2000}', once=lambda: eventually(started))
    eventually(lambda: not is_throttled(tenant))
    for microseconds in range(0, 2000, 20):
        hang_up(tenant, b"{}", once=lambda: time.sleep(microseconds / 1e6))

    eventually(lambda: not any(is_throttled(tenant) for _ in range(50)))
