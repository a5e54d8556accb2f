"""A machine is closed to functions from the moment that it joins. Each is a network namespace with no route out."""

import socket
from contextlib import ExitStack

import pytest
from harness import eventually, run, zip_of
from harness.netns import in_network, private_machine, without_routes

FIRST_NODES = (
    "etcd-0 etcd-1 etcd-2 nats-0 nats-1 nats-2 control-0 placement-0 frontend-0 dispatcher-0 worker-0"
)
CONNECTS = """
import errno, socket

def handler(address, context):
    with socket.socket() as connection:
        return errno.errorcode.get(connection.connect_ex((address, 80)), "open")
"""


def configure(machines, **by_name):
    (bucket := machines.root / "bucket").mkdir(exist_ok=True)
    text = f'region = "eu-west-1"\npartitions = 1\n[settings.bucket]\nshared_folder = "{bucket}"\n'
    for name, (address, nodes) in by_name.items():
        text += f'[[machine]]\nname = "{name}"\naddress = "{address}"\nnodes = {nodes.split()}\n'
    (machines.root / "cluster.toml").write_text(text)
    machines.cli("configure", machines.root / "cluster.toml")


def connecting(tenant, *addresses):
    return {tenant.invoke(event=address).result for address in addresses}


@pytest.mark.parametrize(
    ("ours", "source", "theirs", "node"),
    [
        pytest.param("10.20.0.1", "10.20.0.2", "10.20.0.2", "dispatcher-1", id="private"),
        pytest.param("203.0.113.1", "203.0.113.2", "203.0.113.2", "dispatcher-1", id="public"),
        pytest.param(
            "10.20.0.1", "10.20.0.2", "203.0.113.2", "control-1", id="first_public_calls_from_another"
        ),
    ],
)
def test_a_machine_that_joins_is_closed_to_a_running_function(ours, source, theirs, node, machines):
    with without_routes(), private_machine(*{source, theirs}) as other, ExitStack() as stack:
        # Nothing may be left for the fixture to stop from outside this network.
        stack.callback(lambda: [file.unlink() for file in machines.root.glob("*/machine.json")])
        stack.callback(machines.discard)
        run("ip", "address", "replace", f"{ours}/24", "dev", "private")
        run("ip", "route", "replace", theirs, "dev", "private", "src", ours)
        with in_network(other):
            run("ip", "link", "set", "lo", "up")
            stack.enter_context(socket.create_server(("", 80), backlog=4096))
        configure(machines, first=(ours, FIRST_NODES))
        first = machines.install("first")
        for step in ["bootstrap", "start", "wait"]:
            first.cli("machine", step)
        tenant = machines.new_tenant()
        machines.cli("tenant", "grant", tenant.name, "10.20.0.0/16")
        tenant.deploy(code=zip_of({"index.py": CONNECTS}))
        assert connecting(tenant, source, theirs) == {"open"}

        configure(machines, first=(ours, FIRST_NODES), added=(theirs, node))
        with in_network(other):
            machines.install("added").cli("machine", "start")

        eventually(lambda: connecting(tenant, source, theirs) == {"EACCES"}, within=30)
