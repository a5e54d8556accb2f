"""Libraries that keep random state give distinct IDs in clones, or the tenant is told why they may not."""

import functools
import json
import re

import pytest
from harness import SAMPLE, at_once, eventually, require, zip_of
from harness.code import NODES, build

pytestmark = pytest.mark.xdist_group("repeated-ids")

HANDLER = """
const modules = [];
for (const file of process.env.MODULES.split(" ")) modules.push(await import(`./${file}`));

export async function handler(event, context) {
  const ids = Object.assign({}, ...modules.map(({ draw }) => draw()));
  await new Promise((resolve) => setTimeout(resolve, event.priming ? 0 : 300));
  return { ids, sandbox: context.logStreamName, kind: process.env.AWS_LAMBDA_INITIALIZATION_TYPE };
}
"""


@pytest.fixture(scope="module")
def cluster(module_cluster):
    """With one worker, all of a version's clones come from one template."""
    return module_cluster("--workers", 1, "--partitions", 1)


@functools.cache
def code(is_bundled, is_primed):
    """The modules with their packages, or else a minified bundle of each, in which no package has a path."""
    require("npm")
    install = "npm ci --ignore-scripts --no-audit --no-fund"
    bundle = "npx esbuild pools.mjs hyperid.mjs nanoid.mjs uuid.mjs --bundle --minify"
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


def deploy(tenant, runtime, modules, is_primed=False):
    """Returns the version's configuration once its template has been built, or has fallen back."""
    variables = {
        "MODULES": modules,
        "DD_TRACE_AGENT_URL": "http://127.0.0.1:8126",
        "DD_INSTRUMENTATION_TELEMETRY_ENABLED": "false",
    }
    settings = {"MemorySize": 512, "Timeout": 60, "Environment": {"Variables": variables}}
    package = code(modules.startswith("bundled/"), is_primed)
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
@pytest.mark.parametrize("modules", ["traced.mjs pools.mjs", "bundled/pools.js"])
def test_libraries_with_pools_of_random_bytes_are_cloned_and_give_distinct_ids(tenant, runtime, modules):
    version = deploy(tenant, runtime, modules)

    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"snap-start"}
    assert "StateReason" not in version


@pytest.mark.parametrize("runtime", NODES)
@pytest.mark.parametrize(
    "module", ["hyperid.mjs", "bundled/hyperid.js", "bundled/nanoid.js", "bundled/uuid.js"]
)
def test_a_library_whose_state_cannot_be_renewed_is_not_cloned_and_is_named(tenant, runtime, module):
    version = deploy(tenant, runtime, module)

    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"on-demand"}
    assert "it used " + re.search("hyperid|nanoid|uuid", module)[0] in version["StateReason"]


@pytest.mark.parametrize("modules", ["traced.mjs pools.mjs", "bundled/pools.js"])
def test_pools_that_priming_filled_give_distinct_ids(tenant, modules):
    version = deploy(tenant, NODES[-1], modules, is_primed=True)

    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"snap-start"}
    assert "StateReason" not in version
    eventually(lambda: "Primed with" in tenant.cli("logs", SAMPLE["FunctionName"]).stdout)


@pytest.mark.parametrize("library", ["nanoid", "uuid"])
def test_priming_that_leaves_state_which_cannot_be_renewed_is_left_out(tenant, library):
    version = deploy(tenant, NODES[-1], f"bundled/{library}.js", is_primed=True)

    assert kinds_of_sandboxes_with_distinct_ids(tenant) == {"snap-start"}
    assert f"priming would have prevented cloning: it used {library}" in version["StateReason"]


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
    ],
)
def test_deploy_and_the_log_name_unknown_code_that_drew_random_values(
    tenant, tmp_path, language, files, suspect
):
    (folder := tmp_path / "shop").mkdir()
    tenant.cli("init", language, cwd=folder)
    for name, text in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)

    deployed = tenant.cli("deploy", cwd=folder)

    warning = f"drew random values during init: {suspect}. "
    assert warning in deployed.stderr and "SnapStart on" in deployed.stdout
    eventually(lambda: warning in tenant.cli("logs", "shop").stdout)
