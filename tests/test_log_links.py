"""A worker's link to a control node serves only to add lines, and only to the logs whose IDs it was given."""

import struct
import time

from harness.events import json_lines
from harness.links import PROTOCOL, dial, secured
from harness.stores import varint

STORED, PAGE = 0, 1


def linked(cluster, role):
    link = secured(dial(cluster, "control"), cluster.credentials(role), PROTOCOL)
    assert link.recv(1) == b"+"
    return link


def ask(cluster, role, request):
    """The kind of the reply, or None if the control node hangs up."""
    with linked(cluster, role) as link, link.makefile("rb") as frames:
        link.sendall(struct.pack("<I", 1 + len(request) << 2) + b"\x01" + request)
        while header := frames.read(4):
            length, kind = divmod(struct.unpack("<I", header)[0], 4)
            if (body := frames.read(length)) and kind == 0:
                return body[1]
    return None


def test_a_worker_can_neither_read_a_log_nor_call_the_api(cluster):
    read = b"\x01\x07\x06sample" + bytes(20)
    assert [ask(cluster, role, read) for role in ("control", "worker")] == [PAGE, None]

    call = b"GET /lanternfish/v1/status HTTP/1.1\r\nx-lanternfish-principal: operator\r\nconnection: close\r\n\r\n"
    for role in "frontend", "worker", "control":
        with linked(cluster, role) as link:
            link.sendall(call)
            assert (link.recv(4) == b"HTTP") == (role == "frontend")


def test_a_worker_cannot_forge_the_log_of_a_tenant_that_it_never_served(cluster, tenant):
    account, now = int(tenant.deploy()["FunctionArn"].split(":")[4]), varint(int(time.time() * 1000))
    entries = b"\x01" + now + bytes(4) + b"\x06forged"
    batch = varint(account) + b"\x06sample\x01\x01\x00" + now + now + b"\x00" + varint(len(entries)) + entries

    assert ask(cluster, "worker", bytes([0, account % 32, 1, 1]) + batch) == STORED

    assert json_lines(tenant, "logs", "sample") == []
