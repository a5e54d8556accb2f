"""The short audit's clients, with this folder's handlers and AWS's other services."""

import contextlib
import io
import json
import random
import time
import zipfile
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any, NamedTuple

from botocore.exceptions import BotoCoreError, ClientError

from ..clients import Clients
from ..cluster import LocalCluster
from ..record import Journal, Record

ROLE = "arn:aws:iam::000000000000:role/audit"  # Nobody has created it.
HANDLERS = ["entries.py", "imports.py", "imports.cjs"]


class Stage(NamedTuple):
    losses_are_near: Event
    stop: Event


class Tenants(Clients, contextlib.ExitStack[bool | None]):
    """Servers that a part starts are ended with it."""

    def __init__(self, cluster: LocalCluster, journal: Journal) -> None:
        Clients.__init__(self, cluster, journal)
        contextlib.ExitStack.__init__(self)

    def add(self, *tenants: str) -> None:
        for tenant in tenants:
            self.keys[tenant] = self.cluster.create_tenant(tenant, 200)

    def arn(self, function: str) -> str:
        tenant, name = function.split("/")
        return f"arn:aws:lambda:{self.cluster.region}:{self.keys[tenant]['id']}:function:{name}"

    def pack(self, function: str, version: int) -> bytes:
        packed = io.BytesIO(super().pack(function, version))
        with zipfile.ZipFile(packed, "a") as archive:
            for name in HANDLERS:
                archive.write(Path(__file__).with_name(name), f"tenants/{name}")
        return packed.getvalue()

    def disconnect(self) -> None:
        super().disconnect()
        for sdk in self.sdks.values():
            sdk.close()

    def ask(self, key: str, service: str, operation: str, /, **arguments: Any) -> dict[str, Any]:
        """One request to any front-end, for one thread at a time. `status` is None if no whole answer came."""
        frontend = random.choice(list(self.cluster.frontends))
        sdk, sent, error = self.sdk(key, frontend, service), time.time(), None
        try:
            reply = getattr(sdk, operation)(**arguments)
            if "Payload" in reply:
                reply["Payload"] = json.loads(reply["Payload"].read() or "null")
        except ClientError as refusal:
            reply, error = refusal.response, refusal.response["Error"]["Code"]
        except BotoCoreError as failure:
            reply, error = {}, type(failure).__name__
        status = reply.pop("ResponseMetadata", {}).get("HTTPStatusCode")
        result = json.dumps(reply, default=str)
        return dict(frontend=frontend, status=status, error=error, result=result, sent=sent, done=time.time())

    def must(self, key: str, service: str, operation: str, /, **arguments: Any) -> Any:
        """For when nothing is failing."""
        answer = self.ask(key, service, operation, **arguments)
        assert not answer["error"], (operation, answer)
        return json.loads(answer["result"])

    def note(self, what: str, of: str, value: object, answer: dict[str, Any]) -> bool:
        acknowledged = not answer["error"]
        self.journal.write("changes", what=what, of=of, value=value, acknowledged=acknowledged, **answer)
        return acknowledged


def endings(record: Record, what: str) -> list[Any]:
    return [ending for ending in record.endings if ending.what == what]
