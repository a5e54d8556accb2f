"""Extensions, and the wrapper scripts that come with them."""

import io
import zipfile

import pytest
from harness import ROOT, eventually, exclusively, run, sample_code, zip_of
from harness.code import NODES, SAMPLES

READS_SEEN = {
    "python3.13": {"index.py": "handler = lambda *_: open('/tmp/seen').read().split()"},
    "nodejs24.x": {
        "index.js": "exports.handler = async () => require('fs').readFileSync('/tmp/seen', 'utf8').match(/.+/g) ?? []"
    },
}
REGISTER = """#!/bin/sh
api=http://$AWS_LAMBDA_RUNTIME_API/2020-01-01/extension
id=$(curl -sS -o /dev/null -w '%header{lambda-extension-identifier}' -H 'Lambda-Extension-Name: shell' \
    -d '{"events": ["INVOKE"]}' $api/register)
next() { curl -sS -H "Lambda-Extension-Identifier: $id" $api/event/next; }
"""


def layer_of(tenant, files):
    return [
        tenant.client.publish_layer_version(LayerName="layer", Content={"ZipFile": zip_of(files)})[
            "LayerVersionArn"
        ]
    ]


@pytest.fixture
def recorder(tenant):
    target = ROOT / "target/functions"
    with exclusively("recorder"):
        run("cargo", "build", "--locked", "--target-dir", target, cwd=SAMPLES / "extension")
        return layer_of(tenant, {"extensions/recorder": (target / "debug/recorder").read_bytes()})


@pytest.mark.parametrize("runtime", READS_SEEN)
def test_an_extension_hears_of_every_invoke_and_finishes_its_work(runtime, recorder, tenant):
    tenant.deploy(runtime=runtime, code=zip_of(READS_SEEN[runtime]), Layers=recorder)
    earlier = set()

    def sees_an_earlier_invoke():
        answer = tenant.invoke()
        assert set(answer.result) <= earlier | {answer.request_id}
        found = earlier.intersection(answer.result)
        earlier.add(answer.request_id)
        return found

    eventually(sees_an_earlier_invoke)


def test_large_payloads_and_errors_pass_by_an_extension(runtime, recorder, tenant):
    tenant.deploy(runtime=runtime, Layers=recorder, MemorySize=512)
    assert tenant.invoke(event={"echo": "x" * 5_000_000}).result["echo"] == "x" * 5_000_000
    assert tenant.invoke(event={"exit": 3}).error["errorType"] == "Runtime.ExitError"


@pytest.mark.parametrize(
    "script, error",
    [
        ("#!/bin/sh\nexit 1", "Extension.Crash"),
        ("#!/bin/missing", "Extension.LaunchError"),
        (REGISTER + "next; exit 1", "Extension.Crash"),
        (REGISTER + "next; sleep 600", "Sandbox.Timedout"),
        (
            REGISTER
            + "curl -X POST -H 'Lambda-Extension-Function-Error-Type: Extension.NoKey' $api/init/error; sleep 600",
            "Extension.NoKey",
        ),
    ],
    ids=["exits at once", "can't run", "exits in an invoke", "never finishes", "reports an error"],
)
def test_an_extension_that_fails_fails_the_invoke(script, error, tenant):
    tenant.deploy(Layers=layer_of(tenant, {"extensions/shell": script}), Timeout=5)
    assert tenant.invoke().error["errorType"] == error


def test_a_function_may_have_ten_extensions(tenant):
    tenant.deploy(Layers=layer_of(tenant, {f"extensions/{number}": REGISTER for number in range(11)}))
    assert "may have 10 extensions" in tenant.invoke().error["errorMessage"]


def test_an_extension_is_confined_like_the_function(tenant):
    """It starts while the runtime's process is still our own program."""
    script = "#!/bin/sh\n(grep -E 'CapEff|Seccomp:' /proc/$$/status; ls /proc/2/fd /proc/1 2>/dev/null) >/tmp/seen\n"
    layers = layer_of(tenant, {"extensions/shell": script + REGISTER + "while next; do :; done"})
    tenant.deploy(code=zip_of(READS_SEEN["python3.13"]), Layers=layers)
    assert tenant.invoke().result == ["CapEff:", "0000000000000000", "Seccomp:", "2"]


def test_an_extension_may_answer_in_the_runtimes_place(tenant):
    """As Lambda's web adapter does, with a wrapper that starts a web server and not the runtime."""
    files = {
        "extensions/shell": REGISTER + "/opt/answer &\nwhile next; do :; done",
        "answer": custom_runtime(),
        "wrapper": "#!/bin/sh\nexec sleep 600",
    }
    wrapper = {"Variables": {"AWS_LAMBDA_EXEC_WRAPPER": "/opt/wrapper"}}
    code = zip_of({"unused": ""})
    tenant.deploy(runtime="nodejs22.x", code=code, Layers=layer_of(tenant, files), Environment=wrapper)
    assert tenant.invoke(event={"echo": "hello"}).result["echo"] == "hello"


def custom_runtime():
    return zipfile.ZipFile(io.BytesIO(sample_code("provided.al2023"))).read("bootstrap")


@pytest.mark.parametrize("runtime", READS_SEEN)
def test_a_wrapper_starts_the_runtime(runtime, tenant):
    code = zip_of(READS_SEEN[runtime] | {"wrapper": '#!/bin/sh\necho wrapped >/tmp/seen\nexec "$@"'})
    wrapper = {"Variables": {"AWS_LAMBDA_EXEC_WRAPPER": "/var/task/wrapper"}}
    tenant.deploy_with_snap_start(runtime=runtime, code=code, Environment=wrapper)

    assert tenant.invoke(Qualifier="1").result == ["wrapped"]
    assert "wrapper" in tenant.client.get_function_configuration(FunctionName="sample:1")["StateReason"]


INTERNAL_EXTENSION = """
import { setTimeout as sleep } from "node:timers/promises";
const api = `http://${process.env.AWS_LAMBDA_RUNTIME_API}/2020-01-01/extension`;
const registration = { method: "POST", headers: { "Lambda-Extension-Name": "flusher" }, body: '{"events": ["INVOKE"]}' };
const id = (await fetch(`${api}/register`, registration)).headers.get("Lambda-Extension-Identifier");
const next = async () => (await fetch(`${api}/event/next`, { headers: { "Lambda-Extension-Identifier": id } })).json();
(async () => { while (await next()) await sleep(20) })();
export const handler = async (event) => event;
"""


@pytest.mark.parametrize("runtime", NODES)
def test_an_extension_may_run_in_nodes_own_process(runtime, tenant):
    code = zip_of({"index.mjs": INTERNAL_EXTENSION, "wrapper": '#!/bin/sh\nexec "$@"'})
    wrapper = {"Variables": {"AWS_LAMBDA_EXEC_WRAPPER": "/var/task/wrapper"}}
    tenant.deploy(runtime=runtime, code=code, Environment=wrapper, MemorySize=256)

    for event in ("sold", "x" * 3_000_000, "sold again"):
        assert tenant.invoke(event=event).result == event


def test_a_missing_wrapper_is_an_error(tenant):
    tenant.deploy(Environment={"Variables": {"AWS_LAMBDA_EXEC_WRAPPER": "/opt/missing"}})
    assert "Couldn't run /opt/missing" in tenant.invoke().error["errorMessage"]
