"""Does what the event says, and then tells where and how it ran. So do its twins in Node and Go.

The variable INIT makes its start go wrong. Only this one knows "hold", for which see harness/hold.py.
"""

import os
import time
import uuid

if os.environ.get("INIT") == "crash":
    raise RuntimeError("init went wrong")
if os.environ.get("INIT") == "hang":
    time.sleep(3600)

SANDBOX = uuid.uuid4().hex
os.environ["LANTERNFISH_ACCEPTED_DRAWS"] = "index"  # Clones share that name.
runs = 0


def handler(event, context):
    global runs
    runs += 1
    if "print" in event:
        print(event["print"])
    time.sleep(event.get("sleep_ms", 0) / 1000)
    if "hold" in event:
        os.mknod(held := f"/tmp/{event['hold']}")
        while os.path.exists(held):
            time.sleep(0.05)
    if "throw" in event:
        raise ValueError(event["throw"])
    if "exit" in event:
        os._exit(event["exit"])
    hoard = []
    while "hoard" in event:
        hoard.append(b"x" * 2**24)
    return {
        "sandbox": SANDBOX,
        "runs": runs,
        "echo": event.get("echo"),
        "pad": "x" * event.get("pad", 0),
        "greeting": os.environ.get("GREETING", ""),
        "request_id": context.aws_request_id,
        "arn": context.invoked_function_arn,
        "name": context.function_name,
        "version": context.function_version,
        "memory_mb": int(context.memory_limit_in_mb),
        "remaining_ms": context.get_remaining_time_in_millis(),
    }
