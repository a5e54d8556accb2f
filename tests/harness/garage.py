"""A real S3 store: three nodes of Garage, which `make test` installs."""

import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import boto3
from botocore.config import Config

from .netns import in_new_network
from .support import ROOT, eventually, run, skip_unless

PROGRAM = ROOT / "target/garage/bin/garage"
NODES = range(3)
BUCKET, REGION = "lanternfish", "garage"


@contextmanager
def running_garage():
    """Moves this thread, and all that it starts, to a network that has only a loopback."""
    skip_unless(PROGRAM.exists(), "Garage is not installed; `make test` does that if it finds micromamba")
    skip_unless(os.geteuid() == 0, "Garage is run in a network of its own, which takes root")
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        garage = Garage(Path(tempfile.mkdtemp(prefix="garage-", dir=os.environ["LANTERNFISH_TEST_DIR"])))
        try:
            garage.set_up()
            yield garage
        finally:
            garage.kill(*garage.processes)
            shutil.rmtree(garage.dir / "disks", ignore_errors=True)


class Garage:
    def __init__(self, folder):
        self.dir, self.processes = folder, {}
        self.key = {"access_key_id": f"GK{secrets.token_hex(12)}", "secret_access_key": secrets.token_hex(32)}
        self.endpoints = [f"http://127.0.0.1:{3900 + 10 * node}" for node in NODES]

    @property
    def flag(self):
        """For `lanternfish up`."""
        return self.flag_for(self.endpoints)

    def flag_for(self, endpoints):
        fields = {"endpoints": endpoints, "name": BUCKET, "region": REGION}
        fields["key_file"] = str(self.dir / "key.json")
        return (
            "--set=bucket={"
            + ",".join(f"{name}={json.dumps(it, separators=',:')}" for name, it in fields.items())
            + "}"
        )

    def set_up(self):
        (self.dir / "key.json").write_text(json.dumps(self.key))
        secret = secrets.token_hex(32)
        for node in NODES:
            (self.dir / f"{node}.toml").write_text(f"""
                metadata_dir = "{self.dir}/disks/{node}/metadata"
                data_dir = "{self.dir}/disks/{node}/data"
                db_engine = "sqlite"
                metadata_fsync = true
                data_fsync = true
                replication_factor = 3
                rpc_timeout_msec = 1000
                rpc_ping_timeout_msec = 1000
                rpc_bind_addr = "127.0.0.1:{3901 + 10 * node}"
                rpc_public_addr = "127.0.0.1:{3901 + 10 * node}"
                rpc_secret = "{secret}"
                [s3_api]
                s3_region = "{REGION}"
                api_bind_addr = "{self.endpoints[node].removeprefix("http://")}"
            """)
        self.start(*NODES)
        self.until_connected()
        for node in NODES:
            name = self.cli("node", "id", "--quiet", node=node).stdout
            self.cli("layout", "assign", "--zone", f"zone-{node}", "--capacity", "10G", name[:16])
        self.cli("layout", "apply", "--version", 1)
        eventually(lambda: self.cli("bucket", "create", BUCKET, check=False).returncode == 0)
        self.cli("key", "import", "--yes", *self.key.values())
        self.cli("bucket", "allow", "--read", "--write", BUCKET, "--key", self.key["access_key_id"])

    def cli(self, *arguments, node=0, **options):
        return run(PROGRAM, "--config", self.dir / f"{node}.toml", *arguments, **options)

    def start(self, *nodes):
        assert [name for _, name in socket.if_nameindex()] == ["lo"], "it must have no route out"
        for node in nodes:
            with open(self.dir / f"{node}.log", "a") as log:
                command = [PROGRAM, "--config", self.dir / f"{node}.toml", "server"]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)
        eventually(lambda: all(self.cli("status", node=node, check=False).returncode == 0 for node in nodes))

    def until_connected(self):
        """A node that has restarted is otherwise called again only after a minute or so."""
        for node in NODES:
            name = self.cli("node", "id", "--quiet", node=node).stdout.strip()
            for other in set(NODES) - {node}:
                self.cli("node", "connect", name, node=other)

    def signal(self, signal, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal)

    def kill(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
            self.processes[node].wait()

    def empty(self, node):
        """Restarts a node with nothing but its identity. It refuses every key until it is repaired."""
        self.kill(node)
        disk = self.dir / f"disks/{node}"
        shutil.rmtree(disk / "data")
        for file in [*disk.glob("metadata/db.*"), disk / "metadata/data_layout"]:
            file.unlink()
        self.start(node)

    def repair(self):
        for what in "tables", "blocks":
            self.cli("repair", "--all-nodes", "--yes", what)

    def objects(self, prefix=""):
        """The size of each, by its key within the cluster's own prefix."""
        key = {f"aws_{name}": value for name, value in self.key.items()}
        config = Config(s3={"addressing_style": "path"}, proxies={})
        client = boto3.Session(**key).client("s3", REGION, endpoint_url=self.endpoints[0], config=config)
        listed = client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET).search("Contents")
        sizes = {it["Key"].split("/", 1)[1]: it["Size"] for it in listed if it}
        return {key: size for key, size in sizes.items() if key.startswith(prefix)}
