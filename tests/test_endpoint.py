"""The ways to reach an endpoint, and what it makes of headers."""

import base64
import json
import signal
import ssl

import pytest
import urllib3
from harness import BINARY, INVOKE, Http2, dial, refused, run
from harness.certificates import behind_tls, make_certificate


def invoke_from_afar(cluster, caller, scheme):
    """Comes from another address than the front-end's, and trusts only the cluster's authority."""
    request = caller.sign("POST", cluster.endpoints[0].replace("http", scheme) + INVOKE, b'{"echo": 7}')
    authority = cluster.credentials("frontend") / "ca.pem"
    pool = urllib3.PoolManager(ca_certs=authority, source_address=("127.0.0.77", 0), retries=False)
    return pool.request("POST", request.url, body=request.body, headers=dict(request.headers))


def test_one_port_serves_both_plain_http_and_tls(cluster, tenant):
    tenant.deploy()
    for scheme in ["http", "https"]:
        assert invoke_from_afar(cluster, tenant, scheme).json()["echo"] == 7


def test_the_command_line_trusts_the_bundle_that_the_aws_cli_would(cluster, tenant):
    tenant.deploy()
    env = tenant.env | {"AWS_ENDPOINT_URL": cluster.endpoints[0].replace("http", "https")}
    assert run(BINARY, "logs", "sample", env=env, check=False).returncode != 0
    run(
        BINARY, "logs", "sample", env=env | {"AWS_CA_BUNDLE": str(cluster.credentials("frontend") / "ca.pem")}
    )


def test_an_operator_can_require_tls_of_other_machines(own_cluster):
    cluster = own_cluster("--workers", 1, "--set", "frontend_requires_tls=true")
    tenant = cluster.new_tenant()
    tenant.deploy()

    assert invoke_from_afar(cluster, tenant, "http").status == 403
    assert invoke_from_afar(cluster, tenant, "https").json()["echo"] == 7


@pytest.mark.parametrize("encrypted", [False, True])
def test_http2_carries_invokes_and_management_calls_side_by_side(cluster, tenant, encrypted):
    tenant.deploy()
    connection = dial(cluster.endpoints[0])
    if encrypted:
        context = ssl.create_default_context(cafile=cluster.credentials("frontend") / "ca.pem")
        context.set_alpn_protocols(["h2"])
        connection = context.wrap_socket(connection, server_hostname="localhost")
        assert connection.selected_alpn_protocol() == "h2"
    client = Http2(connection)
    echoes = ["small", "large" * 400_000, 3]

    invokes = [client.start(tenant.sign("POST", INVOKE, json.dumps({"echo": e}).encode())) for e in echoes]
    listing = client.start(tenant.sign("GET", "/2015-03-31/functions"))

    assert [json.loads(client.finish(invoke).body)["echo"] for invoke in invokes] == echoes
    assert json.loads(client.finish(listing).body)["Functions"][0]["FunctionName"] == "sample"


def test_bad_invoke_headers_run_nothing(tenant):
    tenant.deploy()
    for context in ["not base64", base64.b64encode(b"[1]").decode(), "e30g" + "ICAg" * 900]:
        with refused(400, "InvalidRequestContentException"):
            tenant.invoke(ClientContext=context)
    for options in [{"LogType": "Head"}, {"InvocationType": "Eventually"}]:
        with refused(400, "ValidationException"):
            tenant.invoke(**options)
    assert tenant.invoke(ClientContext=base64.b64encode(b'{"custom":\n{}}').decode()).result["runs"] == 1


def test_a_client_cannot_name_its_own_principal(tenant):
    forged = {"x-lanternfish-principal": "operator"}
    assert tenant.http("GET", "/lanternfish/v1/tenants", headers=forged).status == 403


def test_a_signature_for_another_region_is_told_the_right_one(tenant):
    region, tenant.region = tenant.region, "us-east-1"
    with refused(403, "InvalidSignatureException", saying=region):
        tenant.client.list_functions()


def test_changes_go_through_while_either_control_node_is_paused_or_dead(own_cluster):
    cluster = own_cluster("--workers", 1)
    tenant = cluster.new_tenant()
    tenant.deploy()
    first, second = cluster.nodes("control")

    def change_a_few_times():
        for limit in range(1, 5):
            tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=limit)

    change_a_few_times()
    cluster.signal(first, signal.SIGSTOP)
    change_a_few_times()
    cluster.signal(first, signal.SIGCONT)
    cluster.signal(second, signal.SIGKILL)
    change_a_few_times()

    cluster.signal(first, signal.SIGKILL)
    assert tenant.http("GET", "/2015-03-31/functions").status == 503
    assert tenant.invoke().result["runs"] == 1


@pytest.mark.parametrize("variable", ["AWS_CA_BUNDLE", "SSL_CERT_FILE"])
def test_the_command_accepts_a_self_signed_certificate_that_it_is_told_to_trust(
    tenant, tmp_path, monkeypatch, variable
):
    tenant.deploy()
    certificate = make_certificate(tmp_path, "127.0.0.1", is_authority=True)
    monkeypatch.delenv("AWS_CA_BUNDLE", raising=False)

    with behind_tls(tenant.cluster.endpoints[0], certificate) as url:
        env = tenant.env | {"AWS_ENDPOINT_URL": url}

        assert "certificate" in run(BINARY, "logs", "sample", env=env, check=False).stderr
        run(BINARY, "logs", "sample", env=env | {variable: str(certificate)})
