"""No run begins after its caller was answered, and one that the platform began late is not blamed for its timeout."""

import ctypes
import json
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM

import pytest
from harness import Hold, eventually, known_bug, symptom, zip_of

PIDFD_GETFD = 438
SO_ATTACH_FILTER = 26
UNKNOWN = "Lanternfish.OutcomeUnknown"
HELD_IN_INIT = """
import os, time

os.mknod(held := "/tmp/" + os.environ["HOLD"])
while os.path.exists(held):
    time.sleep(0.02)

def handler(event, context):
    time.sleep(event.get("sleep_s", 0))
    return "done"
"""
PAUSES_BEFORE_HANDLER = """
import os, sys, time

def hold(name):
    os.mknod(held := "/tmp/" + name)
    while os.path.exists(held):
        time.sleep(0.02)

def handler(event, context):
    hold(event["begun"])

def pause(frame, kind, _):
    if kind == "call" and frame.f_code is handler.__code__:
        hold(frame.f_locals["event"]["paused"])

sys.setprofile(pause)
"""
CALLS_ONCE = """
import os, time
import boto3, botocore.config, botocore.exceptions

client = boto3.client("lambda", config=botocore.config.Config(retries={"total_max_attempts": 1}))

def handler(event, context):
    try:
        client.invoke(FunctionName="sample")
    except botocore.exceptions.ConnectionClosedError:
        os.mknod(held := "/tmp/" + event["hold"])
        while os.path.exists(held):
            time.sleep(0.02)
        return "reset"
"""


@contextmanager
def paused(cluster, nodes):
    for node in nodes:
        cluster.signal(node, SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            cluster.signal(node, SIGCONT)


def address_of(cluster, name):
    nodes = json.loads((cluster.dir / "machine.json").read_text())["topology"]["nodes"]
    host, port = next(node["address"] for node in nodes if node["name"] == name).rsplit(":", 1)
    return host, int(port)


def with_each_socket(cluster, name, act):
    pid = cluster.node(name)["pid"]
    process = os.pidfd_open(pid)
    for file in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError, ValueError):
            if os.readlink(file).startswith("socket:"):
                copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(file.name), 0)
                with socket.socket(fileno=copy) as link:
                    act(link)
    os.close(process)


def break_links(cluster, name, peer):
    far_end = address_of(cluster, peer)
    with_each_socket(
        cluster, name, lambda link: link.getpeername() == far_end and link.shutdown(socket.SHUT_RDWR)
    )


def drop_packets(cluster, name, peer):
    """Those that come from `peer`, on the connections that `name` has made to it."""
    far_end, return_zero = (
        address_of(cluster, peer),
        ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0)),
    )
    option = socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(return_zero))
    with_each_socket(cluster, name, lambda link: link.getpeername() == far_end and link.setsockopt(*option))


def deploy_held_in_init(cluster, hold, **settings):
    tenant, environment = cluster.new_tenant(), {"Variables": {"HOLD": hold.event["hold"]}}
    tenant.deploy_without_templates(
        code=zip_of({"index.py": HELD_IN_INIT}), Environment=environment, **{"Timeout": 60} | settings
    )
    return tenant


def runs_once_all_have_ended(cluster, hold):
    cluster.until_serving()
    eventually(lambda: hold.release() or not any(host["running"] for host in cluster.status()["hosts"]))
    return cluster.metric("worker", "lanternfish_worker_runs_total")


@pytest.mark.skipif(os.geteuid() != 0, reason="taking a node's sockets takes root")
def test_a_run_that_waits_for_its_sandbox_never_begins_once_its_link_has_broken(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(deploy_held_in_init(cluster, hold).invoke)
        eventually(lambda: hold.runs)

        break_links(cluster, "frontend-0", "worker-0")

        assert answer.result().error["errorType"] == UNKNOWN
        assert runs_once_all_have_ended(cluster, hold) == 0


@known_bug("run_begins_after_its_caller_was_answered")
@pytest.mark.skipif(os.geteuid() != 0, reason="taking a node's sockets takes root")
def test_nor_does_one_whose_runtime_stands_still_just_before_the_handler(own_cluster):
    """A profiler's hook stands in for a pause at that instruction."""
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    tenant = cluster.new_tenant()
    tenant.deploy_without_templates(code=zip_of({"index.py": PAUSES_BEFORE_HANDLER}), Timeout=60)
    with ThreadPoolExecutor() as pool, Hold() as pause, Hold() as handler:
        answer = pool.submit(
            tenant.invoke, event={"paused": pause.event["hold"], "begun": handler.event["hold"]}
        )
        eventually(lambda: pause.runs)
        break_links(cluster, "frontend-0", "worker-0")
        assert answer.result().error["errorType"] == UNKNOWN

        pause.release()

        eventually(lambda: handler.runs or "REPORT" in tenant.cli("logs", "sample").stdout)
        symptom(handler.runs)


def test_a_first_run_never_begins_once_the_second_has_answered(own_cluster):
    cluster = own_cluster("--workers", 3, "--partitions", 1)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        tenant = deploy_held_in_init(cluster, hold, Tags={"lanternfish:retry-on-host-loss": "true"})
        answer = pool.submit(tenant.invoke)
        eventually(lambda: hold.runs)
        host = eventually(lambda: [host for host in cluster.status()["hosts"] if host["running"]])[0]

        with paused(cluster, [cluster.node(host["worker"])]):
            eventually(lambda: hold.release() or answer.done())

        assert answer.result().result == "done"
        assert runs_once_all_have_ended(cluster, hold) == 1


def test_a_handler_that_waited_for_its_owner_is_not_said_to_have_timed_out(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=10)
    tenant.invoke()
    with ThreadPoolExecutor() as pool, Hold() as hold:
        with paused(cluster, cluster.nodes("placement")):
            answer = pool.submit(tenant.invoke, event=hold.event)
            time.sleep(3)

        assert answer.result().error["errorType"] == UNKNOWN


def test_nor_is_one_whose_worker_was_paused_during_its_cold_start(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(deploy_held_in_init(cluster, hold, Timeout=10).invoke, event={"sleep_s": 60})
        eventually(lambda: hold.runs)

        with paused(cluster, cluster.nodes("worker")):
            hold.release()
            time.sleep(2)

        assert answer.result().error["errorType"] == UNKNOWN


def test_a_functions_call_that_was_reset_does_not_begin_when_its_frontend_wakes(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    with ThreadPoolExecutor() as pool, Hold() as in_init, Hold() as after_reset:
        tenant = deploy_held_in_init(cluster, in_init)
        tenant.deploy("caller", code=zip_of({"index.py": CALLS_ONCE}), MemorySize=256, Timeout=60)
        answer = pool.submit(tenant.invoke, "caller", after_reset.event)
        eventually(lambda: in_init.runs)

        with paused(cluster, cluster.nodes("frontend")):
            eventually(lambda: after_reset.runs)

        after_reset.release()
        assert answer.result().result == "reset"
        assert runs_once_all_have_ended(cluster, in_init) == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="taking a node's sockets takes root")
def test_nor_does_one_whose_frontend_was_cut_off_from_only_the_calling_worker(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    with ThreadPoolExecutor() as pool, Hold() as in_init, Hold() as after_reset:
        tenant = deploy_held_in_init(cluster, in_init)
        tenant.deploy("caller", code=zip_of({"index.py": CALLS_ONCE}), MemorySize=256, Timeout=60)
        answer = pool.submit(tenant.invoke, "caller", after_reset.event)
        eventually(lambda: in_init.runs)

        drop_packets(cluster, "worker-0", "frontend-0")

        eventually(lambda: after_reset.runs)
        after_reset.release()
        assert answer.result().result == "reset"
        assert runs_once_all_have_ended(cluster, in_init) == 1


def test_the_call_of_a_function_that_hung_up_by_itself_still_runs(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    hangs_up = CALLS_ONCE.replace("Config(", "Config(read_timeout=5, ").replace(
        "ConnectionClosed", "ReadTimeout"
    )
    with ThreadPoolExecutor() as pool, Hold() as in_init, Hold() as afterwards:
        tenant = deploy_held_in_init(cluster, in_init)
        tenant.deploy("caller", code=zip_of({"index.py": hangs_up}), MemorySize=256, Timeout=60)
        answer = pool.submit(tenant.invoke, "caller", afterwards.event)
        eventually(lambda: afterwards.release() or answer.done())
        # Beyond the last lease that the worker gave for a heartbeat.
        time.sleep(2.5)

        assert runs_once_all_have_ended(cluster, in_init) == 2


def test_a_functions_call_is_reset_if_its_frontend_is_paused_as_it_stops(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    frontend = cluster.node("frontend-0")
    with ThreadPoolExecutor() as pool, Hold() as in_init, Hold() as after_reset:
        tenant = deploy_held_in_init(cluster, in_init)
        tenant.deploy("caller", code=zip_of({"index.py": CALLS_ONCE}), MemorySize=256)
        answer = pool.submit(tenant.invoke, "caller", after_reset.event)
        eventually(lambda: in_init.runs)

        cluster.signal(frontend, SIGTERM)
        time.sleep(2)

        try:
            with paused(cluster, [frontend]):
                eventually(lambda: after_reset.runs, within=6)
        finally:
            eventually(lambda: in_init.release() or after_reset.release() or answer.done())
