"""An acknowledged revocation holds at once, even at a front-end that can't hear of it."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pytest
from harness import Caller, Http2, browse, dial, events, eventually, open_url
from harness.wires import wire_to_etcd

KEYS, STATUS = "/lanternfish/v1/keys", "/lanternfish/v1/status"
MAIL = {"FunctionName": "mail"}
ACCEPTED = {"RequestResponse": 200, "Event": 202, "DryRun": 204}
REFUSED = dict.fromkeys(ACCEPTED, 403)


@pytest.fixture
def cluster(own_cluster):
    return own_cluster("--workers", 2, "--partitions", 1)


@pytest.fixture
def cut_off(cluster):
    """Call it to part the first front-end from etcd for good."""
    return wire_to_etcd(cluster, cluster.nodes("frontend")[0]["name"])


def statuses(caller, kinds=ACCEPTED):
    """Of each kind of invoke, at the first front-end."""
    path = "/2015-03-31/functions/mail/invocations"
    return {kind: caller.http("POST", path, {}, {"X-Amz-Invocation-Type": kind}).status for kind in kinds}


def test_a_revoked_key_runs_nothing_at_a_front_end_that_is_cut_off(cluster, cut_off, tenant):
    neighbour = cluster.new_tenant()
    events.deploy(tenant)
    events.deploy(neighbour)
    thief = Caller(cluster, tenant.http("POST", KEYS).json())
    eventually(lambda: statuses(thief) == ACCEPTED)
    cut_off()

    assert tenant.http("DELETE", f"{KEYS}/{thief.access_key_id}").status == 204

    assert (statuses(thief), statuses(tenant), statuses(neighbour)) == (REFUSED, ACCEPTED, ACCEPTED)
    cluster.kill_all("etcd")
    assert (statuses(thief), statuses(tenant), statuses(neighbour)) == (REFUSED, ACCEPTED, ACCEPTED)


def test_with_no_owner_only_a_front_end_that_hears_etcd_takes_events(cluster, cut_off, tenant):
    events.deploy(tenant)
    thief = Caller(cluster, tenant.http("POST", KEYS).json())
    eventually(lambda: statuses(thief) == ACCEPTED)
    cut_off()
    cluster.kill_all("placement")

    for _attempt in range(2):
        assert tenant.http("DELETE", f"{KEYS}/{thief.access_key_id}").status == 503

    assert statuses(thief, ["Event"]) == {"Event": 503}
    assert tenant.connect(frontend=1).invoke(**MAIL, InvocationType="Event")["StatusCode"] == 202


def test_a_url_that_was_closed_runs_nothing_there_either(cluster, cut_off, tenant, client):
    events.deploy(tenant)
    events.deploy(tenant, "signed")
    public = open_url(client, **MAIL)
    signed = client.create_function_url_config(FunctionName="signed", AuthType="AWS_IAM")["FunctionUrl"]
    thief = Caller(cluster, tenant.http("POST", KEYS).json())

    def status(url, caller=None):
        return browse("GET", url, headers=caller and dict(caller.sign("GET", url).headers)).status

    eventually(lambda: (status(signed, thief), status(public)) == (200, 200))
    cut_off()

    assert tenant.http("DELETE", f"{KEYS}/{thief.access_key_id}").status == 204
    assert (status(signed, thief), status(signed, tenant), status(public)) == (403, 200, 200)
    client.update_function_url_config(**MAIL, AuthType="AWS_IAM")
    assert (status(public), status(public, tenant)) == (403, 503)
    client.delete_function_url_config(**MAIL)
    client.create_function_url_config(**MAIL, AuthType="NONE")
    assert status(public) == 403, "a new URL does not bring the old one back"


def test_a_revoked_key_changes_nothing_when_the_control_node_is_cut_off_too(cluster, cut_off, tenant):
    behind, ahead = (node["name"] for node in cluster.nodes("control"))
    thief = Caller(cluster, tenant.http("POST", KEYS).json())
    cut_off_control = wire_to_etcd(cluster, behind)

    def changes():
        paths = [f"/lanternfish/v1/dead-letters/{action}" for action in ("purge", "redrive")]
        return {thief.http("POST", path, {}).status for path in paths}

    eventually(lambda: changes() == {200})
    cut_off()
    cut_off_control()

    eventually(lambda: tenant.http("DELETE", f"{KEYS}/{thief.access_key_id}").status in (204, 404))
    cluster.cli("node", "stop", ahead)

    assert changes() == {503}


def test_a_revoked_key_reads_nothing_there_either_and_a_good_one_does(cluster, cut_off, tenant):
    behind, ahead = (node["name"] for node in cluster.nodes("control"))
    events.deploy(tenant)
    thief = Caller(cluster, tenant.http("POST", KEYS).json())
    cut_off_control = wire_to_etcd(cluster, behind)

    def reads(caller):
        paths = ["functions/mail/logs", "dead-letters", "figures", "account"]
        return {caller.http("GET", f"/lanternfish/v1/{path}").status for path in paths}

    eventually(lambda: reads(thief) == {200})
    cut_off()
    cut_off_control()

    eventually(lambda: tenant.http("DELETE", f"{KEYS}/{thief.access_key_id}").status in (204, 404))
    cluster.cli("node", "stop", ahead)

    eventually(lambda: reads(tenant) == {200})
    assert reads(thief) == {403}


def test_an_operators_revoked_key_reads_no_status_through_nodes_that_are_cut_off(cluster):
    behind, ahead = (node["name"] for node in cluster.nodes("control"))
    operator = cluster.operator
    thief = Caller(cluster, operator.http("POST", KEYS).json())
    cuts = [wire_to_etcd(cluster, name) for name in (cluster.nodes("frontend")[0]["name"], behind)]
    eventually(lambda: thief.http("GET", STATUS).status == 200)
    for cut in cuts:
        cut()

    eventually(lambda: operator.http("DELETE", f"{KEYS}/{thief.access_key_id}").status in (204, 404))
    cluster.cli("node", "stop", ahead)

    assert 200 not in [thief.http("GET", STATUS).status for _ in range(2)]
    eventually(lambda: operator.http("GET", STATUS).status == 200)


def test_a_thiefs_flood_of_changes_neither_blocks_the_revocation_nor_outlives_it(own_cluster):
    cluster = own_cluster("--workers", 1, "--frontends", 1, "--set=frontend_threads=48")
    tenant = cluster.new_tenant()
    tenant.deploy()
    thief = Caller(cluster, tenant.http("POST", KEYS).json())
    [name] = [
        each["name"] for each in cluster.operator.http("GET", "/lanternfish/v1/tenants").json()["tenants"]
    ]
    path, answers, is_over = "/2015-03-31/functions/sample/configuration", [], threading.Event()

    def flood(client):
        while not is_over.is_set():
            changes = [
                thief.sign("PUT", path, json.dumps({"Description": uuid4().hex}).encode()) for _ in range(4)
            ]
            answers.extend([client.finish(call).status for call in [client.start(each) for each in changes]])

    with ThreadPoolExecutor(48) as pool:
        try:
            pool.map(flood, [Http2(dial(cluster.endpoints[0])) for _ in range(48)])
            eventually(lambda: 429 in answers or len(answers) > 1000)
            assert (
                cluster.operator.http("DELETE", f"{KEYS}/{thief.access_key_id}?tenant={name}").status == 204
            )
            as_revoked = eventually(lambda: tenant.http("GET", path).json().get("RevisionId"))
        finally:
            is_over.set()

    assert tenant.http("GET", path).json()["RevisionId"] == as_revoked
