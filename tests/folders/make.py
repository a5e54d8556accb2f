"""Saves a stopped cluster's folder for test_folders.py. As root, with the release's program:

LANTERNFISH=OLD/lanternfish PYTHONPATH=tests target/venv/bin/python tests/folders/make.py COMMIT[-crashed|-backup]
"""

import json
import shutil
import sys
from pathlib import Path

from harness import BINARY, SAMPLE, Cluster, events, eventually, run, zip_of
from harness.netns import in_new_network

CODE = """exports.handler = async (event) => {
  if (event.fail) throw new Error('no')
  for (let line = 0; line < event.lines; line++) console.log(`line ${line} of ${event.name}`)
  return require('/opt/price')
}"""
# A hundred years, so that the saved lines never expire.
RETENTION = ["--set", "log_retention_hours=876000"]
# These folders have one function, and one error in its log.
MINIMAL = ["7415300", "7454c13"]


def add_url_bytecode_and_lines(tenant):
    tenant.client.create_function_url_config(**SAMPLE, Qualifier="live", AuthType="NONE")
    # A function that is compiled to bytecode, and that no worker has fetched.
    padding = "".join(f"name_{number} = {number**9}\n" for number in range(500))
    tenant.deploy("compiled", code=zip_of({"index.py": padding + "handler = lambda *_: name_2"}))
    for name in "first", "second", "third":
        tenant.invoke("sample:live", {"lines": 100, "name": name})
    eventually(lambda: "line 99 of third" in tenant.cli("logs", "sample").stdout)


run(BINARY, "runtime", "prepare", "nodejs22.x", "python3.11")
with in_new_network():
    run("ip", "link", "set", "lo", "up")
    cluster = Cluster(Path("/tmp/earlier-release")).up("--workers", 1, "--partitions", 1, *RETENTION)
    tenant = cluster.new_tenant()
    layer = zip_of({"price.js": "module.exports = 19.99"})
    layer = tenant.client.publish_layer_version(LayerName="prices", Content={"ZipFile": layer})
    code = zip_of({"index.js": CODE})
    tenant.deploy("sample", "nodejs22.x", code, Layers=[layer["LayerVersionArn"]], Publish=True)
    tenant.client.get_waiter("function_active_v2").wait(**SAMPLE)
    tenant.client.create_alias(**SAMPLE, Name="live", FunctionVersion="1")
    tenant.client.put_function_event_invoke_config(**SAMPLE, MaximumRetryAttempts=0)
    events.send(tenant, {"fail": True}, "sample")
    eventually(lambda: events.dead_letters(tenant))
    eventually(lambda: "Error: no" in tenant.cli("logs", "sample").stdout)
    if sys.argv[1] not in MINIMAL:
        add_url_bytecode_and_lines(tenant)
    if sys.argv[1].endswith("-backup"):
        eventually(lambda: json.loads(cluster.cli("usage", "--since=1d", "--json").stdout)["invokes"] == 4)
        cluster.cli("backup", cluster.dir / "backup")
    if sys.argv[1].endswith("-crashed"):
        cluster.kill_all("nats", "etcd", "worker", "control", "dispatcher", "placement", "frontend")
    cluster.down()

key = {name: getattr(tenant, name) for name in ("name", "access_key_id", "secret_access_key")}
(cluster.dir / "tenant.json").write_text(json.dumps(key))
left_out = [f"--exclude=./{name}" for name in ("cluster.json", "logs", "data/worker-0")]
backup = ["backup", "lanternfish-code", "secrets/seal.key", "tenant.json"]
files = backup if sys.argv[1].endswith("-backup") else [*left_out, "."]
run("tar", "-cJSf", Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "-C", cluster.dir, *files)
shutil.rmtree(cluster.dir)
