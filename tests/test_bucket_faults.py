"""Both migrations and a backup keep everything, though calls to the bucket fail, land late and are repeated."""

import json

from harness import ROOT, Cluster, Tenant, eventually, run
from harness.etcd import SMALL
from harness.faulty_bucket import FAULTS, faulty_bucket
from test_code_migration import streams
from test_log_migration import SAVED, batches_left, first_answer


def test_code_and_logs_are_moved_and_backed_up_whole_through_a_faulty_bucket(garage, own_cluster, tmp_path):
    (folder := tmp_path / "old").mkdir()
    run("tar", "-xf", ROOT / "tests/folders/e917dc1.tar.xz", "-C", folder)
    old, file = Cluster(folder), tmp_path / "backup"

    with faulty_bucket(garage, seed=59) as proxy:
        try:
            old.up(proxy.flag)
            eventually(lambda: not streams(old), within=180)
            eventually(lambda: all(batches_left(old, index) is None for index in range(3)), within=180)
            # A backup makes some hundred calls, and gives up if one fails three times.
            proxy.rate = 0.1
            eventually(lambda: old.cli("backup", file, check=False).returncode == 0, within=180)
        finally:
            old.discard()
    assert {fault for fault, _ in proxy.injected} >= set(FAULTS)

    new = own_cluster(*SMALL)
    new.cli("restore", file, "--seal-key", folder / "secrets/seal.key")

    tenant = Tenant(new, json.loads((folder / "tenant.json").read_text()))
    assert [line for line in first_answer(tenant, "sample") if line.startswith("line")] == SAVED
    assert (tenant.invoke("sample:live").result, tenant.invoke("compiled").result) == (19.99, 512)
