"""The function that attacks its sandbox, for the tests in tests/hostile."""

import base64
import json
import os
import sys
import uuid
from pathlib import Path

from .code import zip_of
from .support import ROOT, run

SOURCES = ROOT / "tests/functions/hostile"
CODE = zip_of({name: (SOURCES / name).read_bytes() for name in ("index.py", "bootstrap")})


class Function:
    """The hostile code, deployed. A mark in its environment lets its processes be found from outside."""

    def __init__(self, tenant, **settings):
        self.tenant, self.name = tenant, uuid.uuid4().hex
        tenant.deploy(self.name, code=CODE, Environment={"Variables": {"MARK": self.name}}, **settings)

    def attack(self, attack, *arguments):
        return self.tenant.invoke(self.name, {"attack": attack, "arguments": arguments}, LogType="Tail")

    def got(self, *attack):
        result = self.attack(*attack).result
        assert "got" in result, result
        return result["got"]

    def pids(self):
        def is_ours(process):
            try:
                return f"MARK={self.name}".encode() in (process / "environ").read_bytes()
            except OSError:
                return False

        return [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_ours(process)]

    def pid_with(self, file):
        """A process of the sandbox that has this file in its /tmp."""
        return next(pid for pid in self.pids() if os.path.exists(f"/proc/{pid}/root/tmp/{file}"))


def from_outside(attack, *arguments):
    event = json.dumps({"attack": attack, "arguments": arguments})
    return json.loads(run(sys.executable, SOURCES / "index.py", event).stdout)


def printed(answer):
    return base64.b64decode(answer.response["LogResult"]).decode()


def worker(cluster):
    return cluster.nodes("worker")[0]["pid"]
