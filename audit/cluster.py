"""A cluster as its operator sees it, and one of twenty machines made of network namespaces."""

import contextlib
import functools
import json
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

from .node import PROGRAM, Node, listed, run
from .workload import together

ROLES = {"etcd": 3, "nats": 3, "control": 2, "placement": 3, "frontend": 3, "dispatcher": 2, "worker": 4}
NODES = [f"{role}-{number}" for role, count in ROLES.items() for number in range(count)]
KEEP_ALIVE_S = 15
RETRY_S = 1


def describe(addresses):
    """The cluster file. Timers are short so that a run sees them expire."""
    timers = f"keep_alive_s = {KEEP_ALIVE_S}\nevent_retry_ms = {RETRY_S * 1000}\n"
    machines = "".join(
        f'[[machine]]\nname = "machine-{number}"\naddress = "{address}"\nnodes = {json.dumps(nodes)}\n'
        for number, (address, nodes) in enumerate(zip(addresses, layout(len(addresses))))
    )
    return (
        f'region = "audit-1"\npartitions = 2\n[settings]\nfrontend_requires_tls = false\n{timers}{machines}'
    )


def layout(machines):
    """The nodes of each machine. Twenty have one each; fewer share them, with a role's nodes apart."""
    assert 3 <= machines <= len(NODES)
    return [NODES[number::machines] for number in range(machines)]


def named(role):
    return [node for node in NODES if node.startswith(role)]


def wait_until(condition, seconds):
    deadline = time.time() + seconds
    while not (met := condition()) and time.time() < deadline:
        time.sleep(0.2)
    return met


class Cluster:
    """The cluster that `lanternfish configure` described in a folder. Only `operate` needs its secrets."""

    def __init__(self, folder, witness):
        self.folder, self.witness = folder, witness
        described = json.loads((folder / "cluster.json").read_text())
        self.region = described["region"]
        self.nodes = listed(folder)
        self.size = len({node["machine"] for node in self.nodes.values()})
        endpoints = {urllib.parse.urlsplit(url).hostname: url for url in described["endpoints"]}
        frontends = sorted(node for node in self.nodes if node.startswith("frontend"))
        self.frontends = {node: endpoints[self.address(node)] for node in frontends}

    def address(self, node):
        return urllib.parse.urlsplit(self.nodes[node]["ready"]).hostname

    def operate(self, *arguments):
        printed = run(PROGRAM, *arguments, "--dir", self.folder)
        return json.loads(printed) if "--json" in arguments else printed

    def create_tenant(self, name, limit):
        """Its functions can reach the witness."""
        key = self.operate("tenant", "create", name, "--concurrency", limit, "--json")
        self.operate("tenant", "grant", name, self.witness)
        return key

    def environment(self, key):
        """For a tenant's commands."""
        return {
            "AWS_ENDPOINT_URL": next(iter(self.frontends.values())),
            "AWS_REGION": self.region,
            "AWS_ACCESS_KEY_ID": key["access_key_id"],
            "AWS_SECRET_ACCESS_KEY": key["secret_access_key"],
        }

    def dead_letters(self, key):
        lines = run(PROGRAM, "events", "list", "--json", env=self.environment(key)).splitlines()
        return {letter["id"]: letter for letter in map(json.loads, lines)}

    def fetch(self, node, page):
        with contextlib.suppress(OSError), urllib.request.urlopen(self.nodes[node][page], timeout=1) as reply:
            return reply.read().decode()

    def is_ready(self, node):
        return self.fetch(node, "ready") is not None

    def copies_are_whole(self):
        """What docs/recovery.md says to wait for before a second disk is replaced."""
        pages = [self.fetch(node, "metrics") or "" for node in named("dispatcher") + named("control")]
        gauges = [line.rsplit(" ", 1) for page in pages for line in page.splitlines() if "_whole{" in line]
        events = {name for name, value in gauges if "event_replicas" in name and float(value) == 3}
        code = {name for name, value in gauges if "code_store" in name and float(value) == 1}
        return len(events) == 8 and len(code) == 3


class LocalCluster(Cluster):
    """This process's own network namespace is the router between the machines, and can drop their packets.

    Clients and the witness live on the router, so they reach every machine whatever is cut.
    """

    ROUTER = "10.9.1.1"
    BUCKET = "10.9.1.2"  # The router's too. A machine can be cut off from this, and still reach the witness.
    ADDRESSES = {node: f"10.9.0.{number}" for number, node in enumerate(NODES, 1)}

    def __init__(self, folder, cores, garage=None):
        folder.mkdir()
        self.garage = garage
        bucket = garage.settings() if garage else f"shared_folder = {json.dumps(str(folder))}\n"
        (folder / "cluster.toml").write_text(f"{self.description()}[settings.bucket]\n{bucket}")
        run(PROGRAM, "configure", folder / "cluster.toml", "--dir", folder)
        super().__init__(folder, self.ROUTER)
        self.namespaces, self.running = [], {}
        self.on_its_cores = ["taskset", "--cpu-list", ",".join(map(str, cores))]

    def description(self):
        return describe(self.ADDRESSES.values())

    def start(self):
        run("ip", "-batch", "-", input=f"link set lo up\naddress add {self.ROUTER}/32 dev lo\n")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for node in self.ADDRESSES:
            self.plug_in(node)
            self.running[node].run("machine", "bootstrap")
        if self.garage:
            run("ip", "address", "add", f"{self.BUCKET}/32", "dev", "lo")
            self.garage.set_up()
        self.on_all("machine", "start")
        self.on_all("machine", "wait")

    def stop(self):
        try:
            self.on_all("down")
        finally:
            if self.garage:
                self.garage.stop()

    def on_all(self, *arguments):
        together(*[functools.partial(node.run, *arguments) for node in self.running.values()])

    def plug_in(self, node):
        # It holds the namespace until this process ends, and with it the pipe.
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        self.namespaces.append(holder)
        address, enter = (
            self.ADDRESSES[node],
            [*self.on_its_cores, "nsenter", "--net", "--target", holder.pid],
        )
        self.running[node] = Node(node, self.folder / "machines" / self.nodes[node]["machine"], enter)
        outside = f"""link add {node} type veth peer name eth0 netns {holder.pid}
            link set {node} up
            route add {address} dev {node}\n"""
        inside = f"""link set lo up
            link set eth0 up
            address add {address}/32 dev eth0
            route add default via {self.ROUTER} dev eth0 onlink\n"""
        run("ip", "-batch", "-", input=outside)
        run(*enter, "ip", "-batch", "-", input=inside)
