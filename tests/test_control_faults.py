"""What a change means while parts of the cluster are out: acknowledged is in force, and refused says so."""

import signal
from contextlib import contextmanager

from harness import SAMPLE, at_once, refused, returning


@contextmanager
def paused(cluster, role):
    for node in cluster.nodes(role):
        cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in cluster.nodes(role):
            cluster.signal(node, signal.SIGCONT)


def test_without_etcd_invokes_go_on_and_changes_are_refused(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1))
    tenant.deploy("cold", code=returning(2))
    assert tenant.invoke().result == 1

    with paused(cluster, "etcd"):
        with refused(503, "ServiceException", "nothing was changed"):
            tenant.client.delete_function(**SAMPLE)
        assert (tenant.invoke().result, tenant.invoke("cold").result) == (1, 2)

    cluster.until_serving()
    assert tenant.invoke().result == 1


def test_a_change_that_no_owner_has_applied_is_not_acknowledged(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1))

    with paused(cluster, "placement"):
        # The second changes nothing more, and must wait for an owner all the same.
        def switch_off(_):
            with refused(503, "ServiceException", "saved, but invokes may not see it yet"):
                tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)

        at_once(2, switch_off)

    cluster.until_serving()
    tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)
    with refused(429, "TooManyRequestsException"):
        tenant.invoke()
