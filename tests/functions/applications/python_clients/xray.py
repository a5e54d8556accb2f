import json
import os
import socket

from aws_lambda_powertools import Tracer

tracer = Tracer(service="shop")


def sell(context):
    """UDP can't leave a sandbox, so this plays X-Ray's daemon. The ID is that of the segment which arrives."""
    os.environ["_X_AMZN_TRACE_ID"] = (
        "Root=1-5759e988-bd862e3fe1be46a994272793;Parent=53995c3f42cd8ad8;Sampled=1"
    )
    with socket.socket(type=socket.SOCK_DGRAM) as daemon:
        daemon.bind(("127.0.0.1", 2000))
        tracer.capture_lambda_handler(lambda *_: None)({}, context)
        return json.loads(daemon.recv(65536).splitlines()[1])["id"]
