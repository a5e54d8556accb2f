"""A tenant's own domain on a function URL, and API Gateway's 1.0 event."""

import uuid

import pytest
import urllib3
from harness import SAMPLE, browse, eventually, open_url, refused, returning, zip_of
from harness.certificates import browse_securely, make_certificate

TAG = "lanternfish:domain"
ECHO = """import json
def handler(event, context):
    both = {"headers": {"X-One": "1"}, "multiValueHeaders": {"x-one": ["1"], "Set-Cookie": ["a=1", "b=2"]}}
    return {"statusCode": 200, "body": json.dumps(event), **both}
"""


@pytest.fixture
def domain(cluster, tenant):
    domain = f"shop-{uuid.uuid4().hex}.example"
    cluster.cli("domain", "grant", tenant.name, domain)
    return domain


def publish(tenant, code, tags):
    tenant.deploy(code=code, Tags=tags)
    return open_url(tenant.client, **SAMPLE)


def get(cluster, host, path="/"):
    return browse("GET", cluster.endpoints[0] + path, headers={"Host": host})


def test_a_domain_leads_to_its_tenants_url_until_it_is_withdrawn(cluster, tenant, domain):
    publish(tenant, zip_of({"index.py": ECHO}), {TAG: f"{domain} www.{domain}"})

    assert get(cluster, f"WWW.{domain}.:1", "/console/").json()["headers"]["host"] == f"www.{domain}"
    assert get(cluster, f"other.{domain}", "/console/").status == 403
    tenant.client.update_function_url_config(**SAMPLE, AuthType="AWS_IAM")
    assert get(cluster, domain).status == 403
    tenant.client.update_function_url_config(**SAMPLE, AuthType="NONE")
    assert get(cluster, domain).status == 200

    cluster.cli("domain", "withdraw", tenant.name, domain)
    eventually(lambda: get(cluster, domain, "/orders").status == 403)
    heir = cluster.new_tenant()
    cluster.cli("domain", "grant", heir.name, domain)
    publish(heir, returning("heir"), {TAG: domain})
    assert get(cluster, domain).data == b"heir"


def test_nobody_else_can_claim_it(cluster, tenant, domain):
    stranger = cluster.new_tenant()
    for host in domain, f"pay.{domain}":
        with refused(403, "AccessDeniedException", "has not granted"):
            stranger.deploy(Tags={TAG: host})
        assert "Another tenant" in cluster.cli("domain", "grant", stranger.name, host, check=False).stderr
    assert stranger.http("PUT", f"/lanternfish/v1/tenants/{stranger.name}/domains/free.example").status == 403
    assert (
        "own addresses"
        in cluster.cli("domain", "grant", stranger.name, "lambda-url.localhost", check=False).stderr
    )

    tenant.deploy(Tags={TAG: domain})
    with refused(400, "InvalidParameterValueException", "already leads"):
        tenant.deploy("second", Tags={f"{TAG}:live": domain})


def test_a_certificate_is_served_and_renewed_and_a_broken_one_is_refused(cluster, tenant, domain, tmp_path):
    host, secrets = f"www.{domain}", tenant.connect("secretsmanager")
    publish(tenant, returning("hello"), {TAG: host})
    secret = secrets.create_secret(Name=f"lanternfish/certificates/{domain}")["ARN"]

    def is_served(certificate):
        try:
            return browse_securely(cluster, host, certificate, "GET", "/").data == b"hello"
        except urllib3.exceptions.SSLError:
            return False

    for save in str, lambda pem: "\ufeff" + pem.replace("\n", "\r\n"):
        certificate = make_certificate(tmp_path, host)
        assert not is_served(certificate)
        secrets.put_secret_value(SecretId=secret, SecretString=save(certificate.read_text()))
        eventually(lambda: is_served(certificate))  # noqa: B023

    chain = certificate.read_text().split("-----BEGIN PRIVATE")[0]
    other_key = make_certificate(tmp_path, domain).with_suffix(".key").read_text()
    for broken in "hunter2", chain, chain + other_key:
        with refused(400, "InvalidParameterException", "is no certificate"):
            secrets.put_secret_value(SecretId=secret, SecretString=broken)
    assert is_served(certificate)


def test_a_rest_handler_gets_the_event_that_it_was_written_for(tenant):
    url = publish(tenant, zip_of({"index.py": ECHO}), {"lanternfish:event-format": "1.0"})
    form = {"content-type": "application/x-www-form-urlencoded", "X-Forwarded-For": "198.51.100.7"}

    answer = browse("POST", url + "seats/A1?row=a&row=b%20c", b"buyer=Ada", form)

    event = answer.json()
    assert (event["httpMethod"], event["path"], event["pathParameters"]) == (
        "POST",
        "/seats/A1",
        {"proxy": "seats/A1"},
    )
    assert (event["body"], event["isBase64Encoded"], event["headers"]["Content-Length"]) == (
        "buyer=Ada",
        False,
        "9",
    )
    assert (event["queryStringParameters"], event["multiValueQueryStringParameters"]) == (
        {"row": "b c"},
        {"row": ["a", "b c"]},
    )
    assert event["multiValueHeaders"]["X-Forwarded-For"] == [event["requestContext"]["identity"]["sourceIp"]]
    assert (answer.headers.getlist("set-cookie"), answer.headers.getlist("x-one")) == (["a=1", "b=2"], ["1"])
    assert [browse("GET", url).json()[field] for field in ("body", "queryStringParameters")] == [None, None]
    assert browse("PUT", url, b"\xff\0").json()["body"] == "/wA="


def test_a_deleted_tenants_domain_is_free(cluster, tenant, domain):
    cluster.cli("tenant", "suspend", tenant.name)
    cluster.cli("tenant", "delete", tenant.name)
    cluster.cli("domain", "grant", cluster.new_tenant().name, domain)
