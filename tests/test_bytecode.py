"""Python code is compiled once, at upload, so that no start has to compile it."""

import base64
import hashlib
import importlib.util
import marshal
import random

from harness import SAMPLE, eventually, zip_of

# Imports the modules that the event names, and tells what they say and which of them had to be compiled.
HANDLER = """
import sys

def handler(event, context):
    compiled = []
    sys.addaudithook(lambda name, args: name == "compile" and compiled.append(args[1]))
    for name in event["import"]:
        sys.modules.pop(name, None)
    modules = [__import__(name) for name in event["import"]]
    return {"says": [it.says() for it in modules], "compiled": list(compiled), "files": [it.FILE for it in modules]}
"""


def module(says, lines=500):
    """Source that is large enough to be compiled, and that compresses no better than real code."""
    filler = "".join(f"name_{random.getrandbits(64):x} = {line}\n" for line in range(lines))
    return f"{filler}def says(): return {says!r}\nFILE = says.__code__.co_filename\n"


def imported(tenant, *modules, name="sample"):
    return tenant.invoke(name, {"import": modules}).result


def compiles(cluster):
    return cluster.metric("control", "lanternfish_bytecode_compile_seconds_count")


def test_the_first_start_compiles_nothing_of_the_code_or_its_layers(tenant, client):
    layers = {name: zip_of({f"python/{name}.py": module(name)}) for name in ("first", "second")}
    arns = [
        client.publish_layer_version(LayerName=name, Content={"ZipFile": layer})["LayerVersionArn"]
        for name, layer in layers.items()
    ]
    code = zip_of({"index.py": HANDLER, "own.py": module("own"), "broken.py": "print 'Python 2'"})

    created = tenant.deploy(code=code, Layers=arns)

    assert imported(tenant, "own", "first", "second") == {
        "says": ["own", "first", "second"],
        "compiled": [],
        "files": ["/var/task/own.py", "/opt/python/first.py", "/opt/python/second.py"],
    }
    assert created["CodeSize"] == len(code)
    assert created["CodeSha256"] == base64.b64encode(hashlib.sha256(code).digest()).decode()
    client.update_function_configuration(**SAMPLE, Layers=arns[1:])
    assert imported(tenant, "own", "second")["compiled"] == []


def test_a_large_library_is_compiled_whole(tenant):
    names = [f"part_{index}" for index in range(40)]
    library = {f"{name}.py": module(name, lines=8000) for name in names}
    tenant.deploy(code=zip_of({"index.py": HANDLER} | library), MemorySize=512)

    assert imported(tenant, *names)["compiled"] == []


def test_stale_bytecode_in_the_zip_is_replaced(tenant):
    stale = marshal.dumps(compile("says = lambda: 'stale'; FILE = ''", "stale.py", "exec"))
    by_time, never_checked = (importlib.util.MAGIC_NUMBER + bytes([kind]) + bytes(11) for kind in (0, 1))
    files = {"index.py": HANDLER, "a.py": module("fresh"), "b.py": module("fresh")}
    files["__pycache__/a.cpython-311.pyc"] = by_time + stale
    files["__pycache__/b.cpython-311.pyc"] = never_checked + stale
    tenant.deploy(code=zip_of(files))

    result = imported(tenant, "a", "b")

    assert (result["says"], result["compiled"]) == (["fresh", "fresh"], [])


def test_each_zip_is_compiled_once_and_only_for_python(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    old, new = (zip_of({"index.py": HANDLER, "own.py": module(says)}) for says in ("old", "new"))
    tenant.deploy("small")
    tenant.deploy(code=old, runtime="nodejs20.x")
    assert compiles(cluster) == 0

    tenant.client.update_function_configuration(**SAMPLE, Runtime="python3.11")
    tenant.client.publish_version(**SAMPLE)
    tenant.client.update_function_code(**SAMPLE, ZipFile=new, Publish=True)
    tenant.client.update_function_configuration(**SAMPLE, Timeout=20)
    tenant.deploy("copy", code=old)

    for name, says in [("sample:1", "old"), ("sample:2", "new"), ("sample", "new"), ("copy", "old")]:
        result = imported(tenant, "own", name=name)
        assert (result["says"], result["compiled"]) == ([says], [])
    assert compiles(cluster) == 2


def test_code_runs_without_bytecode_when_the_account_has_no_room_for_it(own_cluster):
    tenant = own_cluster("--workers", 1, "--partitions", 1, "--set", "code_quota_mb=1").new_tenant()
    code = zip_of({"index.py": HANDLER, "own.py": module("own"), "data": random.randbytes(900_000)})

    tenant.deploy(code=code)

    assert imported(tenant, "own")["compiled"] == ["/var/task/own.py"]
    assert tenant.client.get_account_settings()["AccountUsage"]["TotalCodeSize"] == len(code)


def test_a_backup_leaves_bytecode_out_and_the_new_cluster_compiles_it_again(own_cluster, tmp_path):
    old, new = (own_cluster("--workers", 1, "--partitions", 1) for _ in range(2))
    tenant = old.new_tenant()
    code = zip_of({"index.py": HANDLER, "own.py": module("own"), "data": random.randbytes(2_000_000)})
    tenant.deploy(code=code, Publish=True)
    # It then gets no standby template, which would be built from the source and serve until its successor is ready.
    tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)
    before = tenant.client.list_versions_by_function(**SAMPLE)["Versions"]
    old.cli("backup", tmp_path / "backup")
    assert (tmp_path / "backup").stat().st_size < 1.5 * len(code)

    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")

    tenant.cluster = new
    tenant.client = tenant.connect()
    eventually(lambda: compiles(new) and not new.metric("control", "lanternfish_tenants_awaiting_bytecode"))
    # A change is acknowledged only when the owner has seen all earlier ones.
    tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=5)
    assert imported(tenant, "own", name="sample:1")["compiled"] == []
    assert tenant.client.list_versions_by_function(**SAMPLE)["Versions"] == before


def test_a_loader_that_rewrites_source_is_not_given_the_bytecode(tenant):
    source = """from importlib.machinery import SourceFileLoader
class Loader(SourceFileLoader):
    def source_to_code(self, source, *rest, **options):
        return super().source_to_code(source.replace(b"raw", b"rewritten"), *rest, **options)
class Reader(SourceFileLoader):
    def get_data(self, path):
        return super().get_data(path).replace(b"raw", b"rewritten" if path.endswith(".py") else b"raw")
def handler(event, context):
    return [exec(it("rules", "/var/task/rules.py").get_code("rules"), globals()) or says() for it in (Loader, Reader)]"""
    tenant.deploy(code=zip_of({"index.py": source, "rules.py": module("raw")}))

    assert tenant.invoke().result == ["rewritten"] * 2
