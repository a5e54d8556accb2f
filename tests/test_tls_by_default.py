"""A new cluster refuses plain HTTP from other machines, and an upgrade shuts no client out."""

import json

from harness import BINARY, run

MACHINE = """[[machine]]
name = "only"
address = "192.0.2.1"
nodes = ["etcd-0", "etcd-1", "etcd-2", "nats-0", "nats-1", "nats-2",
         "control-0", "placement-0", "frontend-0", "dispatcher-0", "worker-0"]
"""


def test_tls_is_required_unless_the_operator_or_an_older_release_allowed_plain_http(tmp_path):
    file, folder = tmp_path / "cluster.toml", tmp_path / "cluster"

    def requires_tls(setting=""):
        file.write_text(f'region = "local-1"\npartitions = 1\n[settings]\n{setting}\n{MACHINE}')
        run(BINARY, "configure", file, "--dir", folder)
        settings = json.loads((folder / "machines/only/machine.json").read_text())["settings"]
        return settings.get("frontend_requires_tls")

    assert [requires_tls(it) for it in ("", "frontend_requires_tls = false", "")] == [True, False, True]

    older = json.loads((folder / "topology.json").read_text())
    del older["settings"]["frontend_requires_tls"]
    (folder / "topology.json").write_text(json.dumps(older))
    assert requires_tls() is None
