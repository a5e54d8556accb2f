"""Function URLs: plain HTTP in, Lambda's 2.0 event inside."""

import base64
import http.client
import json

import pytest
import urllib3
from botocore.awsrequest import AWSRequest
from harness import SAMPLE, Http2, browse, dial, eventually, open_url, refused, require, run, zip_of
from harness.code import go_program

# Answers with the event, unless it is told what to return.
MIRROR = zip_of(
    {
        "index.py": """
import json
def handler(event, context):
    assert event["rawPath"] != "/crash", "a secret"
    return json.loads(event["body"]) if event["rawPath"] == "/return" else event
"""
    }
)


@pytest.fixture
def url(tenant, client):
    tenant.deploy(code=MIRROR, Publish=True)
    return open_url(client, **SAMPLE)


def test_a_request_becomes_lambdas_event(url):
    headers = {"Cookie": "a=1; b=2", "Content-Type": "text/plain", "X-Seat": "A1", "User-Agent": "test"}

    response = browse("PUT", url + "seats/%C3%84?row=1&row=2&q=a+b", "héllo".encode(), headers)

    event = response.json()
    assert (response.status, response.headers["Content-Type"]) == (200, "application/json")
    assert (event["version"], event["rawPath"]) == ("2.0", "/seats/%C3%84")
    assert event["queryStringParameters"] == {"row": "1,2", "q": "a b"}
    assert (event["cookies"], event["headers"]["x-seat"]) == (["a=1", "b=2"], "A1")
    assert (event["body"], event["isBase64Encoded"]) == ("héllo", False)
    assert event["requestContext"]["requestId"] == response.headers["x-amzn-RequestId"]
    assert event["requestContext"]["http"] == {
        "method": "PUT",
        "path": "/seats/Ä",
        "protocol": "HTTP/1.1",
        "sourceIp": "127.0.0.1",
        "userAgent": "test",
    }
    binary = browse("POST", url, bytes(range(256)) * 1000).json()
    assert binary["isBase64Encoded"] and base64.b64decode(binary["body"]) == bytes(range(256)) * 1000


def test_a_policy_decides_whether_a_url_is_public_once_there_is_one(tenant, client):
    tenant.deploy(code=MIRROR)
    public = {"StatementId": "public", "Action": "lambda:InvokeFunctionUrl", "Principal": "*"}
    added = json.loads(client.add_permission(**SAMPLE, **public, FunctionUrlAuthType="NONE")["Statement"])
    assert added["Condition"] == {"StringEquals": {"lambda:FunctionUrlAuthType": "NONE"}}
    assert json.loads(client.get_policy(**SAMPLE)["Policy"])["Statement"] == [added]
    with refused(409, "ResourceConflictException"):
        client.add_permission(**SAMPLE, **public)
    url = client.create_function_url_config(**SAMPLE, AuthType="AWS_IAM")["FunctionUrl"]
    assert browse("GET", url).status == 403, "a statement alone opens nothing"
    client.update_function_url_config(**SAMPLE, AuthType="NONE")
    eventually(lambda: browse("GET", url).status == 200)

    with refused(412, "PreconditionFailedException"):
        client.remove_permission(**SAMPLE, StatementId="public", RevisionId="stale")
    before_removal = client.get_policy(**SAMPLE)["RevisionId"]
    client.remove_permission(**SAMPLE, StatementId="public")
    with refused(412, "PreconditionFailedException"):
        client.add_permission(**SAMPLE, **public, RevisionId=before_removal)

    assert browse("GET", url).status == 403
    with refused(404, "ResourceNotFoundException"):
        client.get_policy(**SAMPLE)
    for number in range(60):
        client.add_permission(**SAMPLE, **public | {"StatementId": f"again{number}"})
    with refused(400, "InvalidParameterValueException", "limit of 60"):
        client.add_permission(**SAMPLE, **public)
    eventually(lambda: browse("GET", url).status == 200)


def test_cors_settings_that_only_repeat_the_defaults_are_kept(client, url):
    assert "Cors" in client.update_function_url_config(**SAMPLE, Cors={"AllowCredentials": False})
    assert "Cors" not in client.update_function_url_config(**SAMPLE, Cors={})


def test_a_public_url_does_not_reveal_its_timing(url):
    assert "Server-Timing" not in browse("GET", url, headers={"X-Lanternfish-Timing": "1"}).headers


def response_to(url, result):
    return browse("POST", url + "return", json.dumps(result).encode(), {"Content-Type": "application/json"})


def test_a_result_may_describe_the_response(url):
    headers = {"Content-Type": "image/png", "X-Left": 7, "Content-Length": "999"}
    result = {
        "statusCode": 201,
        "headers": headers,
        "cookies": ["a=1", "b=2"],
        "body": "AAH/",
        "isBase64Encoded": True,
    }

    response = response_to(url, result)

    assert (response.status, response.data) == (201, b"\0\1\xff")
    assert (response.headers["Content-Type"], response.headers["X-Left"]) == ("image/png", "7")
    assert response.headers.getlist("Set-Cookie") == ["a=1", "b=2"]
    assert response_to(url, [404]).json() == [404]


def test_a_result_that_is_not_strict_json_is_never_sent_as_it_is(tenant, url):
    code = zip_of({"index.js": "exports.handler = async (event) => JSON.parse(event.body)"})
    tenant.deploy("node", "nodejs20.x", code)
    node = open_url(tenant.client, FunctionName="node")
    half = "cut \ud83d"

    response = response_to(node, {"statusCode": 200, "body": half})

    assert response.data.decode() == response_to(node, half).data.decode() == "cut \ufffd"
    assert "\\" not in response_to(node, {"statusCode": 200, "cookies": [half]}).headers.get("Set-Cookie", "")
    assert response_to(url, {"statusCode": 403, "cookies": ["secret=1"], "score": float("nan")}).status == 502


@pytest.mark.parametrize("status", [204, 304])
def test_a_status_that_has_no_body_gets_none_over_http2(cluster, url, status):
    result = json.dumps({"statusCode": status, "body": "null"}).encode()
    request = AWSRequest("POST", url + "return", {"Content-Type": "application/json"}, result)

    with dial(cluster.endpoints[0]) as connection:
        client = Http2(connection)
        response = client.finish(client.start(request))

    assert (response.status, response.body) == (status, b"")


def test_a_caller_cannot_choose_the_host_that_the_handler_is_told(url):
    host = urllib3.util.parse_url(url)

    event = browse(
        "GET", url, headers={"Host": host.host.replace("localhost", "attacker.example:4444")}
    ).json()

    assert (event["headers"]["host"], event["requestContext"]["domainName"]) == (host.netloc, host.host)
    assert event["headers"]["x-forwarded-port"] == str(host.port)


def test_a_streamed_document_is_not_obeyed_over_http_1_0(cluster, tenant):
    document = json.dumps({"statusCode": 201, "cookies": ["session=planted"], "body": "another page"})
    handler = f"async (_, stream) => {{ stream.setContentType('text/plain'); stream.end({document!r}); }}"
    code = zip_of({"index.js": f"exports.handler = awslambda.streamifyResponse({handler})"})
    tenant.deploy(runtime="nodejs20.x", code=code)
    url = open_url(tenant.client, **SAMPLE, InvokeMode="RESPONSE_STREAM")
    host = urllib3.util.parse_url(url).netloc

    with dial(cluster.endpoints[0]) as connection:
        connection.sendall(f"GET / HTTP/1.0\r\nHost: {host}\r\n\r\n".encode())
        response = http.client.HTTPResponse(connection)
        response.begin()

        assert (response.status, response.headers["Content-Type"]) == (200, "text/plain")
        assert (response.length, response.read().decode()) == (len(document), document)


ECHO_RUNTIME = r"""#!/bin/bash
api=http://$AWS_LAMBDA_RUNTIME_API/2018-06-01/runtime/invocation
while id=$(curl -sS -o /tmp/event -w '%header{lambda-runtime-aws-request-id}' $api/next); do
    field() { grep -o "\"$1\":\"[^\"]*" /tmp/event | cut -d'"' -f4; }
    field body | base64 -d | curl -sS -X POST -T - -H "$(field rawQueryString | tr = :)" $api/$id/response
done
"""
ECHO_STREAM = """exports.handler = awslambda.streamifyResponse(async (event, stream) => {
  if (event.queryStringParameters) stream.setContentType(event.queryStringParameters["content-type"]);
  stream.end(Buffer.from(event.body, "base64"));
});"""


def test_a_buffered_url_obeys_a_result_but_not_a_streamed_document(tenant):
    document = json.dumps({"statusCode": 201, "cookies": ["session=planted"], "body": "another page"})
    tenant.deploy("node", runtime="nodejs20.x", code=zip_of({"index.js": ECHO_STREAM}))
    tenant.deploy("custom", runtime="provided.al2023", code=zip_of({"bootstrap": ECHO_RUNTIME}))
    urls = {name: open_url(tenant.client, FunctionName=name) for name in ("node", "custom")}

    def echo(name, query, body=document):
        page = browse("POST", f"{urls[name]}?{query}", body=body)
        return page.status, page.headers["Content-Type"], page.headers.get("Set-Cookie"), page.data.decode()

    for name, unnamed in ("node", ""), ("custom", "lambda-runtime-function-response-mode=streaming"):
        assert echo(name, "content-type=text/plain") == (200, "text/plain", None, document)
        for body in document, document + "\0" * 8:
            assert echo(name, unnamed, body) == (200, "application/octet-stream", None, body)
    # Go's runtime sends its results in this way.
    for kind in "application/json", "application/octet-stream":
        assert echo("custom", f"content-type={kind}")[::2] == (201, "session=planted")


@pytest.mark.parametrize("answer", ["result", "stream"])
def test_a_buffered_url_reads_gos_bare_reader_as_the_result_that_it_is_sent_as(tenant, answer):
    code = zip_of({"bootstrap": go_program("echo")})
    tenant.deploy(runtime="provided.al2023", code=code, Environment={"Variables": {"ANSWER": answer}})
    url = open_url(tenant.client, **SAMPLE)

    page = browse("POST", url, body=json.dumps({"statusCode": 403, "cookies": ["session=planted"]}))

    assert (page.status, page.headers.get("Set-Cookie")) == (403, "session=planted")


def test_a_cookie_cannot_be_set_for_other_functions_urls(url):
    result = {
        "statusCode": 200,
        "headers": {"SET-COOKIE": "a=1;domain=localhost"},
        "cookies": [
            "b=2; Domain=lambda-url.localhost; Path=/domain;\tDOMAIN = .localhost; Secure",
            "domain=3",
        ],
    }

    cookies = response_to(url, result).headers.getlist("Set-Cookie")

    assert cookies == ["a=1", "b=2; Path=/domain; Secure", "domain=3"]


def test_a_handler_cannot_send_headers_that_reach_beyond_its_own_host(url):
    headers = {"Clear-Site-Data": '"cookies"', "Set-Cookie2": "a=1", "X-Accel-Redirect": "/", "X-Kept": "1"}

    response = response_to(url, {"statusCode": 200, "headers": headers})

    assert [name for name in headers if name in response.headers] == ["X-Kept"]


def test_a_returned_string_is_sent_without_its_quotes(url):
    assert response_to(url, 'say "héllo"\n').data.decode() == 'say "héllo"\n'


def test_a_custom_runtimes_streamed_answer_is_split_into_its_head_and_body(tenant, client):
    bootstrap = b"""#!/bin/bash
api=http://$AWS_LAMBDA_RUNTIME_API/2018-06-01/runtime/invocation
while id=$(curl -s -o /dev/null -w '%header{Lambda-Runtime-Aws-Request-Id}' $api/next); do
    curl -s --data-binary @answer -H 'Transfer-Encoding: chunked' $api/$id/response \\
        -H 'Lambda-Runtime-Function-Response-Mode: streaming'
done"""
    prelude = {"statusCode": 201, "headers": {"X-Row": ["1", "2"]}, "cookies": ["a=1; Domain=localhost"]}
    body = b"hello\xff" + bytes(9)
    code = zip_of({"bootstrap": bootstrap, "answer": json.dumps(prelude).encode() + bytes(8) + body})
    tenant.deploy(runtime="provided.al2023", code=code)

    response = browse("GET", open_url(client, **SAMPLE))

    assert (response.status, response.data) == (201, body)
    assert (response.headers.getlist("X-Row"), response.headers["Set-Cookie"]) == (["1", "2"], "a=1")


@pytest.mark.parametrize("path, status", [("", "200"), ("crash", "502")])
def test_an_answer_to_head_has_no_body_over_http2(url, path, status):
    require("curl")
    head = ["curl", "-sSI", "--http2-prior-knowledge", "-o", "/dev/null", "-w", "%{http_code}", url + path]
    assert run(*head).stdout == status


def test_a_caller_cannot_forge_its_address(url):
    names = """X-Forwarded-For X.Forwarded.For X~Real~IP X-Forwarded Forwarded-For X-Original-Forwarded-For Client-IP
        X-Client-IP True-Client-IP CF-Connecting-IP Fastly-Client-IP X-Cluster-Client-IP X-Appengine-User-IP
        X-Nf-Client-Connection-Ip X-Original-URL X-Host X-Scheme X_Amzn_Trace_Id""".split()
    event = browse("GET", url, headers=dict.fromkeys([*names, "X-Ticket"], "1.2.3.4")).json()
    assert event["headers"]["x-forwarded-for"] == "127.0.0.1"
    assert [name for name, value in event["headers"].items() if "1.2.3.4" in value] == ["x-ticket"]


def test_forwarding_headers_come_only_from_the_front_end_or_a_trusted_proxy(own_cluster):
    cluster = own_cluster("--workers", 1, '--set=frontend_trusted_proxies=["127.0.0.77/32"]')
    tenant = cluster.new_tenant()
    tenant.deploy(code=MIRROR)
    host = open_url(tenant.client, **SAMPLE).split("/")[2]
    port = host.split(":")[1]
    claimed = {"x-forwarded-for": "1.2.3.4", "x-forwarded-proto": "https", "x-forwarded-host": "evil"}
    claimed |= {"forwarded": "for=1.2.3.4"}
    sent = claimed | {"x_forwarded_for": "1.2.3.4", "true-client-ip": "1.2.3.4", "Host": host}

    def seen(source, scheme="http"):
        authority = cluster.credentials("frontend") / "ca.pem"
        pool = urllib3.PoolManager(ca_certs=authority, source_address=(source, 0))
        event = pool.request("GET", f"{scheme}://127.0.0.1:{port}", headers=sent).json()
        return {
            name: value for name, value in event["headers"].items() if "forwarded" in name or "-ip" in name
        }

    ours = {"x-forwarded-for": "127.0.0.5", "x-forwarded-proto": "http", "x-forwarded-port": port}
    assert seen("127.0.0.5") == ours
    assert seen("127.0.0.5", "https") == ours | {"x-forwarded-proto": "https"}
    assert seen("127.0.0.77") == claimed | {
        "x-forwarded-for": "1.2.3.4, 127.0.0.77",
        "x-forwarded-port": port,
    }


def test_a_failure_is_a_502_that_tells_strangers_nothing(url):
    for response in [
        browse("GET", url + "crash"),
        response_to(url, {"statusCode": 101}),
        response_to(url, {"statusCode": 200, "headers": {"X": "split\r\nY: 1"}}),
    ]:
        assert (response.status, response.data) == (502, b"Internal Server Error")
    assert browse("POST", url, bytes(5_000_000)).status == 413, "too large once it is in base64"


def test_a_502_says_why(url):
    assert "function's log" in browse("GET", url + "crash").headers["X-Lanternfish-Error"]
    for result, reason in [
        ({"statusCode": 0}, "from 200 to 599"),
        ({"body": "a secret!", "isBase64Encoded": True}, "not base64"),
        ({"headers": [["a", "secret"]]}, "not an object"),
        ({"headers": {"a secret": "1"}}, "HTTP forbids"),
        ({"cookies": ["secret=\n1"]}, "line break"),
        ({"cookies": {"secret": "1"}}, "list of strings"),
        ({"headers": {"a": "secret" * 3000}}, "16 KiB"),
    ]:
        response = response_to(url, {"statusCode": 200} | result)
        assert response.status == 502 and reason in response.headers["X-Lanternfish-Error"], result
        assert "secret" not in f"{response.headers}{response.data}"


def test_a_result_is_understood_as_common_libraries_write_it(url):
    def answer(**result):
        return response_to(url, {"statusCode": 200} | result)

    data = bytes(range(200, 256)) * 2
    for body in base64.encodebytes(data), base64.urlsafe_b64encode(data).rstrip(b"="):
        assert answer(body=body.decode(), isBase64Encoded=True).data == data
    assert answer(body="AAH/", isBase64Encoded="true").data == b"\0\1\xff"
    assert answer(statusCode=201.0, headers=[], cookies=None, body=None).status == 201
    headers = answer(headers={"X-Name": " Zoë 李 ", "Location": None}, cookies="a=1").headers
    assert headers["X-Name"].encode("latin-1").decode() == "Zoë 李"
    assert (headers.get("Location"), headers["Set-Cookie"]) == (None, "a=1")


def test_an_answer_to_head_has_the_length_that_the_handler_gave(client, url):
    code = "handler = lambda *_: {'statusCode': 200, 'headers': {'content-length': 5000}, 'body': ''}"
    client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": code}))

    assert [browse(method, url).headers["Content-Length"] for method in ("HEAD", "GET")] == ["5000", "0"]


def test_the_event_has_the_invokes_trace_id(client, url):
    code = (
        "import os\nhandler = lambda e, _: [e['headers']['x-amzn-trace-id'], os.environ['_X_AMZN_TRACE_ID']]"
    )
    client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": code}))

    in_event, in_variable = (trace.split(";")[0] for trace in browse("GET", url).json())

    assert in_event == in_variable and in_event.startswith("Root=1-")


@pytest.mark.parametrize("encoding", ["latin-1", "utf-8"])
def test_a_header_and_a_cookie_keep_their_accents(url, encoding):
    event = browse(
        "GET", url, headers={"X-Name": "Zoë".encode(encoding), "Cookie": "a=é".encode(encoding)}
    ).json()

    assert (event["headers"]["x-name"], event["cookies"]) == ("Zoë", ["a=é"])


def test_a_chunked_upload_reaches_the_handler_with_its_length(url):
    headers = browse("POST", url, iter([b"one", b"two"]), {"Connection": "keep-alive"}).json()["headers"]

    assert headers["content-length"] == "6" and not {"transfer-encoding", "connection"} & headers.keys()


@pytest.mark.parametrize("mode", ["BUFFERED", "RESPONSE_STREAM"])
def test_gos_adapter_gets_cookies_and_names_a_download(tenant, client, mode):
    tenant.deploy(runtime="provided.al2023", code=zip_of({"bootstrap": go_program("website")}))
    url = open_url(client, **SAMPLE, InvokeMode=mode)

    page = browse("GET", url, headers={"Cookie": "a=1; b=2"})

    assert (page.status, page.data, page.headers["Set-Cookie"]) == (200, b"[a=1 b=2]", "seen=1")
    assert "Zoë.pdf".encode() in page.headers["Content-Disposition"].encode("latin-1")


def test_cors_for_every_origin_is_a_star_and_keeps_what_the_handler_exposes(client, url):
    result = json.dumps({"statusCode": 200, "headers": {"Access-Control-Expose-Headers": "x-row"}})
    headers = {"Origin": "https://shop.example", "Content-Type": "application/json"}
    for credentials, origin in (False, "*"), (True, "https://shop.example"):
        cors = {"AllowOrigins": ["*"], "ExposeHeaders": ["x-seat"], "AllowCredentials": credentials}
        client.update_function_url_config(**SAMPLE, Cors=cors)

        got = browse("POST", url + "return", result, headers).headers

        assert got["Access-Control-Allow-Origin"] == origin
        assert got.getlist("Access-Control-Expose-Headers") == ["x-row", "x-seat"]


def test_a_signed_url_takes_only_its_tenants_keys(cluster, tenant, client):
    tenant.deploy(code=MIRROR)
    url = client.create_function_url_config(**SAMPLE, AuthType="AWS_IAM")["FunctionUrl"] + "a%20b?c=d"

    def signed_by(caller):
        return browse("POST", url, b"1", dict(caller.sign("POST", url, b"1").headers))

    assert browse("POST", url, b"1").status == signed_by(cluster.new_tenant()).status == 403
    event = signed_by(tenant).json()
    account = tenant.connect("sts").get_caller_identity()["Account"]
    assert event["requestContext"]["authorizer"]["iam"]["accountId"] == account
    assert "authorization" not in event["headers"]


def test_a_url_cannot_spend_its_callers_signature_on_the_api(cluster, url):
    """The signature covers the Host header, but a host in the request line is the one that counts."""
    caller, path = cluster.new_tenant(), "lanternfish/v1/keys"
    seen = browse("POST", url + path, b"", dict(caller.sign("POST", url + path).headers)).json()["headers"]

    connection = http.client.HTTPConnection(cluster.endpoints[0].removeprefix("http://"))
    connection.request("POST", f"http://api/{path}", headers=seen)

    assert "authorization" in seen and connection.getresponse().status == 403


def test_cors_admits_only_the_listed_origins(client, url):
    cors = {"AllowOrigins": ["https://shop.example"], "AllowMethods": ["POST"], "AllowHeaders": ["x-seat"]}
    client.update_function_url_config(**SAMPLE, Cors=cors)
    client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)

    def allowed(method, origin, asked="POST"):
        response = browse(method, url, headers={"Origin": origin, "Access-Control-Request-Method": asked})
        return response.status, response.headers.get("Access-Control-Allow-Origin")

    eventually(lambda: allowed("OPTIONS", "https://shop.example") == (200, "https://shop.example"))
    assert allowed("OPTIONS", "https://shop.example", asked="DELETE") == (200, None)
    assert allowed("OPTIONS", "https://shop.example.evil") == (200, None)
    assert allowed("POST", "https://shop.example") == (429, "https://shop.example")


def test_an_alias_has_a_url_of_its_own_that_goes_with_it(client, url):
    live = {**SAMPLE, "Qualifier": "live"}
    with refused(404, "ResourceNotFoundException"):
        client.create_function_url_config(**live, AuthType="NONE")
    client.create_alias(**SAMPLE, Name="live", FunctionVersion="1")
    live_url = open_url(client, **live)
    with refused(409, "ResourceConflictException"):
        client.create_function_url_config(**live, AuthType="NONE")
    client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": "handler = lambda *_: 'new'"}))

    assert (browse("GET", url).data, browse("GET", live_url).json()["version"]) == (b"new", "2.0")
    listed = client.list_function_url_configs(**SAMPLE)["FunctionUrlConfigs"]
    assert [config["FunctionUrl"] for config in listed] == [url, live_url]

    client.delete_alias(**SAMPLE, Name="live")
    client.delete_function_url_config(**SAMPLE)
    # The owner refuses them at once, even if the front-end has yet to hear that they are gone.
    assert {browse("GET", each).status for each in (url, live_url)} <= {403, 404}
    eventually(
        lambda: all(b"No function has this URL" in browse("GET", each).data for each in (url, live_url)),
        within=5,
    )
    assert browse("GET", url).status == browse("GET", live_url).status == 403
    assert client.list_function_url_configs(**SAMPLE)["FunctionUrlConfigs"] == []
