"""What the releases with a bucket saved opens whole: their folders, and their backups."""

import json
import os

import pytest
from harness import ROOT, Cluster, Tenant, eventually, run, skip_unless
from harness.etcd import SMALL
from harness.netns import in_new_network
from test_log_migration import SAVED, first_answer

RELEASES = ["50562826", "4340c6d8", "e08104c9"]


def assert_whole(cluster, folder):
    tenant = Tenant(cluster, json.loads((folder / "tenant.json").read_text()))
    assert (tenant.invoke("sample:live").result, tenant.invoke("compiled").result) == (19.99, 512)
    assert tenant.client.get_function_url_config(FunctionName="sample:live")["AuthType"] == "NONE"
    return tenant


@pytest.mark.parametrize("release", RELEASES)
def test_a_folder_is_whole_before_and_after_its_upgrade_is_finished(tmp_path, release):
    skip_unless(os.geteuid() == 0, "its ports are fixed, so it needs a network of its own")
    run("tar", "-xf", ROOT / f"tests/folders/{release}.tar.xz", "-C", tmp_path)
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        cluster = Cluster(tmp_path)
        try:
            for _ in "before", "after":
                tenant = assert_whole(cluster.up(), tmp_path)
                assert [line for line in first_answer(tenant, "sample") if line.startswith("line")] == SAVED
                eventually(lambda: cluster.cli("upgrade", "finish", check=False).returncode == 0)
                cluster.down()
        finally:
            cluster.discard()


@pytest.mark.parametrize("release", RELEASES)
def test_a_backup_is_restored(own_cluster, tmp_path, release):
    run("tar", "-xf", ROOT / f"tests/folders/{release}-backup.tar.xz", "-C", tmp_path)
    cluster = own_cluster(*SMALL)

    cluster.cli("restore", tmp_path / "backup", "--seal-key", tmp_path / "secrets/seal.key")

    assert_whole(cluster, tmp_path)
