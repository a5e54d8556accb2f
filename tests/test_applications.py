"""Real applications with pinned packages, unmodified, in every version of their language."""

import json
import sys

import pytest
from harness import ROOT, SAMPLE, browse, eventually, open_url, require, zip_of
from harness.code import JAVAS, NODES, PYTHONS, build
from harness.events import json_lines


def pip_install(runtime):
    wheels = f"--python-version={runtime.removeprefix('python')} --only-binary=:all: --no-compile --no-deps"
    platforms = "--platform=manylinux_2_28_x86_64 --platform=manylinux2014_x86_64"
    return [sys.executable, *f"-m pip install --target=. -r requirements.txt {wheels} {platforms}".split()]


def python_application(runtime):
    return build("python", runtime, pip_install(runtime))


def check_web_application(tenant, runtime, files):
    tenant.deploy_with_snap_start(runtime=runtime, code=zip_of(files), Handler="web.handler", MemorySize=512)
    tenant.client.create_alias(**SAMPLE, Name="live", FunctionVersion="1")
    url = open_url(tenant.client, **SAMPLE, Qualifier="live")

    answer = browse("POST", url + "shows/hamlet", '{"seats": 2}', {"Content-Type": "application/json"})

    assert (answer.status, answer.json()) == (200, {"show": "hamlet", "seats": 2})
    assert (
        tenant.client.get_function_configuration(FunctionName="sample:1")["SnapStart"]["OptimizationStatus"]
        == "On"
    )
    (sold,) = eventually(
        lambda: [line for line in json_lines(tenant, "logs", "sample") if "sold" in line["message"]]
    )
    assert json.loads(sold["message"])["function_request_id"] == sold["request_id"]


@pytest.mark.parametrize("runtime", PYTHONS)
def test_fastapi_with_powertools(runtime, tenant):
    files = {
        path: content
        for path, content in python_application(runtime).items()
        if not path.startswith(("pandas", "numpy"))
    }
    check_web_application(tenant, runtime, files)


@pytest.mark.parametrize("runtime", NODES)
def test_express_with_powertools(runtime, tenant):
    require("npm")
    check_web_application(tenant, runtime, build("node", "node", "npm ci --no-audit --no-fund".split()))


@pytest.mark.parametrize("runtime, probe", [("python3.13", "probe.py"), ("nodejs22.x", "probe.js")])
@pytest.mark.parametrize("accepts_clock", [True, False])
def test_the_labs_checkout_is_cloned_and_with_its_stopwatch_accepted_is_primed(
    runtime, probe, accepts_clock, tenant
):
    require("npm")
    handlers, language = ROOT / "crates/lab/handlers", "node" if "node" in runtime else "python"
    install = "npm ci --no-audit --no-fund".split() if language == "node" else pip_install(runtime)
    files = build(handlers / "checkout" / language, f"checkout-{language}", install)
    files["priming-event.json"] = (handlers / "checkout/priming-event.json").read_bytes()
    variables = dict.fromkeys(["PROBE_STAMP", "ORDERS_ACCESS_KEY_ID", "ORDERS_SECRET_ACCESS_KEY"], "1")
    if accepts_clock:
        own = "clock:probe.js,clock:checkout.js" if language == "node" else "clock:probe,clock:checkout"
        variables["LANTERNFISH_ACCEPTED_DRAWS"] = own
    code = zip_of(files | {probe: (handlers / probe).read_bytes(), "stamp": "1"})
    settings = {"Handler": "checkout.handler", "MemorySize": 256, "Environment": {"Variables": variables}}

    tenant.deploy_with_snap_start(runtime=runtime, code=code, **settings)

    version = tenant.client.get_function_configuration(FunctionName="sample:1")
    assert version["SnapStart"]["OptimizationStatus"] == "On"
    if accepts_clock:
        assert version.get("StateReason") is None
        eventually(lambda: "Primed with" in tenant.cli("logs", "sample").stdout)
    else:
        assert "priming would have prevented cloning: it read the clock" in version["StateReason"]


@pytest.mark.parametrize("runtime", PYTHONS)
def test_pandas_and_psutil(runtime, tenant):
    tenant.deploy(
        runtime=runtime, code=zip_of(python_application(runtime)), Handler="report.handler", MemorySize=2048
    )
    sales = [{"show": "hamlet", "seats": 2}, {"show": "hamlet", "seats": 3}]
    assert tenant.invoke(event={"sales": sales}).result == {"sales": {"hamlet": 5}, "mb": 2048, "cpus": 2}


def test_each_clone_has_its_own_generator_of_numpys(tenant):
    source = """import os, numpy.random as random
AT_IMPORT = {}
def handler(event, context):
    return os._exit(1) if event else [os.getpid() == 4, str(AT_IMPORT), random.random()]"""
    # With how many values two sandboxes have, at import and in the handler.
    cases = {
        "unused": ("None", 1, 2),
        "drawn": ("random.random()", 2, 2),
        "state": ("random.get_state()", 2, 2),
        "entropy": ("random.get_bit_generator().seed_seq.entropy", 2, 2),
        "seeded": ("random.seed(7)", 1, 1),
    }
    files = {path: it for path, it in python_application("python3.13").items() if path.startswith("numpy")}
    code = zip_of(files | {f"{name}.py": source.format(case[0]) for name, case in cases.items()})
    tenant.deploy(runtime="python3.13", code=code, Handler="unused.handler", MemorySize=512)
    template = lambda: tenant.http("GET", "/lanternfish/v1/functions/sample/template").json()  # noqa: E731

    def values_of_new_clone():
        is_clone, *values = tenant.invoke(event={}).result
        tenant.invoke(event={"exit": 1})
        return is_clone and values

    for name, (_, *counts) in cases.items():
        tenant.client.update_function_configuration(**SAMPLE, Handler=f"{name}.handler")
        eventually(lambda: template()["state"] == "ready")
        assert (template()["ended_by"] or "unused.py:2").startswith(f"{name}.py:2")
        first, second = eventually(values_of_new_clone), eventually(values_of_new_clone)

        assert [len(set(pair)) for pair in zip(first, second, strict=True)] == counts, name


@pytest.mark.parametrize("runtime", JAVAS)
def test_netty(runtime, tenant):
    require("javac")
    copy = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
    files = build(
        "java",
        "java",
        ["mvn", "-q", "-B", copy, "-DoutputDirectory=lib"],
        "javac -cp lib/* Echo.java".split(),
    )
    tenant.deploy(
        runtime=runtime, code=zip_of(files), Handler="Echo::handleRequest", MemorySize=512, Timeout=60
    )

    for transport in "nio", "epoll":
        answer = tenant.invoke(event={"text": "hello", "transport": transport}).result
        assert answer == {
            "echo": "hello",
            "java": int(runtime[4:]),
            "cpus": 1,
            "heapFits": True,
            "trustsSome": True,
        }
