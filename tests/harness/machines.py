import json
import random
import shutil

from .cluster import Cluster


class Machines(Cluster):
    """A cluster of several machines, run as docs/operations.md says, with `cp` in place of `scp`."""

    def __init__(self, folder):
        super().__init__(folder / "cluster")
        self.root = folder
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.addresses = {}
        self.zones = {}
        self.partitions = 2

    def configure(self, **nodes_by_machine):
        text = f'region = "eu-west-1"\npartitions = {self.partitions}\n'
        for name, nodes in nodes_by_machine.items():
            address = self.addresses.setdefault(name, f"{self.network}.{len(self.addresses) + 1}")
            text += (
                f'[[machine]]\nname = "{name}"\naddress = "{address}"\nnodes = {json.dumps(nodes.split())}\n'
            )
            text += f'zone = "{self.zones[name]}"\n' if self.zones else ""
        (self.root / "cluster.toml").write_text(text)
        self.cli("configure", self.root / "cluster.toml")

    def install(self, name):
        """Copies the machine's folder over to it, and gives the means to run commands there."""
        shutil.copytree(self.dir / "machines" / name, self.root / name, dirs_exist_ok=True)
        return Cluster(self.root / name)

    def discard(self):
        for description in self.root.glob("*/machine.json"):
            Cluster(description.parent).discard()
