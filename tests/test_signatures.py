"""A signature that was captured can be replayed, but never made to mean something else."""

import json
from urllib.parse import urlsplit

import h2.config
import pytest
import urllib3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from harness import INVOKE, SAMPLE, Http2, dial, open_url, require, returning, run

KEYS = "/lanternfish/v1/keys"


def send_http1(cluster, method, target, headers):
    """Sends exactly these bytes, and returns the status and the body."""
    lines = "".join(f"{name}: {value}\r\n" for name, value in [*headers, ("Connection", "close")])
    with dial(cluster.endpoints[0]) as connection:
        connection.sendall(f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode())
        head, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
    return int(head.split()[1]), body


def send_http2(cluster, headers):
    client = Http2(dial(cluster.endpoints[0]))
    client.h2.config = h2.config.H2Configuration(
        validate_outbound_headers=False, normalize_outbound_headers=False
    )
    client.h2.send_headers(1, [(name.lower(), value) for name, value in headers], end_stream=True)
    answer = client.finish(client.streams[1])
    return answer.status, answer.body


@pytest.mark.parametrize(
    "version, in_uri, in_header",
    [
        (1, str.upper, str),
        (1, None, str.upper),
        (2, str.upper, str),
        (2, None, " {}".format),
        (2, None, "\t{}".format),
    ],
    ids=["capitals in the request line", "capitals", "capitals in :authority", "a space", "a tab"],
)
def test_a_signature_for_a_url_is_never_accepted_on_the_api(cluster, tenant, version, in_uri, in_header):
    tenant.deploy(code=returning("the handler"))
    url = open_url(tenant.client, **SAMPLE)
    victim, host = cluster.new_tenant(), urlsplit(url).netloc
    signed = victim.sign("POST", url.rstrip("/") + KEYS, headers={"Host": in_header(host).strip()})
    del signed.headers["Host"]
    headers = [("Host", in_header(host)), *signed.headers.items()]

    if version == 1:
        status, body = send_http1(
            cluster, "POST", f"http://{in_uri(host)}{KEYS}" if in_uri else KEYS, headers
        )
    else:
        authority = [(":authority", in_uri(host))] if in_uri else []
        head = [(":method", "POST"), (":scheme", "http"), (":path", KEYS), *authority]
        status, body = send_http2(cluster, head + headers)

    assert status == 403 or b"the handler" in body, (status, body)
    assert len(json.loads(victim.cli("key", "list", "--json").stdout)) == 1


def replay(request, url=None, headers=None):
    headers = dict(request.headers) | (headers or {})
    return urllib3.request(
        request.method, url or request.url, body=request.body, headers=headers, retries=False
    )


def test_respelling_or_reordering_the_query_changes_nothing(tenant):
    tenant.deploy(Publish=True)
    invoke = tenant.sign("POST", INVOKE + "?Qualifier=1")
    respelled = replay(invoke, invoke.url.replace("Qualifier", "%51ualifier"))
    assert respelled.headers["X-Amz-Executed-Version"] == "1"

    twice = tenant.sign("POST", INVOKE + "?Qualifier=1&Qualifier=2")
    swapped = twice.url.replace("1&Qualifier=2", "2&Qualifier=1")
    assert replay(twice).status == replay(twice, swapped).status == 400


@pytest.mark.parametrize(
    "name, value",
    [
        ("X-Amz-Invocation-Type", "Event"),
        ("X-Amz-Log-Type", "Tail"),
        ("X-Amz-Client-Context", "e30="),
        ("X-Amz-Target", "Logs_20140328.FilterLogEvents"),
    ],
)
def test_a_header_that_was_added_after_signing_is_refused(tenant, name, value):
    tenant.deploy()
    is_invoke = name != "X-Amz-Target"
    request = tenant.sign("POST", INVOKE) if is_invoke else signed_for("logs", tenant, "/")

    answer = replay(request, headers={name: value})

    assert (answer.status, name.lower() in answer.json()["message"]) == (403, True)
    assert tenant.invoke().result["runs"] == 1


def test_an_unsigned_header_is_accepted_only_where_it_repeats_the_default(tenant):
    tenant.deploy()
    defaults = {"X-Amz-Invocation-Type": "RequestResponse", "X-Amz-Log-Type": "None"}

    answer = replay(tenant.sign("POST", INVOKE), headers=defaults)

    assert (answer.status, answer.json()["runs"]) == (200, 1)
    assert "X-Amz-Log-Result" not in answer.headers
    dry_run = tenant.sign("POST", INVOKE, headers={"X-Amz-Invocation-Type": "DryRun"})
    assert replay(dry_run, headers=defaults).status == 403


def signed_for(service, tenant, path, headers=None):
    request = AWSRequest("POST", tenant.cluster.endpoints[0] + path, headers=headers)
    credentials = Credentials(tenant.access_key_id, tenant.secret_access_key)
    SigV4Auth(credentials, service, tenant.region).add_auth(request)
    return request


def test_a_signature_is_good_only_for_the_service_that_it_names(tenant):
    tenant.deploy()
    logs = {"X-Amz-Target": "Logs_20140328.FilterLogEvents"}
    for service, path, headers, right_service in [
        ("sts", KEYS, None, "lambda"),
        ("logs", INVOKE, None, "lambda"),
        ("sts", "/", logs, "logs"),
        ("lambda", "/", None, "sts"),
    ]:
        answer = replay(signed_for(service, tenant, path, headers))
        assert (answer.status, f"'{right_service}'" in answer.json()["message"]) == (403, True)


@pytest.mark.parametrize("protocol", ["--http1.1", "--http2-prior-knowledge"])
def test_curl_signs_an_invoke_and_its_options(cluster, tenant, protocol):
    require("curl")
    tenant.deploy(Publish=True)
    signing = ["--aws-sigv4", f"aws:amz:{tenant.region}:lambda"]
    key = ["--user", f"{tenant.access_key_id}:{tenant.secret_access_key}"]
    invoke = ["-H", "X-Amz-Log-Type: Tail", "-d", "{}", f"{cluster.endpoints[0]}{INVOKE}?Qualifier=1"]

    answer = run("curl", "-si", "--noproxy", "*", protocol, *signing, *key, *invoke).stdout

    assert "x-amz-executed-version: 1" in answer and "x-amz-log-result" in answer
