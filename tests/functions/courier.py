"""Is handed a descriptor through /tmp, and sends it towards the worker. See tests/test_old_kernel.py."""

import os
import socket
import threading
import time

CHANNEL, OUTPUT = 3, 1


def handler(event, context):
    if not event:
        return "served"
    with socket.create_server(f"/tmp/{event['door']}", family=socket.AF_UNIX) as door:
        giver, _ = door.accept()
    _, [gift], _, _ = socket.recv_fds(giver, 1, 1)
    giver.recv(1)  # The giver has let go of it.
    worker = socket.socket(fileno=os.dup({"channel": CHANNEL, "output": OUTPUT}[event["through"]]))

    def send():
        socket.send_fds(worker, [b"!"], [gift])
        os.close(gift)

    # If init is quicker to let go, it is this thread that waits.
    threading.Thread(target=send, daemon=True).start()
    time.sleep(0.5)
