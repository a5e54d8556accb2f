import json
import os
import re
import shutil
import uuid
from pathlib import Path
from signal import SIGKILL

import urllib3

from .support import ROOT, eventually, run, skip_unless
from .tenant import Caller, Tenant

BINARY = Path(os.environ.get("LANTERNFISH", ROOT / "target/release/lanternfish"))

# Ten clusters of eighteen programs' weight each could starve the tests' own clients and servers.
os.environ.setdefault("LANTERNFISH_CPU_WEIGHT", "0")

# Those that the running test has made on the shared cluster.
SHARED_TENANTS = []


def previous_release():
    """The program of the last release, as it was."""
    program = ROOT / "target/previous/lanternfish"
    skip_unless(program.exists(), "the previous release is not built; `make test` does that")
    return program.resolve()


def is_ready(node):
    try:
        return urllib3.request("GET", node["ready"], timeout=1, retries=False).status == 200
    except urllib3.exceptions.HTTPError:
        return False


class Cluster:
    """A local cluster, driven as an operator would drive it."""

    def __init__(self, folder):
        self.dir, self.binary = folder, BINARY

    def cli(self, *arguments, through=(), **options):
        """`through` is a command that runs ours, such as `nsenter`."""
        return run(*through, self.binary, *arguments, "--dir", self.dir, **options)

    def up(self, *flags, simulated=False, binary=None, **options):
        """The lab takes the same commands, and starts workers whose sandboxes are `simulated`."""
        self.binary = binary or self.binary
        if simulated:
            self.binary = BINARY.with_name("lanternfish-lab")
        self.cli("up", "--port", 0, "--detach", *flags, **options)
        return self

    def down(self):
        self.cli("down")

    def discard(self):
        """Keeps the logs, but not the disks: etcd's take 200 MB however little they hold."""
        self.down()
        shutil.rmtree(self.dir / "data", ignore_errors=True)

    @property
    def description(self):
        return json.loads((self.dir / "cluster.json").read_text())

    @property
    def endpoints(self):
        return self.description["endpoints"]

    @property
    def operator(self):
        return Caller(self, json.loads((self.dir / "operator.json").read_text()))

    def nodes(self, role):
        return [node for node in self.description["nodes"] if node["role"] == role]

    def credentials(self, role):
        """The folder of secrets that the first node of a role was given."""
        return self.dir / "credentials" / self.nodes(role)[0]["name"]

    def node(self, name):
        return next(node for node in self.description["nodes"] if node["name"] == name)

    def until_ready(self, name):
        eventually(lambda: is_ready(self.node(name)))

    def until_serving(self):
        def serves():
            status = self.status()
            states = {node["state"] for node in status["nodes"]}
            conditions = {host["condition"] for host in status["hosts"] if not host["order"]}
            return states == {"ready"} and conditions == {"serving"}

        eventually(serves)

    def signal(self, node, signal):
        os.kill(node["pid"], signal)

    def kill_all(self, *roles):
        """Gives the nodes that it killed."""
        nodes = [node for role in roles for node in self.nodes(role)]
        for node in nodes:
            self.signal(node, SIGKILL)
        return nodes

    def metric(self, role, name):
        """Its sum over the role's nodes, and over all labels."""
        pages = (urllib3.request("GET", node["metrics"]).data.decode() for node in self.nodes(role))
        return sum(float(value) for page in pages for value in re.findall(rf"^{name}\S* (\S+)$", page, re.M))

    def peak_memory_mb(self, node):
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)

    def new_tenant(self, concurrency=100):
        name = f"test-{uuid.uuid4().hex[:12]}"
        created = self.cli("tenant", "create", name, "--concurrency", concurrency, "--json")
        tenant = Tenant(self, json.loads(created.stdout))
        if self.dir.name == "shared":
            SHARED_TENANTS.append(tenant)
        return tenant
