"""A bucket on three nodes of Garage, and a series of faults among those. None of them excuses a failed call."""

import contextlib
import itertools
import json
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from random import Random

from .faults import Faults

PROGRAM = Path(__file__).resolve().parents[1] / "target/garage/bin/garage"
NODES = range(3)
REPAIR_S = 120  # A slower repair fails the audit, which still goes on to its end.


class Garage:
    def __init__(self, folder: Path, addresses: list[str]) -> None:
        self.folder, self.addresses = folder, addresses
        self.enter: dict[int, list[str]] = {}  # The way into a node's machine, if that is not this one.
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.key = {"access_key_id": f"GK{secrets.token_hex(12)}", "secret_access_key": secrets.token_hex(32)}
        folder.mkdir()
        (folder / "key.json").write_text(json.dumps(self.key))

    def settings(self) -> str:
        endpoints = json.dumps([f"http://{self.addresses[node]}:{3900 + node}" for node in NODES])
        return f'endpoints = {endpoints}\nname = "audit"\nregion = "garage"\nkey_file = "{self.folder}/key.json"\n'

    def set_up(self) -> None:
        secret = secrets.token_hex(32)
        for node in NODES:
            (self.folder / f"{node}.toml").write_text(f"""
                metadata_dir = "{self.folder}/{node}/metadata"
                data_dir = "{self.folder}/{node}/data"
                db_engine = "sqlite"
                metadata_fsync = true
                data_fsync = true
                replication_factor = 3
                rpc_timeout_msec = 1000
                rpc_ping_timeout_msec = 1000
                rpc_bind_addr = "{self.addresses[node]}:{3910 + node}"
                rpc_public_addr = "{self.addresses[node]}:{3910 + node}"
                rpc_secret = "{secret}"
                s3_api = {{ s3_region = "garage", api_bind_addr = "{self.addresses[node]}:{3900 + node}" }}
            """)
            self.start(node)
            self.insist(0, f"layout assign --zone zone-{node} --capacity 10G {self.name(node)[:16]}")
        self.insist(0, "layout apply --version 1")
        self.insist(0, "bucket create audit")
        self.insist(0, f"key import --yes {' '.join(self.key.values())}")
        self.insist(0, f"bucket allow --read --write audit --key {self.key['access_key_id']}")

    def inflict(self, faults: Faults, seed: int, end: float) -> None:
        random = Random(f"{seed} bucket")
        for fault in itertools.cycle(["kill", "pause", "empty"]):
            time.sleep(random.uniform(5, 10))
            if time.time() + 20 > end:
                return
            node = random.choice(NODES)
            with faults.recorded(f"bucket node {fault}", []):
                with self.failing(fault, [node]):
                    time.sleep(random.uniform(3, 12))
                # Only a lost disk needs every other copy to be whole, and a kill is followed by a pause.
                if fault != "kill":
                    self.heal(give_up_s=max(4 * REPAIR_S, end - time.time()))

    @contextlib.contextmanager
    def failing(self, fault: str, nodes: Sequence[int]) -> Iterator[None]:
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        if fault != "pause":
            for node in nodes:
                self.processes.pop(node).wait()
        yield
        for node in nodes:
            if fault == "empty":
                shutil.rmtree(self.folder / f"{node}/data")
                for file in self.folder.glob(f"{node}/metadata/d[ab]*"):
                    file.unlink()
            if fault == "pause":
                self.processes[node].send_signal(signal.SIGCONT)
            else:
                self.start(node)

    def start(self, node: int) -> None:
        with open(self.folder / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(self.command(node, "server"), stdout=log, stderr=log)
        for other in self.processes.keys() - {node}:
            self.insist(node, f"node connect {self.name(other)}")
            self.insist(other, f"node connect {self.name(node)}")

    def heal(self, give_up_s: float = 4 * REPAIR_S) -> None:
        """What docs/bucket.md says to do before another node may fail."""
        slow = []
        for what in "tables", "blocks":
            self.insist(0, f"repair --all-nodes --yes {what}")
            began = time.monotonic()
            time.sleep(1)
            while self.is_repairing():
                if time.monotonic() > began + give_up_s:
                    raise RuntimeError(f"Garage does not finish repairing its {what}")
                time.sleep(0.2)
            slow += [what] if time.monotonic() > began + REPAIR_S else []
        if slow:
            raise RuntimeError(f"Garage took over {REPAIR_S} s to repair its {' and '.join(slow)}")

    def is_repairing(self) -> bool:
        answer = json.loads(self.insist(0, 'json-api ListWorkers {"node":"*","body":{}}'))
        return bool(answer["error"]) or any(
            worker["queueLength"]
            if worker["name"].endswith(" sync")
            else worker["state"] not in ("idle", "done")
            for workers in answer["success"].values()
            for worker in workers
            if worker["name"].endswith(" sync") or worker["name"].startswith(("Block repair", "Block resync"))
        )

    def stop(self) -> None:
        for node, process in self.processes.items():
            process.kill()
            process.wait()
            shutil.rmtree(self.folder / str(node))

    def name(self, node: int) -> str:
        return self.insist(node, "node id --quiet").strip()

    def insist(self, node: int, arguments: str) -> str:
        """Repeats a command while the node is starting."""
        deadline = time.monotonic() + 30
        while (
            done := subprocess.run(self.command(node, arguments), capture_output=True, text=True)
        ).returncode:
            assert time.monotonic() < deadline, done.stderr
            time.sleep(0.1)
        return done.stdout

    def command(self, node: int, arguments: str) -> list[str]:
        program = [*self.enter.get(node, []), str(PROGRAM)]
        return [*program, "--config", f"{self.folder}/{node}.toml", *arguments.split()]
