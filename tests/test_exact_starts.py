"""With no setting, a version's sandboxes are forks of a template that has run as much of its import as is the same in all.

crates/sandbox/tests/lifecycle/exact_starts compares such forks with fresh processes.
"""

import json
import re
from datetime import UTC, datetime

import pytest
from harness import SAMPLE, at_once, eventually, known_bug, scenes, symptom, zip_of
from harness.code import PYTHONS

CHECKOUT = """
import os, time, uuid
import boto3
ID = str(uuid.uuid4())
functions = boto3.client("lambda")
print("loading")
{rest}
def handler(event, context):
    time.sleep(0.3)
    return [ID, context.log_stream_name, os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"], os.getpid()]
"""
NODE_CHECKOUT = """const { LambdaClient, InvokeCommand } = require("@aws-sdk/client-lambda");
console.log("loading");
const ID = crypto.randomUUID();
const call = new InvokeCommand({ FunctionName: "counter", Payload: JSON.stringify(ID) });
const called = new LambdaClient({}).send(call);
exports.handler = async () => {
  await Promise.all([called, require("timers/promises").setTimeout(300)]);
  return [ID, process.env.AWS_LAMBDA_INITIALIZATION_TYPE, process.pid];
};
"""
CLONE_PID = 4


def checkout(rest=""):
    return zip_of({"index.py": CHECKOUT.format(rest=rest)})


def template_of(tenant, function="sample"):
    return tenant.http("GET", f"/lanternfish/v1/functions/{function}/template").json()


def ready_template(tenant, function="sample"):
    eventually(lambda: template_of(tenant, function)["state"] == "ready")
    return template_of(tenant, function)


def logged(tenant, function):
    lines = tenant.cli("logs", function, "--json").stdout.splitlines()
    return [json.loads(line)["message"] for line in lines]


@pytest.mark.parametrize("runtime", PYTHONS)
def test_an_idle_functions_first_sandbox_is_a_clone_with_its_own_id(tenant, runtime):
    tenant.deploy(runtime=runtime, code=checkout(), MemorySize=256)

    template = ready_template(tenant)
    assert template["ended_by"] is None and "all of the import" in template["summary"]
    assert logged(tenant, "sample") == []
    assert tenant.invoke().result[2:] == ["on-demand", CLONE_PID]
    answers = at_once(4, lambda _: tenant.invoke().result)
    assert len({it[0] for it in answers}) == len({it[1] for it in answers}) > 1


@pytest.mark.parametrize("log_format", ["Text", "JSON"])
def test_a_line_that_a_shared_import_logs_has_its_own_sandboxs_time(tenant, log_format):
    source = "import logging\nlogging.error('loading')\ndef handler(event, context): pass"
    tenant.deploy(code=zip_of({"index.py": source}), LoggingConfig={"LogFormat": log_format})
    assert ready_template(tenant)["ended_by"] is None
    built = datetime.now(UTC)

    tenant.invoke()

    [line] = eventually(lambda: logged(tenant, "sample"))
    stamp = datetime.fromisoformat(re.search(r"\d{4}-[^Z]*Z", str(line))[0])
    precision_us = 1000 if log_format == "Text" else 1_000_000
    assert (
        built.replace(microsecond=built.microsecond // precision_us * precision_us)
        <= stamp
        <= datetime.now(UTC)
    )


def test_an_imports_call_is_made_once_by_each_sandbox_and_never_by_a_template(tenant):
    tenant.deploy("counter", code=zip_of({"index.py": "def handler(event, context): print(event)"}))
    call = "functions.invoke(FunctionName='counter', Payload=f'\"{ID}\"')"
    tenant.deploy(code=checkout(call), MemorySize=256, Publish=True)

    for function in "sample", "sample:1":
        assert ready_template(tenant, function)["ended_by"].startswith("index.py:7")
    ids = {it[0] for it in at_once(3, lambda _: tenant.invoke("sample:1").result)}

    eventually(lambda: ids <= set(logged(tenant, "counter")))
    # A sandbox may also have been started ahead of need.
    sandboxes = lambda: logged(tenant, "sample").count("loading")  # noqa: E731
    eventually(lambda: len(set(calls := logged(tenant, "counter"))) == len(calls) == sandboxes())


def test_a_node_imports_call_is_made_once_by_each_sandbox_and_never_by_a_template(tenant):
    tenant.deploy("counter", code=zip_of({"index.py": "def handler(event, context): print(event)"}))
    tenant.deploy(runtime="nodejs22.x", code=zip_of({"index.js": NODE_CHECKOUT}), MemorySize=256)

    assert ready_template(tenant)["ended_by"] == "before the first use of the ID from index.js:3"
    assert logged(tenant, "sample") == logged(tenant, "counter") == []
    first = tenant.invoke().result
    assert first[1:] == ["on-demand", CLONE_PID]
    ids = {it[0] for it in [first, *at_once(3, lambda _: tenant.invoke().result)]}

    eventually(lambda: ids <= set(logged(tenant, "counter")))
    calls = logged(tenant, "counter")
    assert len(ids) > 1 and len(set(calls)) == len(calls)


def test_nodes_snap_start_falls_back_to_an_exact_template(tenant):
    code = "const ID = Math.random(); exports.handler = async () => [ID, process.pid]"
    tenant.deploy_with_snap_start(runtime="nodejs22.x", code=zip_of({"index.js": code}))

    assert ready_template(tenant, "sample:1")["ended_by"] == "index.js:1, which draws a random number"
    assert tenant.invoke("sample:1").result[1] == CLONE_PID


def test_snap_start_names_every_obstacle_and_falls_back_to_an_exact_template(tenant):
    rest = "import signal, threading; STARTED = time.time(); signal.alarm(900)\n"
    rest += "threading.Thread(target=time.sleep, args=(900,), daemon=True).start()"
    tenant.deploy_with_snap_start(code=checkout(rest), MemorySize=256)

    version = tenant.client.get_function_configuration(**SAMPLE, Qualifier="1")
    assert version["SnapStart"]["OptimizationStatus"] == "Off"
    for obstacle in "started a thread", "set an alarm", "drew random values", "read the clock":
        assert obstacle in version["StateReason"]
    assert ready_template(tenant, "sample:1")["ended_by"].startswith("index.py:7")
    assert tenant.invoke("sample:1").result[2:] == ["on-demand", CLONE_PID]


def test_deploy_says_where_the_sharing_ends(tenant, tmp_path):
    settings = {"name": "sample", "runtime": "python3.13", "handler": "index.handler", "alias": "live"}
    settings |= {"timeout_s": 10, "memory_mb": 256}
    (tmp_path / "lanternfish.toml").write_text("".join(f"{key} = {it!r}\n" for key, it in settings.items()))
    (tmp_path / "index.py").write_text(CHECKOUT.format(rest="open('/dev/zero', 'w')"))
    tenant.cli("deploy", cwd=tmp_path)
    ready_template(tenant, "sample:1")

    said = tenant.cli("deploy", cwd=tmp_path).stdout

    assert "Each runs the rest, from index.py:7, which opens a file for writing." in said


@pytest.mark.parametrize(
    "trace", ["'LANTERNFISH_TEMPLATE' in open('/proc/self/environ').read()", "type(key) is bytes"]
)
def test_a_clone_shows_no_trace_of_its_template(tenant, trace):
    source = f"import multiprocessing\nkey = multiprocessing.current_process().authkey\nhandler = lambda *_: {trace}"
    tenant.deploy(code=zip_of({"index.py": source}))
    ready_template(tenant)

    assert tenant.invoke().result is False


@pytest.mark.parametrize("kind", ["default", "ordinary"])
def test_a_signal_for_the_runtimes_group_reaches_it(tenant, kind):
    source = """import os, signal
def handler(event, context):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.killpg(os.getpgrp(), signal.SIGTERM)
    return signal.SIGTERM in signal.sigpending()"""
    version = tenant.deploy_as(kind, code=zip_of({"index.py": source}))

    assert tenant.invoke(Qualifier=version).result is True


STILL_DIFFERS = known_bug("small_differences_of_clones")


@pytest.mark.parametrize("function", ["Date.now", pytest.param("Math.random", marks=STILL_DIFFERS)])
def test_a_node_clones_functions_are_nodes_own(tenant, function):
    source = f"exports.handler = async () => [process.pid, String({function})]"
    tenant.deploy_as("default", runtime="nodejs22.x", code=zip_of({"index.js": source}))

    pid, text = tenant.invoke().result
    if pid != CLONE_PID:
        pytest.skip("the invoke reached a worker that had no template yet")
    symptom("[native code]" not in text, text)
    assert text == f"function {function.split('.')[1]}() {{ [native code] }}"


@known_bug("timeout_includes_cold_start")
def test_a_cold_start_takes_none_of_a_handlers_time(tenant):
    source = "import time\ntime.sleep(2)\nhandler = lambda *_: time.sleep(2) or 1"

    for scene in scenes(tenant.cluster):
        name = f"cold-{scene.number}"
        tenant.deploy_without_templates(name, code=zip_of({"index.py": source}), Timeout=3)
        answer = scene.watch(tenant.invoke, name)

    symptom("Sandbox.Timedout" in str(answer.payload), answer.payload)
    assert answer.result == 1


@STILL_DIFFERS
def test_computing_just_before_date_now_is_not_repeated(tenant):
    source = """const { cpuUsage } = process;
let sum = 0;
for (let round = 0; round < 1e8; round++) sum = (sum * 31 + round) % 1000003;
Date.now();
exports.handler = async () => cpuUsage().user"""
    tenant.deploy_as("default", runtime="nodejs22.x", code=zip_of({"index.js": source}), Timeout=60)

    used_us = tenant.invoke().result

    symptom(used_us >= 150_000, f"the clone computed for {used_us} µs")
