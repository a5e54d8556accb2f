"""Every invoke has a trace ID, and real tracers find what they expect."""

import base64
import re
import sys

import pytest
from harness import INVOKE, SAMPLE, browse, eventually, open_url, zip_of
from harness.code import build
from harness.events import json_lines

ROOT_ID = "1-[0-9a-f]{8}-[0-9a-f]{24}"
PRINTS_TRACE = {
    "python3.11": {
        "index.py": """import os
def handler(*_): print(os.environ["_X_AMZN_TRACE_ID"]); return os.environ.get("TRACEPARENT", "")"""
    },
    "nodejs20.x": {
        "index.js": "exports.handler = async () => (console.log(process.env._X_AMZN_TRACE_ID), process.env.TRACEPARENT ?? '')"
    },
    "provided.al2023": {
        "bootstrap": r"""#!/bin/sh
api=http://$AWS_LAMBDA_RUNTIME_API/2018-06-01/runtime/invocation
while set -- $(curl -s -o /dev/null $api/next \
    -w '%header{lambda-runtime-aws-request-id} %header{lambda-runtime-trace-id} %header{traceparent}'); do
    echo "$2"; curl -s -o /dev/null $api/$1/response -d "\"$3\""
done"""
    },
}


def test_invokes_events_and_urls_each_get_a_trace_id_and_keep_their_callers(tenant, runtime):
    tenant.deploy(runtime=runtime, code=zip_of(PRINTS_TRACE[runtime]))
    url = open_url(tenant.client, **SAMPLE)
    root, parent = f"Root=1-5759e988-{'a' * 24}", f"00-{'b' * 32}-{'c' * 16}-01"

    assert tenant.http("POST", INVOKE, {}, {"X-Amzn-Trace-Id": root, "traceparent": parent}).json() == parent
    assert [tenant.invoke().result for _ in range(2)] == ["", ""]
    tenant.invoke(InvocationType="Event")
    browse("GET", url)

    lines = eventually(lambda: len(lines := json_lines(tenant, "logs", "sample")) == 5 and lines)
    roots = {
        re.fullmatch(f"(Root={ROOT_ID});Parent=[0-9a-f]{{16}};Sampled=0", it["message"])[1] for it in lines
    }
    assert len(roots) == 5 and root in roots


def traced(runtime):
    if "python" in runtime:
        packages = "aws-lambda-powertools==3.42.2 aws-xray-sdk==2.16.0 wrapt==2.5.2 sentry-sdk==3.1.0 certifi==2026.10.19.post1 typing-extensions==4.15.0"
        pip = f"-m pip install --target=. --python-version=3.13 --only-binary=:all: --no-compile --no-deps {packages}"
        return zip_of(build("tracers", "python_tracers", [sys.executable, *pip.split()]))
    files = build("tracers", "node_tracers", "npm ci --ignore-scripts --no-audit --no-fund".split())
    return zip_of({path: files[path] for path in files if not path.endswith((".map", ".ts"))})


@pytest.mark.parametrize("runtime", ["python3.13", "nodejs22.x", "nodejs24.x"])
def test_powertools_tracer_and_the_x_ray_sdk_have_nothing_to_complain_of(tenant, runtime):
    tenant.deploy(runtime=runtime, code=traced(runtime), MemorySize=256)

    answer = tenant.invoke(LogType="Tail")

    assert re.fullmatch(ROOT_ID, answer.result)
    log = base64.b64decode(answer.response["LogResult"]).decode()
    assert [line.split()[0] for line in log.splitlines()] == ["START", "END", "REPORT"], log


def test_sentry_hears_of_a_python_handlers_error(tenant):
    tenant.deploy(
        runtime="python3.13", code=traced("python3.13"), Handler="monitored.handler", MemorySize=256
    )

    answer = tenant.invoke(LogType="Tail")

    assert answer.error["errorType"] == "KeyError"
    assert b"Sentry saw KeyError" in base64.b64decode(answer.response["LogResult"])
