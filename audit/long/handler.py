"""The function under audit. It tells the witness all that it does, timed by the machine's clock."""

import hashlib
import json
import os
import socket
import time
from pathlib import Path

# Packed beside this file, so it is evidence of whose code runs, whatever the platform says.
BUILD = json.loads(Path(__file__).with_name("build.json").read_text())
# In /tmp, so that other code in the same sandbox would give the same name.
SANDBOX = Path("/tmp/sandbox")
if not SANDBOX.exists():
    SANDBOX.write_text(os.urandom(8).hex())
WITNESS = socket.create_connection(tuple(BUILD["witness"]))
WITNESS.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
REPLIES = WITNESS.makefile()


def handle(event, context):
    run = os.urandom(8).hex()

    def tell(step, **facts):
        WITNESS.sendall(json.dumps(dict(run=run, step=step, at=time.time(), **facts)).encode() + b"\n")

    if "requestPayload" in event:  # It is a destination, and this is the record of another event.
        about, response = event["requestContext"], event.get("responsePayload")
        return tell("record", token=event["requestPayload"]["token"], about=about, response=response)

    token, act, parcel, end = event["token"], event["act"], event["parcel"], time.time() + event["seconds"]
    tell(
        "begin",
        token=token,
        act=act,
        code=BUILD["code"],
        sandbox=SANDBOX.read_text(),
        id=context.aws_request_id,
        version=context.function_version,
        mark=os.environ.get("MARK"),
        digest=hashlib.sha256(parcel.encode()).hexdigest(),
    )
    fails = act == "throw" or (act.startswith("fail") and REPLIES.readline().strip() == "fail")
    if act == "print":
        print("line", token, flush=True)
    while (left := end - time.time()) > 0:
        time.sleep(min(left, 0.1))
        tell("alive")
    if act == "exit":
        tell("exited")
        os._exit(3)
    if fails:
        tell("failed")
        raise RuntimeError("as asked")
    tell("finished")
    return {"run": run, "token": token, "parcel": parcel}
