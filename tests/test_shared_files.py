"""One tenant's locks on the files that every sandbox has do not reach another."""

import fcntl
import os
import random

import pytest
from harness import known_bug, skip_unless, symptom, zip_of
from harness.tenant import SANDBOX_KINDS

LOCKER = """
import os, struct
from fcntl import *

def byte(kind, offset):
    return struct.pack("hhqqi4x", kind, 0, offset, 1, 0)

def handler(expression, context):
    try:
        result = eval(expression)
        return "locked" if result is None else result
    except BlockingIOError:
        return "held by another"
"""


@pytest.fixture(scope="module")
def cluster(module_cluster):
    return module_cluster("--workers", 1, "--partitions", 1)


@pytest.fixture(params=SANDBOX_KINDS)
def tenants(request, cluster):
    def deploy(tenant):
        version = tenant.deploy_as(request.param, code=zip_of({"index.py": LOCKER}))
        return lambda expression: tenant.invoke(event=expression, Qualifier=version).result

    return deploy(cluster.new_tenant()), deploy(cluster.new_tenant())


def test_a_lock_on_a_device_reaches_no_other_tenants_sandbox(tenants):
    skip_unless(os.geteuid() == 0, "only root can make devices")
    # Were the device the machine's, this would take one byte that nothing else wants.
    offset = random.randrange(1 << 40)
    for path in ["null", "zero", "random", "urandom", "stdin"]:
        lock = f"lockf(os.open('/dev/{path}', os.O_WRONLY), LOCK_EX | LOCK_NB, 1, {offset})"
        assert [ask(lock) for ask in tenants] == ["locked"] * 2, path


def test_a_lock_on_standard_input_reaches_no_other_tenants_sandbox(tenants):
    assert [ask("flock(0, LOCK_EX | LOCK_NB)") for ask in tenants] == ["locked"] * 2


@known_bug("read_locks_are_seen_by_other_tenants")
@pytest.mark.parametrize("path", ["/proc/self/exe", "/"], ids=["interpreter", "root"])
def test_a_read_lock_on_a_shared_file_is_not_seen_by_another_tenant(tenants, path):
    (signals, listens), offset = tenants, random.randrange(1 << 40)
    file = f"os.open('{path}', os.O_RDONLY)"
    assert signals(f"lockf({file}, LOCK_SH, 1, {offset})") == "locked"

    found = listens(f"fcntl({file}, F_GETLK, byte(F_WRLCK, {offset}))[0]")

    symptom(found == fcntl.F_RDLCK, "it sees the lock")
    assert found == fcntl.F_UNLCK


@known_bug("devices_are_shared_without_root")
def test_a_lock_on_a_device_reaches_no_other_tenant_on_a_worker_that_cannot_make_devices(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    if os.geteuid() == 0:
        cluster.cli("node", "stop", "worker-0")
        cluster.cli("node", "start", "worker-0", through=["setpriv", "--bounding-set=-mknod"])
        cluster.until_serving()
    tenants, offset = [cluster.new_tenant() for _ in range(2)], random.randrange(1 << 40)
    for tenant in tenants:
        tenant.deploy(code=zip_of({"index.py": LOCKER}))

    lock = f"lockf(os.open('/dev/null', os.O_WRONLY), LOCK_EX | LOCK_NB, 1, {offset})"
    results = [tenant.invoke(event=lock).result for tenant in tenants]

    symptom(results == ["locked", "held by another"], results)
    assert results == ["locked"] * 2
