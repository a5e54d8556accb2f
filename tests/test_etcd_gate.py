"""The start gate's exceptions: permits, a join that is cut short, and two machines with one name."""

import json
import re
import shutil
import signal
import socket
import subprocess
import time
from contextlib import suppress

import pytest
import urllib3
from harness import SAMPLE, etcd, eventually, known_bug, returning, symptom
from harness.cluster import is_ready
from harness.etcd import MEMBERS, SMALL
from harness.links import dial, secured


def until_all_serve(cluster):
    """Members that die are started, as systemd would."""

    def serves(member):
        cluster.cli("node", "start", member)
        return is_ready(cluster.node(member))

    eventually(lambda: all([serves(member) for member in MEMBERS]))


def topology(cluster):
    return json.loads((cluster.dir / "topology.json").read_text())["nodes"]


def start(cluster, member):
    """Gives a function that reads what the member has logged since."""
    seen = len(etcd.log(cluster, member))
    cluster.cli("node", "start", member)
    return lambda: etcd.log(cluster, member)[seen:]


def test_a_disk_from_the_day_of_installation_does_not_vote(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    cluster.down()
    shutil.rmtree(cluster.dir / "data")
    cluster.cli("machine", "bootstrap")
    shutil.copytree(etcd.disk(cluster, "etcd-1"), tmp_path / "image")
    cluster.up()
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1))
    cluster.signal(cluster.node("etcd-2"), signal.SIGSTOP)
    etcd.kill(cluster, "etcd-0", "etcd-1")

    shutil.rmtree(etcd.disk(cluster, "etcd-1"))
    shutil.move(tmp_path / "image", etcd.disk(cluster, "etcd-1"))
    said = start(cluster, "etcd-1")

    eventually(lambda: "not starting etcd" in said() or etcd.database(cluster, "etcd-1").exists())
    assert not etcd.database(cluster, "etcd-1").exists()
    cluster.signal(cluster.node("etcd-2"), signal.SIGCONT)
    until_all_serve(cluster)
    assert tenant.client.get_function(**SAMPLE)


def test_a_permit_that_was_not_needed_does_not_start_a_damaged_disk_later(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    etcd.kill(cluster, "etcd-0", "etcd-2")
    said = start(cluster, "etcd-2")
    eventually(lambda: "not starting etcd" in said())
    cluster.cli("node", "trust-disk", "etcd-2")
    until_all_serve(cluster)
    assert "past its gate" in cluster.cli("node", "trust-disk", "etcd-2", check=False).stderr
    eventually(lambda: b"/function/sample#" in etcd.database(cluster, "etcd-2").read_bytes())
    cluster.cli("node", "stop", "etcd-2")

    etcd.flip(cluster, "etcd-2", rb"/f(?=unction/sample#)")
    said = start(cluster, "etcd-2")

    until_all_serve(cluster)
    assert "joining them as a new member" in said() and "operator's word" not in said()


def test_a_join_that_was_cut_short_goes_on_when_another_disk_is_lost(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    cluster.cli("node", "stop", "etcd-1")
    # With its peers' port taken, the new member dies before it has a log.
    host, port = next(node for node in topology(cluster) if node["name"] == "etcd-1")["peer_address"].split(
        ":"
    )
    with socket.create_server((host, int(port))):
        said = start(cluster, "etcd-1")
        eventually(lambda: "address already in use" in said())
    assert "joining them as a new member" in said()

    etcd.kill(cluster, "etcd-2")
    shutil.rmtree(etcd.disk(cluster, "etcd-2"))

    until_all_serve(cluster)
    assert tenant.client.get_function(**SAMPLE)


def call(cluster, method, request):
    """A gRPC call to etcd-0. Gives the answer with its headers."""
    address = next(node for node in topology(cluster) if node["name"] == "etcd-0")["address"]
    identity = cluster.credentials("etcd")
    command = ["curl", "-skiZ", "--http2", "--cert", identity / "node.pem", "--key", identity / "node.key"]
    command += ["-H", "content-type: application/grpc", "--data-binary", "@-"]
    command += [f"https://{address}/etcdserverpb.{method}"]
    message = len(request).to_bytes(5, "big") + request
    return subprocess.run(command, input=message, capture_output=True).stdout


def start_slowly(cluster, member):
    """Lets a new member run only in brief spells until it has a database, so that the leader's comes late."""
    said = start(cluster, member)
    node, deadline = cluster.node(member), time.monotonic() + 15
    while "simple token" not in said() and time.monotonic() < deadline:
        time.sleep(0.001)
    while "peer became inactive" not in said() and time.monotonic() < deadline:
        cluster.signal(node, signal.SIGSTOP)
        time.sleep(0.03)
        cluster.signal(node, signal.SIGCONT)
        time.sleep(0.0005)


def seconds_for_two_changes(tenant, arn):
    began = time.monotonic()
    for number in "first", "last":
        tenant.client.tag_resource(Resource=arn, Tags={"number": number})
    return time.monotonic() - began


def test_changes_go_on_when_any_member_dies_just_after_another_has_rejoined(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    arn = tenant.deploy()["FunctionArn"]
    for turn in range(12):
        new, other = MEMBERS[turn % 3], MEMBERS[(turn + 1) % 3]
        etcd.kill(cluster, new)
        shutil.rmtree(etcd.disk(cluster, new))
        cluster.cli("node", "start", new)
        eventually(lambda: is_ready(cluster.node(new)), within=30)  # noqa: B023
        etcd.kill(cluster, other)
        time.sleep(1)  # It may have been the leader.

        assert seconds_for_two_changes(tenant, arn) <= 2.5

        cluster.cli("node", "start", other)
        eventually(lambda: is_ready(cluster.node(other)), within=30)  # noqa: B023


def test_a_member_that_has_rejoined_is_ready_only_once_it_serves(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    arn = tenant.deploy()["FunctionArn"]
    # A new member is then sent a snapshot, which may hide its own first proposal from it. After one of over
    # 5,000 entries, it makes no other until the log grows. Asking for the alarms adds an entry.
    entries = "etcd_server_proposals_applied_total"
    while etcd.gauge(cluster, "etcd-0", entries) < 5200:
        call(cluster, "Maintenance/Alarm#[1-1000]", b"")
    member = etcd.follower(cluster)
    other = min(set(MEMBERS) - {member, etcd.leader(cluster)})
    cluster.cli("node", "stop", member)

    start_slowly(cluster, member)
    cluster.until_ready(member)
    cluster.signal(cluster.node(other), signal.SIGKILL)

    assert seconds_for_two_changes(tenant, arn) <= 2.5
    # The listener that answers for it has no authentication.
    data = cluster.node(member)["metrics"].replace("/metrics", "/v3/kv/range")
    assert urllib3.request("POST", data, json={"key": "AA==", "range_end": "AA=="}).status == 404


def remove_member(cluster, name):
    """The first step of a rejoin, as a gRPC call."""
    page = urllib3.request("GET", cluster.node(name)["metrics"]).data.decode()
    member = int(re.search(r'^etcd_server_id{server_id="(\w+)"', page, re.M)[1], 16)
    cluster.cli("node", "stop", name)
    etcd.leader(cluster)
    request = bytes([8, *(member >> shift & 0x7F | 0x80 for shift in range(0, 63, 7)), member >> 63])
    eventually(lambda: b"grpc-status: 0" in call(cluster, "Cluster/MemberRemove", request))


@pytest.mark.parametrize("other", ["has lost its disk too", "had left and not yet rejoined"])
def test_one_member_that_is_left_can_fill_the_others(own_cluster, other):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    if other == "has lost its disk too":
        etcd.kill(cluster, "etcd-1")
        shutil.rmtree(etcd.disk(cluster, "etcd-1"))
    else:
        remove_member(cluster, "etcd-1")
    # Any change needs etcd-0 from now on, so after this one it lacks nothing.
    eventually(lambda: tenant.http("POST", "/lanternfish/v1/keys").status == 201)
    etcd.kill(cluster, "etcd-0", "etcd-2")
    shutil.rmtree(etcd.disk(cluster, "etcd-2"))
    said = start(cluster, "etcd-2")
    for member in "etcd-0", "etcd-1":
        cluster.cli("node", "start", member)
    eventually(lambda: "not starting etcd" in said())

    cluster.cli("node", "trust-peer", "etcd-2")
    cluster.cli("node", "restart", "etcd-2")

    until_all_serve(cluster)
    eventually(lambda: tenant.http("GET", "/2015-03-31/functions/sample").status == 200)


def test_a_disk_that_etcd_dies_of_can_be_filled_from_the_one_member_that_is_left(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    tenant.deploy()
    etcd.kill(cluster, "etcd-1")
    # Any change needs etcd-0 from now on, so after this one it lacks nothing.
    eventually(lambda: tenant.http("POST", "/lanternfish/v1/keys").status == 201)
    etcd.kill(cluster, "etcd-2")
    database = etcd.database(cluster, "etcd-2")
    database.write_bytes(re.sub(rb"(clusterVersion\d)\.", rb"\1/", database.read_bytes()))
    said = start(cluster, "etcd-2")
    eventually(lambda: "etcd dies of it" in said())

    assert "is damaged" in cluster.cli("node", "trust-disk", "etcd-2", check=False).stderr
    cluster.cli("node", "trust-peer", "etcd-2")
    cluster.cli("node", "restart", "etcd-2")

    eventually(lambda: tenant.http("GET", "/2015-03-31/functions/sample").status == 200)


def test_a_good_copy_in_place_of_a_disk_that_etcd_dies_of_can_be_trusted(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    cluster.new_tenant().deploy()
    # A clean stop leaves all of the database on the disk. With a second member out, the first stays at its gate.
    for member in "etcd-2", "etcd-1":
        cluster.cli("node", "stop", member)
    member, database = etcd.disk(cluster, "etcd-2") / "member", etcd.database(cluster, "etcd-2")
    shutil.copytree(member, tmp_path / "copy")
    database.write_bytes(re.sub(rb"(clusterVersion\d)\.", rb"\1/", database.read_bytes()))
    said = start(cluster, "etcd-2")
    eventually(lambda: "etcd dies of it" in said())
    cluster.cli("node", "stop", "etcd-2")
    assert "is damaged" in cluster.cli("node", "trust-disk", "etcd-2", check=False).stderr

    shutil.rmtree(member)
    shutil.move(tmp_path / "copy", member)

    cluster.cli("node", "trust-disk", "etcd-2")


def test_a_machine_that_was_replaced_does_not_put_out_its_replacement(machines):
    layout = {
        "a": "etcd-0 nats-0 control-0 placement-0 frontend-0 dispatcher-0 worker-0",
        "b": "etcd-1 nats-1",
        "old": "etcd-2 nats-2",
    }
    machines.configure(**layout)
    _, _, old = everywhere = [machines.install(name) for name in layout]
    for machine in everywhere:
        machine.cli("machine", "bootstrap")
        machine.cli("machine", "start")
    machines.until_serving()
    old.down()
    machines.configure(**{name.replace("old", "new"): nodes for name, nodes in layout.items()})
    new = machines.install("new")
    new.cli("machine", "start")
    new.cli("machine", "wait")

    said = start(old, "etcd-2")

    eventually(lambda: "switch one of the two off" in said() or "joining them" in said())
    assert "joining them" not in said() and is_ready(new.node("etcd-2"))


def test_etcd_hangs_up_on_a_client_that_has_frozen(cluster):
    """Otherwise a node that freezes while it copies a member's database pins that member's pages until it is full."""
    with secured(dial(cluster, "etcd"), cluster.credentials("etcd"), "h2") as client:
        client.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))

        with suppress(ConnectionError):
            while client.recv(4096):
                pass


def test_a_node_notices_that_etcd_was_set_back_though_it_has_since_passed_the_nodes_revision(
    own_cluster, tmp_path
):
    cluster = own_cluster(*SMALL)
    cluster.down()
    for member in MEMBERS:
        shutil.copytree(etcd.disk(cluster, member), tmp_path / member)
    cluster.up()
    cluster.new_tenant().deploy()
    witness = cluster.node("dispatcher-0")
    revision = cluster.operator.http("GET", "/lanternfish/v1/status").json()["revision"]
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_catalog_revision") >= revision)
    cluster.signal(witness, signal.SIGSTOP)

    others = cluster.kill_all("control", "placement", "frontend")
    etcd.kill(cluster, *MEMBERS)
    for member in MEMBERS:
        shutil.rmtree(etcd.disk(cluster, member))
        shutil.move(tmp_path / member, etcd.disk(cluster, member))
    until_all_serve(cluster)
    for node in others:
        cluster.cli("node", "start", node["name"])
    eventually(lambda: cluster.cli("tenant", "list", check=False).returncode == 0)
    while cluster.operator.http("GET", "/lanternfish/v1/status").json()["revision"] < revision + 20:
        cluster.new_tenant()
    cluster.signal(witness, signal.SIGCONT)

    eventually(lambda: "restored or set back" in etcd.log(cluster, "dispatcher-0"))


@known_bug("two_members_cannot_start_alone")
def test_two_members_start_again_without_the_third(own_cluster):
    cluster = own_cluster(*SMALL)
    etcd.kill(cluster, "etcd-0", "etcd-1", "etcd-2")

    logs, began = [start(cluster, member) for member in ("etcd-0", "etcd-1")], time.monotonic()

    def serves():
        if cluster.cli("tenant", "create", "shop", check=False).returncode == 0:
            return True
        is_held = any("not starting etcd" in said() for said in logs)
        symptom(is_held and time.monotonic() > began + 10, "the gate holds one back")

    eventually(serves)
