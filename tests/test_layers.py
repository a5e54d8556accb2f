"""Layers: zips that functions share, unpacked in /opt."""

import io
import zipfile

import pytest
from harness import refused, sample_code, zip_of
from harness.bucket import stored_zips
from harness.code import NODES
from harness.etcd import SMALL

READS_OPT = zip_of({"index.py": "handler = lambda paths, _: [open('/opt/' + path).read() for path in paths]"})


def publish(client, name, code, **settings):
    return client.publish_layer_version(LayerName=name, Content={"ZipFile": code}, **settings)[
        "LayerVersionArn"
    ]


def with_link(files, path, target):
    buffer = io.BytesIO(zip_of(files))
    with zipfile.ZipFile(buffer, "a") as archive:
        link = zipfile.ZipInfo(path)
        link.external_attr = 0o120777 << 16
        archive.writestr(link, target)
    return buffer.getvalue()


def test_each_runtime_finds_what_a_layer_brings(tenant, client):
    libraries = {"python/prices.py": "SEAT = 90", "nodejs/node_modules/prices/index.js": "exports.SEAT = 90"}
    layers = [
        publish(client, "prices", zip_of(libraries)),
        publish(client, "runtime", sample_code("provided.al2023")),
    ]
    python = {"index.py": "import prices\nhandler = lambda *_: prices.SEAT"}
    node = {"index.js": "exports.handler = async () => require('prices').SEAT"}

    tenant.deploy("python", "python3.11", zip_of(python), Layers=layers[:1])
    tenant.deploy("node", "nodejs20.x", zip_of(node), Layers=layers[:1])
    tenant.deploy("provided", "provided.al2023", zip_of({"script": ""}), Layers=layers)

    assert tenant.invoke("python").result == tenant.invoke("node").result == 90
    assert tenant.invoke("provided").result["name"] == "provided"


RESOLVES = """
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";
const [own, inLayer] = [import.meta.url, "/opt/nodejs/node_modules/older/index.js"].map(createRequire);
export const handler = async (name) =>
  [own.resolve(name), fileURLToPath(import.meta.resolve(name)), inLayer.resolve(name)];
"""


@pytest.mark.parametrize("folder", ["nodejs/node22/node_modules", "chosen"])
def test_node_searches_node_path_before_other_layers_and_the_sdk(tenant, client, folder):
    older = {f"nodejs/node_modules/{name}/index.js": "" for name in ("prices", "older")}
    newer = {f"{folder}/{name}/index.js": "" for name in ("prices", "@aws-sdk/client-s3")}
    layers = [publish(client, "older", zip_of(older)), publish(client, "newer", zip_of(newer))]
    variables = {"Variables": {"NODE_PATH": "/opt/chosen"} if folder == "chosen" else {}}
    code = zip_of({"index.mjs": RESOLVES})
    tenant.deploy_with_snap_start(runtime="nodejs22.x", code=code, Layers=layers, Environment=variables)

    for function in ("sample", "sample:1"):
        assert (
            tenant.invoke(function, "@aws-sdk/client-s3").result
            == [f"/opt/{folder}/@aws-sdk/client-s3/index.js"] * 3
        )
        assert tenant.invoke(function, "prices").result[:2] == [f"/opt/{folder}/prices/index.js"] * 2
        assert tenant.invoke(function, "older").result == ["/opt/nodejs/node_modules/older/index.js"] * 3
        assert all(
            path.startswith("/usr/lib/") for path in tenant.invoke(function, "@aws-sdk/client-sqs").result
        )


@pytest.mark.parametrize("node_path", ["./src", "./src:/opt/nodejs/node_modules"])
def test_a_folder_on_node_path_does_not_hide_the_rest_of_a_layers_package(tenant, client, node_path):
    files = {f"nodejs/node_modules/utils/{name}.js": "module.exports = 'layer'" for name in "ab"}
    layer = publish(client, "utils", zip_of(files))
    handler = """exports.handler = async () =>
        [require.resolve('utils/a'), require.resolve('utils/b'), require('utils/b'), process.env.NODE_PATH]"""
    code = zip_of({"index.js": handler, "src/utils/a.js": ""})
    variables = {"Variables": {"NODE_PATH": node_path}}
    tenant.deploy(runtime="nodejs22.x", code=code, Layers=[layer], Environment=variables)

    assert tenant.invoke().result == [
        "/var/task/src/utils/a.js",
        "/opt/nodejs/node_modules/utils/b.js",
        "layer",
        node_path,
    ]


RESOLVES_ELSEWHERE = """
const resolve = "JSON.stringify([require.resolve('utils/a'), require.resolve('utils/b')])";
exports.handler = async () => {
  const worker = new (require("worker_threads").Worker)(
    `require("worker_threads").parentPort.postMessage(${resolve})`, { eval: true });
  const [inWorker] = await require("events").once(worker, "message");
  return [inWorker, require("child_process").execFileSync("node", ["-p", resolve])].map((it) => JSON.parse(it));
};
"""


@pytest.mark.parametrize("runtime", NODES)
def test_nor_does_it_in_a_worker_or_a_child_process(tenant, client, runtime):
    layer = publish(client, "utils", zip_of({f"nodejs/node_modules/utils/{name}.js": "" for name in "ab"}))
    code = zip_of({"index.js": RESOLVES_ELSEWHERE, "src/utils/a.js": ""})
    variables = {"Variables": {"NODE_PATH": "./src"}}
    tenant.deploy(
        runtime=runtime, code=code, Layers=[layer], Environment=variables, MemorySize=512, Timeout=60
    )

    assert tenant.invoke().result == [["/var/task/src/utils/a.js", "/opt/nodejs/node_modules/utils/b.js"]] * 2


@pytest.mark.parametrize(
    "runtime, others",
    [
        *((runtime, []) for runtime in NODES),
        (NODES[1], ["nodejs/node_modules/utils/c.js"]),
    ],
)
def test_nor_does_it_hide_a_layers_folder_for_one_version_of_node(tenant, client, runtime, others):
    folder = f"nodejs/node{runtime.removeprefix('nodejs').removesuffix('.x')}/node_modules"
    files = [f"{folder}/{name}.js" for name in ("utils/a", "utils/b", "prices/index")] + others
    layer = publish(
        client, "utils", zip_of(dict.fromkeys([*files, "nodejs/node_modules/older/index.js"], ""))
    )
    here = """const elsewhere = exports.handler;
        exports.handler = async () => (await import("prices/index.js"), require("older"),
            [JSON.parse(eval(resolve)), ...(await elsewhere())])"""
    code = zip_of({"index.js": RESOLVES_ELSEWHERE + here, "src/utils/a.js": ""})
    variables = {"Variables": {"NODE_PATH": "./src"}}
    tenant.deploy_with_snap_start(
        runtime=runtime, code=code, Layers=[layer], Environment=variables, MemorySize=512, Timeout=60
    )

    for function in ("sample", "sample:1"):
        assert (
            tenant.invoke(function).result == [["/var/task/src/utils/a.js", f"/opt/{folder}/utils/b.js"]] * 3
        )


def test_python_runs_pth_files_and_sitecustomize(tenant, client):
    def with_pth(folder, name):
        lines = f"vendor\nimport sys; sys.ran.append('{name}')\n"
        return {f"{folder}{name}.pth": lines, f"{folder}vendor/from_{name}.py": ""}

    layer = with_pth("python/", "layer") | with_pth("python/lib/python3.11/site-packages/", "site")
    layer |= {"agent/sitecustomize.py": "import sys; sys.ran = ['agent']", "python/vendor/boto3.py": ""}
    source = (
        "import boto3, from_layer, from_site, from_task, sys\nhandler = lambda *_: [sys.ran, boto3.__file__]"
    )
    tenant.deploy_with_snap_start(
        code=zip_of(with_pth("", "task") | {"index.py": source, "model.pth": b"\x80\x02weights"}),
        Layers=[publish(client, "agent", zip_of(layer))],
        Environment={"Variables": {"PYTHONPATH": "/opt/agent"}},
    )

    for name in ("sample", "sample:1"):
        assert tenant.invoke(name).result == [
            ["agent", "task", "site", "layer"],
            "/opt/python/vendor/boto3.py",
        ]


def test_a_later_layer_wins_and_a_version_keeps_its_layers(tenant, client):
    first = publish(client, "first", with_link({"a": "first", "b": "first"}, "link", "b"))
    second = publish(client, "second", zip_of({"b": "second"}))
    created = tenant.deploy(code=READS_OPT, Layers=[first, second], Publish=True)
    assert [layer["Arn"] for layer in created["Layers"]] == [first, second]

    client.update_function_configuration(FunctionName="sample", Layers=[second, first])
    client.delete_layer_version(LayerName="first", VersionNumber=1)
    client.update_function_configuration(FunctionName="sample", Timeout=20)

    assert tenant.invoke("sample:1", ["a", "b", "link"]).result == ["first", "second", "second"]
    assert tenant.invoke("sample", ["a", "b", "link"]).result == ["first"] * 3
    assert "Layers" not in client.update_function_configuration(FunctionName="sample", Layers=[])
    assert tenant.invoke("sample", ["a"]).error["errorType"] == "FileNotFoundError"
    with refused(400, "InvalidParameterValueException", "does not exist"):
        client.update_function_configuration(FunctionName="sample", Layers=[first])


def test_one_layer_cant_write_through_anothers_link(tenant, client):
    layers = [
        publish(client, "link", with_link({}, "etc", "/etc")),
        publish(client, "file", zip_of({"etc/evil": ""})),
    ]
    with refused(400, "InvalidParameterValueException", "can't be combined"):
        tenant.deploy(Layers=layers)


def test_a_refused_request_stores_no_merged_layers(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    client = tenant.client
    layers = [publish(client, name, zip_of({name: name})) for name in "ab"]
    tenant.deploy(code=READS_OPT)
    before = stored_zips(cluster)

    with refused(409, "ResourceConflictException"):
        tenant.deploy(Layers=layers)
    with refused(404, "ResourceNotFoundException"):
        client.update_function_configuration(FunctionName="missing", Layers=layers)
    assert stored_zips(cluster) == before

    client.update_function_configuration(FunctionName="sample", Layers=layers)
    assert len(stored_zips(cluster) - before) == 1
    assert tenant.invoke("sample", ["a", "b"]).result == ["a", "b"]


def test_layers_are_listed_newest_first_and_only_to_their_tenant(cluster, tenant, client):
    arns = [
        publish(client, "tools", zip_of({"a": runtime}), CompatibleRuntimes=[runtime])
        for runtime in ("python3.11", "python3.11", "nodejs20.x")
    ]

    pages = client.get_paginator("list_layer_versions").paginate(
        LayerName="tools", PaginationConfig={"PageSize": 2}
    )
    assert list(pages.search("LayerVersions[].LayerVersionArn")) == arns[::-1]
    [layer] = client.list_layers(CompatibleRuntime="python3.11")["Layers"]
    assert (
        layer["LatestMatchingVersion"]["Version"]
        == client.get_layer_version_by_arn(Arn=arns[1])["Version"]
        == 2
    )
    assert (
        client.get_layer_version(LayerName=layer["LayerArn"], VersionNumber=3)["LayerVersionArn"] == arns[2]
    )
    stranger = cluster.new_tenant()
    assert stranger.client.list_layers()["Layers"] == []
    with refused(403, "AccessDeniedException"):
        stranger.deploy(Layers=arns[:1])


def test_deleted_layers_leave_room_for_others_and_their_numbers_are_never_used_again(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "changes_per_tenant_per_s=10000")
    client, code = cluster.new_tenant().client, zip_of({"a": ""})
    arns = {publish(client, f"l{number}", code) for number in range(500)}
    with refused(400, "InvalidParameterValueException", "500"):
        publish(client, "one-more", code)

    for name in "l0", "l1":
        client.delete_layer_version(LayerName=name, VersionNumber=1)
    arns |= {publish(client, "one-more", code), publish(client, "l0", code)}

    assert len(arns) == 502
    with refused(400, "InvalidParameterValueException", "500"):
        publish(client, "l1", code)
    assert len(list(client.get_paginator("list_layers").paginate().search("Layers[]"))) == 500
