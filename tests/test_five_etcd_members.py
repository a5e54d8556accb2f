"""Five etcd members carry on without any two."""

import shutil

from harness import SAMPLE, etcd, eventually, returning


def test_a_cluster_grows_to_five_members_and_then_outlives_any_two(machines):
    layout = {
        "a": "etcd-0 nats-0 nats-1 nats-2 control-0 placement-0 frontend-0 dispatcher-0 worker-0",
        "b": "etcd-1 etcd-2",
    }
    machines.configure(**layout)
    a, b = [machines.install(name) for name in layout]
    for machine in a, b:
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()
    tenant = machines.new_tenant()
    tenant.deploy(code=returning(1))

    def change_to(number):
        tenant.client.update_function_code(**SAMPLE, ZipFile=returning(number))
        assert tenant.invoke().result == number

    machines.configure(**layout, c="etcd-3 etcd-4")
    c = machines.install("c")
    c.cli("machine", "start")
    for member in "etcd-3", "etcd-4":
        c.until_ready(member)
    for name in layout:
        machines.install(name).cli("machine", "restart")
    machines.until_serving()

    etcd.kill(b, "etcd-1", "etcd-2")
    change_to(2)

    # One returns on an empty disk, while the other is still away.
    shutil.rmtree(etcd.disk(b, "etcd-1"))
    b.cli("node", "start", "etcd-1")
    b.until_ready("etcd-1")
    etcd.kill(a, "etcd-0")
    change_to(3)

    for machine in a, b:
        machine.cli("machine", "start")
    machines.until_serving()
    etcd.kill(c, "etcd-3", "etcd-4")
    change_to(4)


def test_five_members_are_filled_from_the_one_that_is_left(machines):
    lost = [f"etcd-{number}" for number in range(1, 5)]
    rest = "etcd-0 nats-0 nats-1 nats-2 control-0 placement-0 frontend-0 dispatcher-0 worker-0"
    machines.configure(a=rest, b=" ".join(lost))
    a, b = [machines.install(name) for name in "ab"]
    for machine in a, b:
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()
    tenant = machines.new_tenant()
    tenant.deploy()
    etcd.kill(b, *lost[2:])
    # Any change needs etcd-0 from now on, so after this one it lacks nothing.
    eventually(lambda: tenant.http("POST", "/lanternfish/v1/keys").status == 201)
    etcd.kill(b, *lost[:2])
    for member in lost:
        shutil.rmtree(etcd.disk(b, member))

    for member in lost[:2]:
        b.cli("node", "trust-peer", member)
    b.cli("machine", "start")

    machines.until_serving()
    eventually(lambda: tenant.http("GET", "/2015-03-31/functions/sample").status == 200)
