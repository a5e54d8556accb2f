"""Functions whose `PackageType` is `Image`. The registries are in a private network, and nothing has a route out."""

import gzip
import itertools
import json
import os
import random
import shutil
import signal
import tarfile
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import ROLE, SAMPLE, Tenant, at_once, eventually, known_bug, refused, returning, symptom
from harness.bucket import stored_zips
from harness.certificates import make_certificate
from harness.clocks import restart_with_clock
from harness.code import go_program
from harness.netns import in_network, private_machine, without_routes
from harness.registry import (
    AWS_CONFIG,
    INDEX,
    aws_java_layers,
    aws_layers,
    describe,
    layer_of,
    old_glibc_layer,
    running_registry,
)
from harness.support import require, run

pytestmark = pytest.mark.xdist_group("container images")

GRANTED, UNGRANTED = "10.20.0.5", "10.20.0.6"
INVALID = 400, "InvalidParameterValueException"
HTPASSWD = "shop:$2b$04$zKq5w8rk4P9XOE/MOZq5ouo3kpgjdQ.OUp9PiCegROnOQG4iBlCii"
LOOKS_AROUND = """import os, sys
def handler(event, context):
    print("looked", file=open("/dev/stdout", "w"))
    return eval(event["at"])
def other(event, context):
    return [os.getcwd(), context.function_name]
"""


@pytest.fixture(scope="module")
def machine():
    aws_layers(), aws_java_layers(), old_glibc_layer()  # They need the package registries.
    with without_routes(), private_machine(GRANTED, UNGRANTED) as machine:
        yield machine


@pytest.fixture(scope="module")
def cluster(machine, module_cluster):
    return module_cluster("--workers", 2, "--set", "code_cache_mb=2000")


@pytest.fixture(scope="module")
def start_registry(machine, tmp_path_factory):
    with ExitStack() as stack:

        def start(port, **options):
            folder = tmp_path_factory.mktemp("images") / "registry"
            return stack.enter_context(running_registry(f"{GRANTED}:{port}", folder, machine, **options))

        yield start


@pytest.fixture(scope="module")
def registry(start_registry):
    return start_registry(5000)


@pytest.fixture
def tenant(cluster):
    tenant = cluster.new_tenant()
    cluster.cli("tenant", "grant", tenant.name, GRANTED)
    return tenant


@pytest.fixture
def serve(machine):
    """Starts a server on the private machine. `answer` turns a request into a status, headers and a body."""
    servers = []

    def serve(answer, host=GRANTED):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                status, headers, body = answer(self)
                self.send_response(status)
                for header in (headers | {"Content-Length": len(body)}).items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

        with in_network(machine):
            servers.append(ThreadingHTTPServer((host, 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=(0.05,), daemon=True).start()
        return f"{host}:{servers[-1].server_port}"

    yield serve
    for server in servers:
        server.shutdown()
        server.server_close()


def create(tenant, uri, name="sample", **settings):
    settings = {"Role": ROLE, "Timeout": 60, "PackageType": "Image"} | settings
    return tenant.client.create_function(FunctionName=name, Code={"ImageUri": uri}, **settings)


def settled(tenant, name="sample"):
    def read():
        found = tenant.client.get_function_configuration(FunctionName=name)
        return found["LastUpdateStatus"] != "InProgress" and found

    return eventually(read, within=120)


def deploy(tenant, uri, name="sample", **settings):
    create(tenant, uri, name, **settings)
    assert settled(tenant, name)["State"] == "Active"


def failure(tenant, uri):
    """A pull that fails at once is refused. On a busy machine it outlasts the call, and the function fails."""
    try:
        create(tenant, uri, "doomed")
    except tenant.client.exceptions.InvalidParameterValueException as error:
        return str(error)
    found = settled(tenant, "doomed")
    tenant.client.delete_function(FunctionName="doomed")
    assert found["State"] == "Failed"
    return found["StateReason"]


def push_static(registry, name, *layers, **config):
    """An image FROM scratch, with the Go sample."""
    return registry.push(name, layer_of({"main": go_program(".")}), *layers, Entrypoint=["/main"], **config)


def redirect_to(registry, request):
    return 307, {"Location": f"http://{registry.address}{request.path}"}, b""


def test_an_image_like_awss_runs_with_its_own_root_and_settings(tenant, registry):
    files = {
        "var/task/app.py": LOOKS_AROUND,
        "srv/app.py": LOOKS_AROUND,
        "models/a": "weights",
        "models/b": "",
    }
    layers = *aws_layers(), layer_of(files), layer_of({"models/.wh.b": ""})
    config = AWS_CONFIG | {"Cmd": ["app.handler"], "Env": AWS_CONFIG["Env"] + ["AA=image", "BB=image"]}
    uri = registry.push("shop/app:1", *layers, **config)
    deploy(tenant, uri, Environment={"Variables": {"BB": "function"}}, EphemeralStorage={"Size": 600})

    def look(at):
        return tenant.invoke(event={"at": at})

    assert look("[open('/models/a').read(), os.listdir('/models')]").result == ["weights", ["a"]]
    assert look("[os.environ[name] for name in ('AA', 'BB')]").result == ["image", "function"]
    assert look("[open('/tmp/x', 'w').write('x'), os.statvfs('/tmp').f_blocks >> 8]").result == [1, 600]
    assert "Read-only" in look("open('/models/a', 'w')").error["errorMessage"]
    assert look("sorted(it for it in os.listdir('/proc') if not it.isdigit())").result == [
        "self",
        "thread-self",
    ]
    assert "proc" not in look("os.listdir('/run/lanternfish')").result
    assert look("__import__('socket').gethostbyname('localhost')").result == "127.0.0.1"
    assert look("1 / 0").error["errorType"] == "ZeroDivisionError"
    eventually(lambda: "looked" in tenant.cli("logs", "sample").stdout)

    overrides = {"Command": ["app.other"], "WorkingDirectory": "/srv"}
    changed = tenant.client.update_function_configuration(**SAMPLE, ImageConfig=overrides)
    assert changed["ImageConfigResponse"] == {"ImageConfig": overrides}
    assert tenant.invoke().result == ["/srv", "sample"]
    tenant.client.update_function_configuration(**SAMPLE, ImageConfig={"EntryPoint": ["missing"]})
    assert tenant.invoke().error["errorType"] == "Runtime.InvalidEntrypoint"


def test_deploy_pins_a_tag_and_stores_a_shared_layer_once(tenant, registry, tmp_path):
    def push(price):
        app = layer_of({"var/task/app.py": f"handler = lambda *_: {price}"})
        return registry.push("shop/app:new", *aws_layers(), app, **AWS_CONFIG)

    project = f'name = "till"\nimage = "{push(1)}"\ncommand = ["app.handler"]\nalias = "live"\n'
    (tmp_path / "lanternfish.toml").write_text(project + "timeout_s = 60\nmemory_mb = 128\n")
    tenant.cli("deploy", tmp_path)
    digest = registry.last["digest"]
    push(2)

    found = tenant.client.get_function(FunctionName="till:live")
    assert found["Code"]["ResolvedImageUri"] == f"{registry.address}/shop/app@{digest}"
    assert f"sha256:{found['Configuration']['CodeSha256']}" == digest
    assert tenant.invoke("till").result == 1
    tenant.cli("deploy", tmp_path)
    assert [tenant.invoke(name).result for name in ("till:1", "till:live")] == [1, 2]
    stored = tenant.client.get_account_settings()["AccountUsage"]["TotalCodeSize"]
    assert 0 < stored - found["Configuration"]["CodeSize"] < 1000


def test_an_index_gives_this_machines_image_and_workers_share_its_parts(cluster, tenant, registry):
    # BuildKit adds an attestation, which is no image.
    registry.push("static:attested", b'{"predicateType": "provenance"}', architecture="unknown")
    entries = [registry.last | {"platform": {"os": "unknown", "architecture": "unknown"}}]
    for architecture in "arm64", "amd64":
        model = layer_of({"model": random.randbytes(40 << 20 if architecture == "amd64" else 0)})
        push_static(registry, f"static:{architecture}", model, architecture=architecture)
        entries.append(registry.last | {"platform": {"os": "linux", "architecture": architecture}})
    index = json.dumps({"schemaVersion": 2, "mediaType": INDEX, "manifests": entries}).encode()
    assert "linux/arm64" in failure(tenant, f"{registry.address}/static:arm64")
    deploy(tenant, registry.put_manifest("static:both", index, INDEX))

    def counts():
        return [
            cluster.metric("worker", f"lanternfish_code_{it}")
            for it in ("origin_bytes_total", "fetch_seconds_count")
        ]

    fetched, loads = counts()
    eventually(
        lambda: (
            at_once(16, lambda _: tenant.invoke(event={"sleep_ms": 300}).result) and counts()[1] == loads + 2
        )
    )
    assert counts()[0] - fetched < 1.5 * settled(tenant)["CodeSize"]


def test_a_pull_reaches_only_what_the_tenant_may(cluster, tenant, registry, serve):
    uri, heard = push_static(registry, "static:1"), []
    forbidden = serve(lambda request: heard.append(request.path) or redirect_to(registry, request), UNGRANTED)
    own_frontend = cluster.endpoints[0].removeprefix("http://")

    assert "has not granted" in failure(cluster.new_tenant(), uri)
    for target, complaint in (forbidden, "has not granted"), (own_frontend, "closed to functions"):
        challenge = {"WWW-Authenticate": f'Bearer realm="http://{target}/token"'}

        def redirects_layers(request, target=target):
            if describe(layer_of({"main": go_program(".")}))["digest"] in request.path:
                return 307, {"Location": f"https://{target}/"}, b""
            return redirect_to(registry, request)

        for address in target, serve(redirects_layers), serve(lambda _, it=challenge: (401, it, b"")):
            assert complaint in failure(tenant, f"http://{address}/static:1")
    assert "closed to functions" in failure(
        tenant, own_frontend.replace("127.0.0.1", "localhost") + "/static:1"
    )
    assert heard == []


def test_a_token_is_fetched_and_an_endless_answer_is_not(tenant, registry, serve):
    push_static(registry, "static:1")

    def answer(request):
        if request.path.startswith("/token"):
            return 200, {}, b'{"token": "sesame"}'
        if request.headers["Authorization"] != "Bearer sesame":
            return 401, {"WWW-Authenticate": f'Bearer realm="http://{address}/token"'}, b""
        return (200, {}, b" " * (3 << 20)) if "endless" in request.path else redirect_to(registry, request)

    address = serve(answer)
    deploy(tenant, f"{address}/static:1")
    assert tenant.invoke().result
    assert "too large" in failure(tenant, f"{address}/endless:1")


@pytest.mark.parametrize("open_for", [0, 1])
def test_a_malformed_token_is_refused_whenever_it_comes(open_for, tenant, registry, serve):
    push_static(registry, "static:1")
    greetings = itertools.count()

    def answer(request):
        if request.path.startswith("/token"):
            return 200, {}, json.dumps({"token": "sesame\n"}).encode()
        if request.path == "/v2/" and next(greetings) >= open_for:
            return 401, {"WWW-Authenticate": f'Bearer realm="http://{address}/token"'}, b""
        return redirect_to(registry, request)

    address = serve(answer)
    assert "malformed token" in failure(tenant, f"http://{address}/static:1")


def with_tokens(serve, registry, is_valid=bool, rule=lambda _: None):
    """A registry whose tokens are numbered. `rule` may answer a request in its place."""
    tokens = itertools.count()

    def answer(request):
        if ruled := rule(request):
            return ruled
        if request.path.startswith("/token?scope=repository%3Astatic%3Apull"):
            return 200, {}, json.dumps({"access_token": str(next(tokens))}).encode()
        if not is_valid(request.headers["Authorization"]):
            return 401, {"WWW-Authenticate": f'Bearer realm="http://{address}/token"'}, b""
        return redirect_to(registry, request)

    return f"http://{(address := serve(answer))}"


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("part", ["/v2/", "/token", "/manifests/", "/blobs/"])
def test_a_deploy_outlasts_a_bad_moment_of_any_step(part, status, tenant, registry, serve):
    """The first such call resolves the tag, and fails once. The pull's then fail until it has begun again."""
    push_static(registry, "static:1")
    calls = itertools.count()

    def rule(request):
        is_part = request.path == part if part == "/v2/" else part in request.path
        return is_part and next(calls) in (0, 2, 3, 4, 5) and (status, {}, b"not now")

    deploy(tenant, with_tokens(serve, registry, rule=rule) + "/static:1")


@pytest.mark.parametrize("status", [404, 500, 501])
def test_a_registry_need_not_answer_its_greeting(status, tenant, registry, serve):
    push_static(registry, "static:1")

    url = with_tokens(serve, registry, rule=lambda request: request.path == "/v2/" and (status, {}, b""))

    deploy(tenant, f"{url}/static:1")


def test_a_token_server_may_hang_up_once(tenant, registry, serve):
    push_static(registry, "static:1")
    calls = itertools.count()

    def hang_up(request):
        if "/token" in request.path and next(calls) == 0:
            raise ConnectionAbortedError

    deploy(tenant, with_tokens(serve, registry, rule=hang_up) + "/static:1")


def test_a_challenge_is_followed_at_any_call_and_whenever_a_token_has_expired(tenant, registry, serve):
    push_static(registry, "static:1")
    used = {None}

    def is_valid(token):
        return token not in used and not used.add(token)

    url = with_tokens(serve, registry, is_valid, lambda request: request.path == "/v2/" and (200, {}, b"{}"))

    deploy(tenant, f"{url}/static:1")

    assert "login" in failure(tenant, with_tokens(serve, registry, is_valid=lambda _: False) + "/static:1")


def test_a_server_that_a_registry_redirects_to_cannot_ask_for_its_password(tenant, serve):
    heard = []

    def asks(request):
        heard.append(request.headers["Authorization"])
        return 401, {"WWW-Authenticate": f'Bearer realm="http://{elsewhere}/token"'}, b""

    elsewhere = serve(asks)
    address = serve(lambda request: (307, {"Location": f"http://{elsewhere}{request.path}"}, b""))
    tenant.connect("secretsmanager").create_secret(
        Name=f"lanternfish/registries/{address.replace(':', '/')}",
        SecretString=json.dumps({"username": "shop", "password": "hunter2"}),
    )

    assert "login" in failure(tenant, f"http://{address}/static:1")
    assert set(heard) == {None}


@pytest.mark.parametrize("part", ["/manifests/sha256:", "/blobs/"])
def test_a_manifest_or_configuration_that_does_not_match_its_digest_is_refused(part, tenant, registry, serve):
    push_static(registry, "static:1")

    def answer(request):
        headers = {"Accept": request.headers["Accept"]}
        body = registry.call("GET", f"http://{registry.address}{request.path}", headers=headers).data
        return 200, {}, body + b" " * (part in request.path)

    assert "digest" in failure(tenant, f"http://{serve(answer)}/static@{registry.last['digest']}")


def test_a_registrys_self_signed_certificate_serves_once_it_is_trusted(tenant, start_registry, tmp_path):
    certificate = make_certificate(tmp_path, GRANTED, is_authority=True)
    uri = push_static(start_registry(5444, certificate=certificate), "till:1")
    trusted = {"certificate": certificate.read_text().split("-----BEGIN PRIVATE")[0]}
    assert "certificate" in failure(tenant, uri)

    tenant.connect("secretsmanager").create_secret(
        Name=f"lanternfish/registries/{GRANTED}/5444", SecretString=json.dumps(trusted)
    )

    deploy(tenant, uri)


def test_a_private_registry_takes_a_secret_which_a_limited_key_cannot_borrow(
    tenant, start_registry, tmp_path
):
    certificate = make_certificate(tmp_path, GRANTED)
    registry = start_registry(5443, certificate=certificate, login="shop:hunter2", htpasswd=HTPASSWD)
    uri, payroll = push_static(registry, "till:1"), push_static(registry, "payroll:1")
    secrets, name = tenant.connect("secretsmanager"), f"lanternfish/registries/{GRANTED}/5443"
    login = {"username": "shop", "certificate": certificate.read_text().split("-----BEGIN PRIVATE")[0]}

    assert "certificate" in failure(tenant, uri)
    secrets.create_secret(Name=name, SecretString=json.dumps(login | {"password": "wrong"}))
    assert "login" in failure(tenant, uri)
    secrets.put_secret_value(SecretId=name, SecretString=json.dumps(login | {"password": "hunter2"}))
    deploy(tenant, uri)
    assert tenant.invoke().result

    key = tenant.cli("key", "create", "--may", "deploy", "--function", "sample", "--json").stdout
    key = Tenant(tenant.cluster, json.loads(key) | {"name": tenant.name})
    key.client.update_function_code(**SAMPLE, ImageUri=push_static(registry, "till:2", Env=["NEW=1"]))
    with refused(403, "AccessDeniedException"):
        key.client.update_function_code(**SAMPLE, ImageUri=payroll)


def test_a_hostile_or_damaged_layer_is_refused(tenant, registry, tmp_path):
    bomb = tarfile.TarInfo("bomb")
    bomb.size = 2001 << 20
    for layer, complaint in [
        (layer_of({"../escaped": ""}), "leads out"),
        (layer_of({"stolen": (tarfile.LNKTYPE, __file__)}), "no file of the image"),
        (gzip.compress(bomb.tobuf() + bytes(1 << 20)), "has over"),
        (b"not an archive" * 100, "tar archive"),
    ]:
        assert complaint in failure(tenant, push_static(registry, "static:bad", layer))

    honest = gzip.decompress(layer_of({"price": "100 cents"}))
    uri, digest = push_static(registry, "static:bad", honest), describe(honest)["digest"][7:]
    (stored,) = registry.folder.rglob(f"{digest}/data")
    stored.write_bytes(honest.replace(b"100 cents", b"001 cents"))
    assert "digest" in failure(tenant, uri)

    links = {name: (tarfile.SYMTYPE, str(tmp_path)) for name in ("etc", "run", "proc", "tmp", "opt")}
    deploy(
        tenant,
        push_static(registry, "static:links", layer_of({"out": links["etc"], "out/escaped": ""} | links)),
    )
    assert tenant.invoke().result
    assert os.listdir(tmp_path) == []


def test_a_zips_settings_and_an_images_do_not_mix(tenant, registry):
    uri = push_static(registry, "static:1")
    deploy(tenant, uri)
    tenant.deploy("zip", code=returning(1))
    client = tenant.client

    for call in (
        lambda: create(tenant, uri, "new", Runtime="python3.13"),
        lambda: create(tenant, uri, "new", SnapStart={"ApplyOn": "PublishedVersions"}),
        lambda: create(tenant, uri, "new", PackageType="Zip", Runtime="provided.al2023"),
        lambda: create(tenant, f"{registry.address}/static:missing", "new"),
        lambda: create(tenant, "Not a URI", "new"),
        lambda: client.update_function_code(**SAMPLE, ZipFile=returning(1)),
        lambda: client.update_function_code(FunctionName="zip", ImageUri=uri),
        lambda: client.update_function_configuration(FunctionName="zip", ImageConfig={"Command": ["a"]}),
    ):
        with refused(*INVALID):
            call()


def test_a_backup_brings_an_image_to_a_cluster_that_cannot_pull_it(machine, own_cluster, registry, tmp_path):
    old, new = own_cluster("--workers", 1), own_cluster("--workers", 1)
    tenant = old.new_tenant()
    old.cli("tenant", "grant", tenant.name, GRANTED)
    deploy(tenant, push_static(registry, "gone:1", Env=["GREETING=restored"]))
    shutil.rmtree(next(registry.folder.rglob("repositories/gone")))

    old.cli("backup", tmp_path / "backup")
    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")

    restored = Tenant(new, vars(tenant))
    assert restored.invoke().result["greeting"] == "restored"


def test_a_slow_pull_outlasts_its_call_and_its_control_node(cluster, tenant, registry, serve):
    slow, is_released = layer_of({"slow": ""}), threading.Event()

    def answer(request):
        if describe(slow)["digest"] in request.path:
            is_released.wait()
        return redirect_to(registry, request)

    address = serve(answer)
    push_static(registry, "static:slow", slow, Env=["GREETING=2"])
    push_static(registry, "static:broken", slow, layer_of({"../escaped": ""}))
    for name in "sample", "kept":
        deploy(tenant, push_static(registry, "static:old", Env=["GREETING=1"]), name)
    update = tenant.client.update_function_code
    calls = [
        lambda: create(tenant, f"{address}/static:slow", "new"),
        lambda: update(**SAMPLE, ImageUri=f"{address}/static:slow", Publish=True),
        lambda: update(FunctionName="kept", ImageUri=f"{address}/static:broken"),
    ]

    def greeting(name):
        return tenant.invoke(name).result["greeting"]

    states = [(it["State"], it["LastUpdateStatus"]) for it in at_once(3, lambda index: calls[index]())]
    assert states == [("Pending", "InProgress"), ("Pending", "InProgress"), ("Active", "InProgress")]
    assert greeting("sample") == "1"
    assert create(tenant, f"{registry.address}/static:old", "stored")["State"] == "Active"
    for call in (
        lambda: greeting("new"),
        lambda: greeting("sample:1"),
        lambda: tenant.client.publish_version(**SAMPLE),
    ):
        with refused(409, "ResourceConflictException"):
            call()

    for node in cluster.kill_all("control"):
        eventually(lambda node=node: cluster.cli("node", "start", node["name"], check=False).returncode == 0)
        cluster.until_ready(node["name"])
    is_released.set()

    ends = [settled(tenant, name)["LastUpdateStatus"] for name in ("new", "sample", "kept")]
    assert ends == ["Successful", "Successful", "Failed"]
    assert [greeting(name) for name in ("new", "sample", "sample:1", "kept")] == ["2", "2", "2", "1"]
    changed = tenant.client.update_function_configuration(FunctionName="kept", Timeout=9)
    assert changed["LastUpdateStatus"] == "Successful"


@pytest.mark.parametrize("folder", ["/app/shop", "/tmp/shop"])
def test_a_working_directory_that_no_layer_holds_is_made(folder, tenant, registry):
    deploy(tenant, push_static(registry, "static:workdir", WorkingDir=folder, Env=["GREETING=1"]))

    assert tenant.invoke().result["greeting"] == "1"


def test_an_etc_that_is_a_link_keeps_its_files(tenant, registry):
    files = {
        "etc": (tarfile.SYMTYPE, "/settings"),
        "settings/shop.conf": "open",
        "var/task/app.py": LOOKS_AROUND,
    }
    deploy(
        tenant, registry.push("aws:linked", *aws_layers(), layer_of(files), Cmd=["app.handler"], **AWS_CONFIG)
    )

    assert tenant.invoke(event={"at": "open('/etc/shop.conf').read()"}).result == "open"


def test_a_pull_outlasts_a_registrys_error_and_a_suspension(cluster, tenant, registry, serve):
    layer, fetches = layer_of({"flaky": ""}), itertools.count()
    is_fetching, is_resumed = threading.Event(), threading.Event()

    def answer(request):
        fetch = next(fetches) if describe(layer)["digest"] in request.path else None
        if fetch == 0:
            return 503, {}, b""
        if fetch == 1:
            is_fetching.set()
            request.rfile.read(1)  # It returns when the suspension has ended the connection.
            cluster.cli("tenant", "resume", tenant.name)
            is_resumed.set()
        return redirect_to(registry, request)

    push_static(registry, "static:flaky", layer)
    create(tenant, f"{serve(answer)}/static:flaky")
    eventually(is_fetching.is_set)
    cluster.cli("tenant", "suspend", tenant.name)
    eventually(is_resumed.is_set)

    assert settled(tenant)["State"] == "Active"


def test_a_node_whose_clock_is_ahead_does_not_take_over_a_pull(cluster, tenant, registry, serve):
    layer, fetches, is_released = layer_of({"skewed": ""}), [], threading.Event()

    def answer(request):
        if describe(layer)["digest"] in request.path:
            fetches.append(request.path)
            is_released.wait()
        return redirect_to(registry, request)

    other = cluster.nodes("control")[-1]["name"]
    push_static(registry, "static:skewed", layer)
    cluster.cli("node", "stop", other)
    try:
        assert create(tenant, f"{serve(answer)}/static:skewed")["State"] == "Pending"
        restart_with_clock(cluster, other, 50)
        time.sleep(6)  # Nothing shows when it has looked for leases that have expired, as it does every 2 s.
        is_released.set()

        assert settled(tenant)["State"] == "Active"
        assert len(fetches) == 1
    finally:
        is_released.set()
        cluster.cli("node", "restart", other)
        cluster.until_ready(other)


def test_a_node_that_has_lost_its_lease_cannot_fail_the_pull(cluster, tenant, registry, serve):
    layer, turns, answered = layer_of({"paused": ""}), [], []

    def answer(request):
        if describe(layer)["digest"] not in request.path:
            return redirect_to(registry, request)
        turns.append(turn := threading.Event())
        turn.wait()
        answered.append(turn)
        return (404, {}, b"") if turn is turns[0] else redirect_to(registry, request)

    def is_pulling(node):
        return "pull" in run("ps", "-L", "-o", "comm=", "-p", node["pid"]).stdout.split()

    push_static(registry, "static:paused", layer)
    create(tenant, f"{serve(answer)}/static:paused")
    eventually(lambda: turns)
    (puller,) = filter(is_pulling, cluster.nodes("control"))
    cluster.signal(puller, signal.SIGSTOP)
    try:
        eventually(lambda: len(turns) > 1, within=120)
        turns[0].set()
        eventually(lambda: answered)
    finally:
        cluster.signal(puller, signal.SIGCONT)
    eventually(lambda: not is_pulling(puller) or len(turns) > 2)
    cluster.until_ready(puller["name"])
    time.sleep(5)  # Nothing shows when it has tried to record its failure.

    def has_ended():
        for turn in turns:
            turn.set()
        return tenant.client.get_function_configuration(**SAMPLE)["State"] != "Pending"

    eventually(has_ended)
    assert settled(tenant)["State"] == "Active"


def test_publishing_after_a_failed_pull_gives_the_image_that_latest_runs(tenant, registry, serve):
    broken, is_released = layer_of({"../escaped": "late"}), threading.Event()

    def answer(request):
        if describe(broken)["digest"] in request.path:
            is_released.wait()
        return redirect_to(registry, request)

    deploy(tenant, push_static(registry, "static:old", Env=["GREETING=1"]))
    push_static(registry, "static:late", broken)
    tenant.client.update_function_code(**SAMPLE, ImageUri=f"{serve(answer)}/static:late", Publish=True)
    is_released.set()
    wanted = settled(tenant)["CodeSha256"]

    version = tenant.client.publish_version(**SAMPLE, CodeSha256=wanted)

    assert (version["CodeSha256"], version["State"]) == (wanted, "Active")
    assert tenant.client.publish_version(**SAMPLE)["Version"] == version["Version"]


@pytest.mark.parametrize(
    "files",
    [
        {"run": (tarfile.SYMTYPE, "/state"), "state/shop": "open"},
        {"run/shop": "open", "null": (tarfile.CHRTYPE, ""), "twin": (tarfile.LNKTYPE, "null")},
    ],
)
def test_an_image_may_link_its_run_folder_or_a_device(files, tenant, registry):
    layer = layer_of(files | {"var/task/app.py": LOOKS_AROUND})
    deploy(tenant, registry.push("aws:unusual", *aws_layers(), layer, Cmd=["app.handler"], **AWS_CONFIG))

    assert tenant.invoke(event={"at": "open('/run/shop').read()"}).result == "open"


def test_an_image_can_write_to_a_run_folder_that_is_a_link_to_tmp(tenant, registry):
    layer = layer_of({"run": (tarfile.SYMTYPE, "/tmp"), "var/task/app.py": LOOKS_AROUND})
    deploy(tenant, registry.push("aws:writable", *aws_layers(), layer, Cmd=["app.handler"], **AWS_CONFIG))

    assert tenant.invoke(event={"at": "os.mkdir('/run/shop') or os.listdir('/tmp')"}).result == ["shop"]


def test_an_image_with_an_old_glibc_can_open_its_output_and_meminfo(tenant, registry):
    require("micromamba")
    deploy(tenant, registry.push("old:1", old_glibc_layer(), Entrypoint=["/main"]), MemorySize=128)

    assert "exited without providing a reason" in tenant.invoke().error["errorMessage"]
    eventually(lambda: "MemTotal: 131072 kB" in tenant.cli("logs", "sample").stdout)


def deploy_without_our_library(tenant, registry):
    """So it is with musl, and in a static program."""
    layer = layer_of({"etc/ld.so.preload": "", "var/task/app.py": LOOKS_AROUND})
    deploy(tenant, registry.push("aws:bare", *aws_layers(), layer, Cmd=["app.handler"], **AWS_CONFIG))


def test_an_image_that_does_not_load_our_library_can_open_its_output(tenant, registry):
    deploy_without_our_library(tenant, registry)

    assert tenant.invoke(event={"at": "open('/dev/stderr', 'w').write('warned\\n')"}).result == 7
    eventually(lambda: {"looked", "warned"} <= set(tenant.cli("logs", "sample").stdout.split()))


@known_bug("old_images_cannot_open_their_output")
def test_and_it_can_open_meminfo(tenant, registry):
    deploy_without_our_library(tenant, registry)

    answer = tenant.invoke(event={"at": "open('/proc/meminfo').read(8)"})

    symptom("FileNotFoundError" in str(answer.payload), answer.payload)
    assert answer.result == "MemTotal"


JAVA_GOES_LIVE = known_bug("deploy_puts_java_without_its_jar_live")


@pytest.mark.parametrize(
    "files",
    [{}, pytest.param({"etc/ld.so.preload": ""}, marks=JAVA_GOES_LIVE)],
    ids=["with our library", "without it, as with musl"],
)
def test_an_images_java_handler_that_cannot_be_loaded_never_goes_live(files, tenant, registry, tmp_path):
    # That class has no constructor without arguments.
    config = {"Entrypoint": ["/var/runtime/bootstrap"], "Env": ["_HANDLER=java.io.File::getName"]}
    uri = registry.push("java:1", *aws_java_layers(), layer_of(files), **config)
    project = f'name = "till"\nimage = "{uri}"\nalias = "live"\ntimeout_s = 60\nmemory_mb = 512\n'
    (tmp_path / "lanternfish.toml").write_text(project)

    deployed = tenant.cli("deploy", tmp_path, check=False)

    cause = "no public zero-argument constructor"
    symptom(deployed.returncode == 0 and cause in str(tenant.invoke("till:live").payload), "it went live")
    assert cause in deployed.stderr


def test_deploying_an_image_again_stores_the_parts_that_the_bucket_has_lost(tenant, registry):
    before, uri = stored_zips(tenant.cluster), push_static(registry, "shop/mended:1")
    deploy(tenant, uri)
    parts = stored_zips(tenant.cluster) - before
    for part in parts:
        part.unlink()

    deploy(tenant, uri, "again")

    assert parts and parts <= stored_zips(tenant.cluster)

    sound = (part := parts.pop()).read_bytes()
    part.write_bytes(sound[::-1])
    deploy(tenant, uri, "once-more")
    assert part.read_bytes() == sound

    # Now only a published version has it.
    for name in "again", "once-more":
        tenant.client.delete_function(FunctionName=name)
    tenant.client.publish_version(**SAMPLE)
    other = push_static(registry, "shop/mended:2", layer_of({"other": ""}))
    tenant.client.update_function_code(**SAMPLE, ImageUri=other)
    assert settled(tenant, "sample")["LastUpdateStatus"] == "Successful"
    part.write_bytes(sound[::-1])
    deploy(tenant, uri, "rolled-back")
    assert part.read_bytes() == sound
