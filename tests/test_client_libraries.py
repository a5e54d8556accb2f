"""Tracing and database libraries that start threads or connect during init, with pinned packages and real receivers.

As in test_network.py, the cluster is in one network namespace, and Redis and the collector are in another.
"""

import functools
import json
import os
import subprocess
import sys
from contextlib import ExitStack

import pytest
import urllib3
from harness import ROOT, SAMPLE, at_once, eventually, require, run, skip_unless, zip_of
from harness.code import build
from harness.netns import bring_up, in_new_network

pytestmark = pytest.mark.xdist_group("client-libraries")

MACHINE, SERVICES = "203.0.113.1", "203.0.113.80"
COLLECTOR = f"http://{SERVICES}:4318"
# Each of these is left out of the zips of the setups that don't use it.
LARGE_PACKAGES = {
    "datadog": ("ddtrace",),
    "otel_grpc": ("grpc",),
    "postgres_pool": ("psycopg",),
    "xray": ("aws_",),
    "redis.mjs": ("node_modules/@redis",),
    "otel.mjs": ("node_modules/@opentelemetry",),
    "otel_queued.mjs": ("node_modules/@opentelemetry",),
}


@functools.cache
def python_files():
    wheels = "--python-version=3.13 --only-binary=:all: --no-compile --no-deps"
    platforms = "--platform=manylinux_2_28_x86_64 --platform=manylinux2014_x86_64"
    pip = f"-m pip install --target=. -r requirements.txt {wheels} {platforms}"
    return build("python_clients", "python_clients", [sys.executable, *pip.split()])


@functools.cache
def node_files():
    require("npm")
    install = "npm ci --ignore-scripts --no-audit --no-fund"
    bundle = "npx esbuild ioredis.mjs redis.mjs --bundle --minify --platform=node --outdir=bundled"
    files = build("node_clients", "node_clients", install.split(), bundle.split())
    return {path: files[path] for path in files if not path.endswith((".map", ".ts", ".md", "/esbuild"))}


@pytest.fixture(scope="module")
def cluster(module_cluster, tmp_path_factory):
    skip_unless(os.geteuid() == 0, "making network namespaces needs root")
    require("redis-server")
    # Packages can't be downloaded from the new namespace.
    at_once(2, lambda index: [python_files, node_files][index]())
    certificate, key = (tmp_path_factory.mktemp("tls") / name for name in ("certificate.pem", "key.pem"))
    request = f"req -x509 -newkey rsa:2048 -nodes -subj /CN=collector -addext subjectAltName=IP:{SERVICES}"
    run("openssl", *request.split(), "-out", certificate, "-keyout", key)

    with in_new_network(), ExitStack() as servers:
        with in_new_network() as machine:
            run("ip", "link", "add", "services", "type", "veth", "peer", "uplink", "netns", machine)
            bring_up("services", [SERVICES])
            command = ["node", ROOT / "tests/harness/collector.cjs", certificate, key]
            collector = servers.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            redis = ["redis-server", "--protected-mode", "no", "--save", ""]
            servers.callback(servers.enter_context(subprocess.Popen(redis, stdout=subprocess.DEVNULL)).kill)
        bring_up("uplink", [MACHINE])
        assert collector.stdout.readline() == b"serving\n"
        eventually(lambda: run("redis-cli", "-h", SERVICES, "ping", check=False).stdout == "PONG\n")
        # With one worker, all of a version's clones come from one template.
        yield module_cluster("--workers", 1, "--partitions", 1, env={"SSL_CERT_FILE": str(certificate)})


def times_collected(text):
    return urllib3.request("GET", f"{COLLECTOR}/count/{text}").json()


def times_in_redis(key):
    return int(run("redis-cli", "-h", SERVICES, "get", key).stdout.strip() or 0)


def deploy(tenant, setup, priming_event=None, accepted_draws=""):
    """Returns the version's configuration once its template has been built, or has fallen back."""
    runtime, files = ("nodejs22.x", node_files()) if setup.endswith("js") else ("python3.13", python_files())
    unused = tuple(set().union(*LARGE_PACKAGES.values()).difference(LARGE_PACKAGES.get(setup, ())))
    files = {path: files[path] for path in files if not path.startswith(unused)}
    if priming_event:
        files["priming-event.json"] = json.dumps(priming_event)
    variables = {
        "SETUP": setup,
        "SERVICES": SERVICES,
        "COLLECTOR": COLLECTOR,
        "DD_TRACE_AGENT_URL": COLLECTOR,
        "LANTERNFISH_ACCEPTED_DRAWS": accepted_draws,
    }
    settings = {"MemorySize": 1024, "Timeout": 60, "Environment": {"Variables": variables}}
    tenant.deploy_with_snap_start(runtime=runtime, code=zip_of(files), **settings)
    return tenant.client.get_function_configuration(**SAMPLE, Qualifier="1")


def sell_in_several_sandboxes(tenant, count_of):
    """Checks that the IDs are distinct and that each has arrived. Returns the kinds of sandbox that made them."""
    event, answers = {"is_collected": count_of is times_collected}, []

    def invoke_more():
        answers.extend(at_once(4, lambda _: tenant.invoke(event=event, Qualifier="1").result))
        return len({answer["sandbox"] for answer in answers}) >= 3

    eventually(invoke_more)
    ids = [answer["id"] for answer in answers]
    assert len(set(ids)) == len(ids)
    assert not count_of or all(map(count_of, ids))
    return {answer["kind"] for answer in answers}


@pytest.mark.parametrize("setup", ["otel_http", "otel_grpc", "datadog"])
def test_a_tracer_with_threads_falls_back_and_loses_no_span(tenant, setup):
    version = deploy(tenant, setup)

    assert "started a thread" in version["StateReason"]
    assert sell_in_several_sandboxes(tenant, times_collected) == {"on-demand"}
    assert times_collected(f"import-of-{setup}") >= 1


@pytest.mark.parametrize(
    "setup, count_of, accepted_draws",
    [
        ("xray", None, ""),
        ("connected_http", times_collected, "connected_http"),
        ("http.mjs", times_collected, ""),
        ("otel.mjs", times_collected, "@opentelemetry/sdk-trace"),
    ],
)
def test_a_client_with_an_idle_http_connection_or_a_udp_socket_is_cloned(
    tenant, setup, count_of, accepted_draws
):
    version = deploy(tenant, setup, accepted_draws=accepted_draws)

    assert version.get("StateReason") is None
    assert sell_in_several_sandboxes(tenant, count_of) == {"snap-start"}


@pytest.mark.parametrize(
    "setup, count_of",
    [("redis_hooks", times_in_redis), ("ioredis_hooks.mjs", times_in_redis), ("otel_hooks", times_collected)],
)
def test_hooks_let_any_other_client_be_cloned(tenant, setup, count_of):
    version = deploy(tenant, setup, accepted_draws="redis")  # Python's draws a label for its pool's metrics.

    assert version.get("StateReason") is None
    assert sell_in_several_sandboxes(tenant, count_of) == {"snap-start"}


@pytest.mark.parametrize("setup", ["connected_redis", "ioredis.mjs"])
def test_no_clone_inherits_a_redis_client_that_priming_used(tenant, setup):
    """It could have a command to send again, or be set to give up when its connection closes."""
    version = deploy(tenant, setup, priming_event={"is_collected": False}, accepted_draws="*")

    assert sell_in_several_sandboxes(tenant, times_in_redis) == {"on-demand"}, version


def test_the_spans_that_priming_queued_in_node_are_sent_once(tenant):
    version = deploy(
        tenant, "otel_queued.mjs", {"is_collected": False}, accepted_draws="@opentelemetry/sdk-trace"
    )

    assert version.get("StateReason") is None
    assert sell_in_several_sandboxes(tenant, times_collected) == {"snap-start"}
    assert times_collected("span-of-priming") == 1


@pytest.mark.parametrize(
    "setup, count_of, library, hook",
    [
        ("postgres_pool", None, "in psycopg_pool. ", "snapshot_restore_py.register_before_snapshot("),
        ("connected_redis", times_in_redis, "in redis. ", "snapshot_restore_py.register_before_snapshot("),
        ("ioredis.mjs", times_in_redis, "in ioredis. ", "lanternfish.registerBeforeSnapshot("),
        (
            "bundled/ioredis.js",
            times_in_redis,
            "in bundled/ioredis.js:",
            "lanternfish.registerBeforeSnapshot(",
        ),
        ("pino.mjs", None, "in pino. ", "lanternfish.registerBeforeSnapshot("),
        ("redis.mjs", times_in_redis, "in @redis/client. ", "lanternfish.registerBeforeSnapshot("),
        ("bundled/redis.js", times_in_redis, "in bundled/redis.js:", "lanternfish.registerBeforeSnapshot("),
    ],
)
def test_any_other_client_falls_back_and_is_named_with_a_hook(tenant, setup, count_of, library, hook):
    reason = deploy(tenant, setup)["StateReason"]

    assert sell_in_several_sandboxes(tenant, count_of) == {"on-demand"}
    assert library in reason and hook in reason
    eventually(lambda: reason.partition(": ")[2] in tenant.cli("logs", "sample").stdout)
