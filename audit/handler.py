"""The function under audit. It tells the witness all that it does, and waits for each reply."""

import contextlib
import functools
import hashlib
import json
import os
import random
import socket
import time
import uuid
from pathlib import Path

# Packed beside this file, so it is evidence of whose code runs, whatever the platform says.
BUILD = json.loads(Path(__file__).with_name("build.json").read_text())
# In /tmp, so that other code in the same sandbox would give the same name.
SANDBOX = Path("/tmp/sandbox")
MEMORY = {"imported": uuid.uuid4().hex, "imported_at": time.monotonic(), "previous": None}
os.environ["LANTERNFISH_ACCEPTED_DRAWS"] = "handler"  # Otherwise that draw would prevent cloning.


@functools.cache
def connect():
    if not SANDBOX.exists():
        SANDBOX.write_text(os.urandom(8).hex())
    return socket.create_connection(tuple(BUILD["witness"])).makefile("rw")


def memory():
    """What this process has inherited or kept, and a number from each source of random ones."""
    return {
        "imported": MEMORY["imported"],
        "age": time.monotonic() - MEMORY["imported_at"],
        "previous": MEMORY["previous"],
        "draws": [random.random(), uuid.uuid4().hex, ssl.RAND_bytes(8).hex()],
    }


if BUILD["reports_memory"]:
    import ssl

    memory()  # So that every generator has state for a clone to inherit.
else:
    connect()  # A template can't be cloned with a connection open, so the others connect in their first run.


def handle(event, context, **more):
    run, token, act = os.urandom(8).hex(), event["token"], event["act"]
    parcel = {"parcel": event["parcel"]} if "parcel" in event else {}
    witness = connect()

    def tell(step, **facts):
        print(json.dumps({"run": run, "step": step, **facts}), file=witness, flush=True)
        return int(witness.readline())

    attempt = tell(
        "begin",
        token=token,
        code=BUILD["code"],
        sandbox=SANDBOX.read_text(),
        request_id=context.aws_request_id,
        **{name: hashlib.sha256(text.encode()).hexdigest() for name, text in parcel.items()},
        **(memory() if BUILD["reports_memory"] else {}),
        **more,
    )
    MEMORY["previous"] = run
    print(token)
    if "service" in event:
        with contextlib.suppress(OSError), socket.create_connection(tuple(event["service"]), 2) as link:
            link.sendall(f"{token}\n".encode())
            link.recv(1)
    end = time.monotonic() + event["seconds"]
    while (left := end - time.monotonic()) > 0:
        time.sleep(min(left, 0.25))
        tell("alive")
    if act == "exit":
        os._exit(0)
    if act == "fail" or (act == "fail once" and attempt == 1):
        tell("failed")
        raise RuntimeError("as asked")
    tell("finished")
    return {"run": run, "token": token, **parcel}
