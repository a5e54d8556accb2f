"""A bucket that is down, or has lost an object, costs no more than it must."""

import os
import shutil
import time

from harness import SAMPLE, Caller, at_once, eventually, zip_of
from harness.bucket import bucket_down, stored_zips
from harness.etcd import SMALL
from test_backup import KEYS, follow
from test_logs import printed

# Long enough to be given bytecode.
CODE = zip_of({"index.py": "def handler(*_): return 7\n" * 400})


def test_a_short_segment_is_named_and_stops_no_later_line(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": "before"})
    eventually(lambda: printed(tenant))
    cluster.kill_all("control")
    segment = max(cluster.dir.glob("data/bucket/logs/*/segments/*.v1"))
    os.truncate(segment, segment.stat().st_size // 2)
    (draft := cluster.dir / "data/bucket/code/killed#1").touch()
    os.utime(draft, (0, 0))
    for node in cluster.nodes("control"):
        cluster.cli("node", "restart", node["name"])
    since = int(time.time() * 1000)

    tenant.invoke(event={"print": "after"})

    eventually(
        lambda: b'"after"' in tenant.http("GET", f"/lanternfish/v1/functions/sample/logs?from={since}").data
    )
    eventually(lambda: segment.name in cluster.cli("status", check=False).stdout)
    eventually(lambda: not draft.exists())


def test_uploading_a_zip_again_mends_every_copy_of_it_and_of_its_bytecode(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    at_once(4, lambda number: tenant.deploy(f"f{number}", code=CODE, Publish=True))
    for file in (lost := stored_zips(cluster)):
        file.unlink()

    tenant.client.update_function_code(FunctionName="f0", ZipFile=CODE)

    assert stored_zips(cluster) >= lost
    assert [tenant.invoke(f"f{number}:1").result for number in range(4)] == [7] * 4


def test_code_that_a_worker_has_starts_on_any_and_after_a_change_of_runtime_while_the_bucket_is_down(
    own_cluster,
):
    cluster = own_cluster("--workers", 2, "--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy(code=CODE, Timeout=30)
    tenant.invoke().result
    has_code, other = sorted(cluster.nodes("worker"), key=lambda it: not os.listdir(f"{it['data_dir']}/code"))
    cluster.cli("node", "stop", other["name"])
    shutil.rmtree(f"{other['data_dir']}/code")
    cluster.cli("node", "start", other["name"])
    cluster.until_ready(other["name"])
    eventually(lambda: cluster.cli("worker", "drain", has_code["name"], check=False).returncode == 0)

    with bucket_down(cluster):
        for runtime in "python3.12", "python3.11":
            tenant.client.update_function_configuration(**SAMPLE, Runtime=runtime)
        assert tenant.invoke().result == 7


def test_a_revoked_key_stays_revoked_in_a_new_cluster_that_has_the_same_bucket(garage, own_cluster, tmp_path):
    old = own_cluster(*SMALL, garage.flag)
    tenant = old.new_tenant()
    leaked = Caller(old, tenant.http("POST", KEYS).json())
    old.cli("backup", tmp_path / "backup")
    assert tenant.http("DELETE", f"{KEYS}/{leaked.access_key_id}").status == 204
    eventually(lambda: garage.objects("revoked-keys/"))
    old.down()

    new = own_cluster(*SMALL, garage.flag)
    new.cli("restore", tmp_path / "backup", "--seal-key", old.dir / "secrets/seal.key")

    for caller in tenant, leaked:
        follow(caller, new)
    eventually(lambda: tenant.http("GET", KEYS).status == 200)
    assert leaked.http("GET", KEYS).status == 403
