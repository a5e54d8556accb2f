"""`lanternfish backup` and `restore`."""

import os

from harness import returning, zip_of


def test_a_backup_brings_tenants_functions_and_code_to_a_new_cluster(own_cluster, tmp_path):
    old = own_cluster()
    tenant = old.new_tenant()
    password, bulk = "correct-horse-battery-staple", os.urandom(3 << 20)
    tenant.deploy(Publish=True, Environment={"Variables": {"GREETING": password}})
    tenant.client.create_alias(FunctionName="sample", Name="live", FunctionVersion="1")
    second = zip_of({"index.py": "def handler(event, context): return 'second'", "bulk": bulk})
    tenant.client.update_function_code(FunctionName="sample", ZipFile=second)
    for index in range(120):
        tenant.deploy(f"f{index}", code=returning(index))

    def everything():
        return [*tenant.client.get_paginator("list_functions").paginate().search("Functions")]

    before, file = everything(), tmp_path / "monday.backup"

    old.cli("backup", file)

    assert "has tenants" in old.cli("restore", file, check=False).stderr
    for _ in range(3):
        old.cli("partition", "hand-over", 0)
    last_epoch = max(partition["epoch"] for partition in old.status()["partitions"])
    old.down()
    new = own_cluster()
    assert "--seal-key" in new.cli("restore", file, check=False).stderr

    new.cli("restore", file, "--seal-key", old.dir / "secrets/seal.key")

    tenant.cluster = new
    tenant.client = tenant.connect()
    assert everything() == before
    assert tenant.invoke("sample:live").result["greeting"] == password
    assert tenant.invoke("sample").result == "second"
    assert min(partition["epoch"] for partition in new.status()["partitions"]) > last_epoch
    stranger = old.operator
    stranger.cluster = new
    assert stranger.http("GET", "/lanternfish/v1/status").status == 403
