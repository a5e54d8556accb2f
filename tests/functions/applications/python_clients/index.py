"""Runs the module that `SETUP` names. Its `sell` makes an ID and sends it somewhere."""

import importlib
import os
import time
import urllib.request

setup = importlib.import_module(os.environ["SETUP"])


def handler(event, context):
    id = setup.sell(context)
    # A background thread has to send it before the sandbox is frozen.
    while (
        event["is_collected"]
        and urllib.request.urlopen(f"{os.environ['COLLECTOR']}/count/{id}").read() == b"0"
    ):
        time.sleep(0.05)
    time.sleep(0.2)
    return {
        "id": id,
        "sandbox": context.log_stream_name,
        "kind": os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"],
    }
