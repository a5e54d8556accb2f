"""Open weaknesses, each of which has a file in journal/bugs/. A test here says what should happen, and fails."""

import json
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
import urllib3
from harness import (
    BINARY,
    INVOKE,
    SAMPLE,
    Caller,
    Http2,
    browse,
    eventually,
    known_bug,
    open_url,
    returning,
    run,
    symptom,
    zip_of,
)
from harness.code import go_program
from harness.etcd import SMALL
from harness.links import dial, secured
from test_backup import KEYS, follow
from test_secrets import new_role
from test_tls_by_default import MACHINE

TEN_YEARS_S = 10 * 365 * 86400


def ensure_refused(status):
    symptom(status == 200, "it was served")
    assert status == 403


def public_url(tenant, **settings):
    tenant.deploy(**settings)
    return open_url(tenant.client, **SAMPLE)


@known_bug("unknown_role_may_invoke_everything")
def test_a_function_from_before_its_accounts_first_role_invokes_nothing_without_one(tenant):
    source = "import boto3\nhandler = lambda *_: boto3.client('lambda').invoke(FunctionName='sample')['StatusCode']"
    tenant.deploy("caller", code=zip_of({"index.py": source}), MemorySize=256)
    tenant.deploy(Role=new_role(tenant, "till"))

    answer = tenant.invoke("caller")

    symptom(answer.payload == 200, "the invoke was served")
    assert "AccessDenied" in answer.error["errorMessage"]


@known_bug("plain_http_is_served_by_default")
def test_an_older_cluster_refuses_plain_http_too(tmp_path):
    file, folder = tmp_path / "cluster.toml", tmp_path / "cluster"
    file.write_text(f'region = "local-1"\npartitions = 1\n{MACHINE}')
    run(BINARY, "configure", file, "--dir", folder)
    older = json.loads((folder / "topology.json").read_text())
    del older["settings"]["frontend_requires_tls"]
    (folder / "topology.json").write_text(json.dumps(older))

    run(BINARY, "configure", file, "--dir", folder)

    settings = json.loads((folder / "topology.json").read_text())["settings"]
    symptom(not settings.get("frontend_requires_tls"), "it does not require TLS")


@known_bug("metrics_and_internal_names_are_readable")
@pytest.mark.parametrize("role", ["frontend", "etcd"])
def test_metrics_need_a_key(cluster, role):
    ensure_refused(urllib3.request("GET", cluster.nodes(role)[0]["metrics"], timeout=60).status)


@known_bug("signed_request_can_be_replayed")
def test_a_signed_request_is_served_only_once(tenant):
    tenant.deploy()
    request = tenant.sign("POST", INVOKE, b"{}")

    def send():
        return urllib3.request(
            "POST", request.url, body=b"{}", headers=dict(request.headers), timeout=60
        ).status

    assert send() == 200
    ensure_refused(send())


@known_bug("restore_brings_back_revoked_keys")
def test_a_revoked_key_stays_revoked_in_a_cluster_with_a_new_bucket(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    tenant = old.new_tenant()
    leaked = Caller(old, tenant.http("POST", KEYS).json())
    old.cli("backup", tmp_path / "backup")
    assert tenant.http("DELETE", f"{KEYS}/{leaked.access_key_id}").status == 204
    old.down()

    new = own_cluster(*SMALL)
    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")

    for caller in tenant, leaked:
        follow(caller, new)
    eventually(lambda: tenant.http("GET", KEYS).status == 200)
    ensure_refused(leaked.http("GET", KEYS).status)


@known_bug("streamed_body_is_read_as_a_response")
def test_a_document_that_a_go_handler_streams_sets_no_cookie(tenant):
    code, variables = zip_of({"bootstrap": go_program("echo")}), {"Variables": {"ANSWER": "stream"}}
    url = public_url(tenant, runtime="provided.al2023", code=code, Environment=variables)

    page = browse("POST", url, body=json.dumps({"statusCode": 200, "cookies": ["session=planted"]}))

    assert page.status == 200
    symptom("planted" in page.headers.get("Set-Cookie", ""), page.headers)
    assert "Set-Cookie" not in page.headers


@known_bug("script_sets_cookies_for_other_urls")
def test_a_script_sets_no_cookie_for_another_tenants_url(cluster, page):
    html = {"statusCode": 200, "headers": {"content-type": "text/html"}, "body": "<p>A shop"}
    first, second = (public_url(cluster.new_tenant(), code=returning(html)) for _ in range(2))

    page.goto(first)
    page.evaluate(f"document.cookie = 'session=planted; Domain={urlsplit(first).hostname.split('.', 1)[1]}'")
    page.goto(second)

    cookie = page.evaluate("document.cookie")
    symptom(cookie == "session=planted", cookie)
    assert cookie == ""


@known_bug("stolen_nodes_reach_too_far")
@pytest.mark.parametrize("role", ["frontend", "dispatcher"])
def test_the_seal_key_is_kept_from_a_node_that_faces_tenants(cluster, role):
    symptom((cluster.credentials(role) / "seal.key").exists(), "it has the key")


@known_bug("stolen_nodes_reach_too_far")
@pytest.mark.parametrize("role", ["frontend", "dispatcher"])
def test_etcd_takes_no_write_from_a_node_that_faces_tenants(cluster, role):
    url, key = "https://etcd/etcdserverpb.KV/DeleteRange", b"tenant/none"
    message = b"\n" + bytes([len(key)]) + key
    body = b"\0" + len(message).to_bytes(4) + message
    call = SimpleNamespace(method="POST", url=url, body=body, headers={"content-type": "application/grpc"})

    with secured(dial(cluster, "etcd"), cluster.credentials(role), "h2") as link:
        client = Http2(link)
        answer = client.finish(client.start(call))

    # A call that fails has only a status.
    symptom(answer.body, "the deletion was served")


@known_bug("stolen_nodes_reach_too_far")
def test_a_nodes_certificate_expires(cluster):
    certificate = cluster.credentials("worker") / "node.pem"

    said = run("openssl", "x509", "-in", certificate, "-noout", "-checkend", TEN_YEARS_S, check=False).stdout

    symptom("will not expire" in said, said)
    assert "will expire" in said
