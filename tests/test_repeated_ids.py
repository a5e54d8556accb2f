"""Libraries that keep random state give distinct IDs in clones, or their version falls back and is told why."""

import functools
import json

import pytest
from harness import SAMPLE, at_once, eventually, require, zip_of
from harness.code import NODES, build, turn_on_snap_start

pytestmark = pytest.mark.xdist_group("repeated-ids")

HANDLER = """
const modules = [];
for (const file of process.env.MODULES.split(" ")) modules.push(await import(`./${file}`));

export async function handler(event, context) {
  const ids = Object.assign({}, ...modules.map(({ draw }) => draw()));
  await new Promise((resolve) => setTimeout(resolve, event.priming ? 0 : 300));
  const sandbox = event.priming || context.logStreamName;
  return { ids, sandbox, kind: process.env.AWS_LAMBDA_INITIALIZATION_TYPE };
}
"""
# Modules to import, and the draws to accept.
HARMLESS = [("harmless.mjs", ""), ("bundled/harmless.js", "")]
POOLS = [
    ("traced.mjs pools.mjs", "dd-trace,nanoid3,nanoid5,uid,uuid,uuidv7"),
    ("bundled/pools.js", "bundled/pools.js"),
]
SDK_CALLERS = {
    "index.py": """
import boto3, os
from botocore.stub import Stubber
functions, orders = boto3.client("lambda"), boto3.client("dynamodb")
stub = Stubber(orders)
stub.activate()
def handler(event, context):
    stub.add_response("transact_write_items", {})
    orders.transact_write_items(TransactItems=[{}])  # The SDK makes an idempotency token for this.
    return [functions.invoke(FunctionName="receipts")["StatusCode"], os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"]]
""",
    "index.mjs": """
import { InvokeCommand, LambdaClient } from "@aws-sdk/client-lambda";
const functions = new LambdaClient();
export async function handler() {
  const { StatusCode } = await functions.send(new InvokeCommand({ FunctionName: "receipts" }));
  return [StatusCode, process.env.AWS_LAMBDA_INITIALIZATION_TYPE];
}
""",
}


@pytest.fixture(scope="module")
def cluster(module_cluster):
    """With one worker, all of a version's clones come from one template."""
    return module_cluster("--workers", 1, "--partitions", 1)


@functools.cache
def code(is_bundled, is_primed):
    """The modules with their packages, or else a minified bundle of each, in which no package has a path."""
    require("npm")
    install = "npm ci --ignore-scripts --no-audit --no-fund"
    bundle = "npx esbuild harmless.mjs pools.mjs hyperid.mjs nanoid.mjs uuid.mjs uuid14.mjs --bundle --minify"
    bundle += " --platform=node --outdir=bundled"
    # Datadog's native modules serve features that are off, and would be most of the zip.
    unused = (".node", ".map", ".ts", ".md", "/esbuild")
    files = {
        path: content
        for path, content in build("ids", "ids", install.split(), bundle.split()).items()
        if path.startswith("bundled/") == is_bundled and not path.endswith(unused)
    }
    if not is_primed:
        return zip_of(files | {"index.mjs": HANDLER})
    # The modules' hooks are ignored, so that only priming draws.
    without_hooks = "globalThis.lanternfish.registerBeforeSnapshot = () => {};" + HANDLER
    return zip_of(files | {"index.mjs": without_hooks, "priming-event.json": '{"priming": true}'})


@functools.cache
def clock_readers():
    require("npm")
    install = "npm ci --ignore-scripts --no-audit --no-fund"
    bundle = "npx esbuild harmless.mjs sdk2.mjs --bundle --minify --platform=node --outdir=bundled"
    bundle += " --external:@aws-sdk/*"
    files = build("clocks", "clocks", install.split(), bundle.split())
    files = {path: files[path] for path in files if not path.endswith((".map", ".ts", ".md", "/esbuild"))}
    files = {path: files[path] for path in files if not path.startswith("node_modules/aws-sdk/")}
    return zip_of(files | {"index.mjs": HANDLER})


def deploy(tenant, runtime, modules, is_primed=False, accepted_draws="", package=None):
    """Returns the version's configuration once its template has been built, or has fallen back."""
    variables = {
        "MODULES": modules,
        "LANTERNFISH_ACCEPTED_DRAWS": accepted_draws,
        "DD_TRACE_AGENT_URL": "http://127.0.0.1:8126",
        "DD_INSTRUMENTATION_TELEMETRY_ENABLED": "false",
    }
    settings = {"MemorySize": 512, "Timeout": 60, "Environment": {"Variables": variables}}
    package = package or code(modules.startswith("bundled/"), is_primed)
    tenant.deploy_with_snap_start(runtime=runtime, code=package, **settings)
    return tenant.client.get_function_configuration(**SAMPLE, Qualifier="1")


def kinds_of_sandboxes_with_distinct_ids(tenant):
    answers = []

    def invoke_more():
        answers.extend(at_once(4, lambda _: tenant.invoke(Qualifier="1").result))
        return len({answer["sandbox"] for answer in answers}) >= 3

    eventually(invoke_more)
    distinct = {name: len({answer["ids"][name] for answer in answers}) for name in answers[0]["ids"]}
    assert distinct and distinct == dict.fromkeys(distinct, len(answers))
    return {answer["kind"] for answer in answers}


@pytest.mark.parametrize("runtime", NODES)
@pytest.mark.parametrize("modules, accepted_draws", [*HARMLESS, *POOLS])
def test_libraries_with_pools_of_random_bytes_are_cloned_and_give_distinct_ids(
    tenant, runtime, modules, accepted_draws
):
    version = deploy(tenant, runtime, modules, accepted_draws=accepted_draws)

    assert version.get("StateReason") is None
    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"snap-start"}


@pytest.mark.parametrize("runtime", NODES)
@pytest.mark.parametrize(
    "module, name",
    [
        ("hyperid.mjs", "hyperid"),
        ("uuid14.mjs", "uuid14"),
        *((f"bundled/{name}.js",) * 2 for name in ("hyperid", "nanoid", "uuid", "uuid14")),
    ],
)
def test_any_other_library_that_drew_is_not_cloned_and_is_named(tenant, runtime, module, name):
    version = deploy(tenant, runtime, module)

    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"on-demand"}
    assert f"it drew random values during init ({name}" in version["StateReason"]


@pytest.mark.parametrize("modules, accepted_draws", [*HARMLESS, *POOLS])
def test_pools_that_priming_filled_give_distinct_ids(tenant, modules, accepted_draws):
    version = deploy(tenant, NODES[-1], modules, is_primed=True, accepted_draws=accepted_draws)

    assert version.get("StateReason") is None
    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"snap-start"}
    eventually(lambda: "Primed with" in tenant.cli("logs", SAMPLE["FunctionName"]).stdout)


@pytest.mark.parametrize("library", ["nanoid", "uuid", "uuid14"])
def test_priming_that_leaves_state_which_cannot_be_renewed_is_left_out(tenant, library):
    version = deploy(tenant, NODES[-1], f"bundled/{library}.js", is_primed=True)

    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"snap-start"}
    assert "priming would have prevented cloning: it drew random values" in version["StateReason"]


@pytest.mark.parametrize("module", ["harmless.mjs", "bundled/harmless.js", "bundled/sdk2.js"])
def test_libraries_that_use_the_clock_only_as_a_time_are_cloned(tenant, module):
    assert deploy(tenant, NODES[-1], module, package=clock_readers()).get("StateReason") is None


def test_a_library_that_seeds_itself_from_the_clock_is_not_cloned_and_is_named(tenant):
    version = deploy(tenant, NODES[-1], "twister.mjs", package=clock_readers())

    assert "it read the clock during init (mersenne-twister)" in version["StateReason"]
    assert tenant.invoke(Qualifier="1").result["kind"] == "on-demand"


@pytest.mark.parametrize(
    "runtime, file, call",
    [
        ("python3.13", "index.py", "handler({}, None)"),
        ("nodejs22.x", "index.mjs", 'await handler(); new (await import("@aws-sdk/client-s3")).S3Client();'),
    ],
)
def test_an_import_that_calls_through_the_aws_sdk_is_cloned(tenant, runtime, file, call):
    tenant.deploy("receipts")
    tenant.deploy_with_snap_start(
        runtime=runtime, code=zip_of({file: SDK_CALLERS[file] + call}), MemorySize=512
    )

    assert tenant.client.get_function_configuration(**SAMPLE, Qualifier="1").get("StateReason") is None


@pytest.mark.parametrize("runtime, file", [("python3.13", "index.py"), ("nodejs22.x", "index.mjs")])
def test_a_handler_that_calls_through_the_aws_sdk_is_primed_and_cloned(tenant, runtime, file):
    tenant.deploy("receipts")
    code = zip_of({file: SDK_CALLERS[file], "priming-event.json": "{}"})
    tenant.deploy_with_snap_start(runtime=runtime, code=code, MemorySize=512)

    assert "StateReason" not in tenant.client.get_function_configuration(**SAMPLE, Qualifier="1")
    assert tenant.invoke(Qualifier="1").result == [200, "snap-start"]


@pytest.mark.parametrize(
    "language, files, suspect",
    [
        (
            "node",
            {
                "package.json": json.dumps({"dependencies": {"tickets": "file:tickets"}}),
                "tickets/package.json": json.dumps({"name": "tickets", "version": "1.0.0"}),
                "tickets/index.js": "exports.PREFIX = Math.random()",
                "index.mjs": "import 'tickets'; export const handler = async () => 1",
            },
            "tickets",
        ),
        (
            "python",
            {
                "requirements.txt": "numpy==2.3.5",
                "handler.py": "import numpy\nDICE = numpy.random.default_rng()\ndef handler(*_): pass",
            },
            "handler.py:2",
        ),
        (
            "python",
            {
                "requirements.txt": "numpy==2.3.5",
                "handler.py": "import numpy, time\nDICE = numpy.random.default_rng(time.time_ns())\nhandler = print",
            },
            "a generator of numpy's",
        ),
    ],
)
def test_deploy_and_the_log_name_unknown_code_that_drew_random_values(
    tenant, tmp_path, language, files, suspect
):
    (folder := tmp_path / "shop").mkdir()
    tenant.cli("init", language, cwd=folder)
    turn_on_snap_start(folder)
    for name, text in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)

    deployed = tenant.cli("deploy", cwd=folder)

    reason = f"drew random values during init ({suspect}"
    assert reason in deployed.stderr and "SnapStart fallback" in deployed.stdout
    eventually(lambda: reason in tenant.cli("logs", "shop").stdout)
