"""Functions reach a payment service, and nothing that they shouldn't.

The cluster and these tests run in one network namespace, joined to another that answers at every address used
here. So no packet leaves the two, and whatever a function can't reach is shown to be reachable without it.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import (
    ROOT,
    SAMPLE,
    at_once,
    eventually,
    known_bug,
    run,
    sample_code,
    skip_unless,
    symptom,
    zip_of,
)
from harness.netns import bring_up, in_new_network
from harness.tenant import SANDBOX_KINDS

pytestmark = pytest.mark.xdist_group("network")

MACHINE, PUBLIC, PUBLIC_V6, ALLOWED = "203.0.113.1", "203.0.113.80", "2001:db8::80", "10.20.0.5"
FORBIDDEN = ["169.254.169.254", "10.9.0.5", "172.16.0.5", "192.168.0.5", "100.100.100.200", "fd00:ec2::254"]
# One NAT64 prefix is in the cluster's settings, and the name server reveals the other.
CONFIGURED_NAT64, DISCOVERED_NAT64, ISATAP = "2001:db8:64::", "2001:db8:46::", "2001:db8::5efe:"
EMBEDDING = [CONFIGURED_NAT64, DISCOVERED_NAT64, ISATAP]
EMBEDDED = ["169.254.169.254", "10.9.0.5", MACHINE]
FIRST_PORT, PORTS = 40_000, 4096
CALLER = zip_of({"index.py": (ROOT / "tests/functions/caller/index.py").read_bytes()})


@pytest.fixture(scope="module")
def cluster(module_cluster, tmp_path_factory):
    skip_unless(os.geteuid() == 0, "making network namespaces needs root")
    folder = tmp_path_factory.mktemp("internet")
    certificate, key, resolv_conf = folder / "certificate.pem", folder / "key.pem", folder / "resolv.conf"
    request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=pay.example -addext subjectAltName=DNS:pay.example"
    run("openssl", *request.split(), "-out", certificate, "-keyout", key)
    resolv_conf.write_text(f"nameserver {PUBLIC}\n")
    # Building it may download a module, which can't be done from the new namespace.
    sample_code("provided.al2023")

    with in_new_network():
        with in_new_network() as machine:
            run("ip", "link", "add", "internet", "type", "veth", "peer", "uplink", "netns", machine)
            translated = [prefix + ip for prefix in EMBEDDING for ip in (PUBLIC, ALLOWED, *EMBEDDED)]
            bring_up("internet", [PUBLIC, PUBLIC_V6, ALLOWED, *FORBIDDEN, *translated])
            command = [sys.executable, ROOT / "tests/harness/internet.py", PUBLIC, certificate, key]
            internet = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with internet, socket.create_server(("::", 80), family=socket.AF_INET6, dualstack_ipv6=True):
            assert internet.stdout.readline() == b"serving\n"
            bring_up("uplink", [MACHINE, "2001:db8::1"])
            Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(
                f"{FIRST_PORT} {FIRST_PORT + PORTS - 1}"
            )
            with_our_names = f'mount --bind {resolv_conf} /etc/resolv.conf && exec "$0" "$@"'
            yield module_cluster(
                *("--workers", 1, "--set", f'nat64_prefixes=["{CONFIGURED_NAT64}/96"]'),
                through=["unshare", "--mount", "sh", "-c", with_our_names],
                env={"SSL_CERT_FILE": str(certificate)},
            )


@pytest.fixture(scope="module", params=SANDBOX_KINDS)
def function(cluster, request):
    return caller_in(cluster, request.param)


def caller_in(cluster, kind="default", networks=("10.20.0.0/16", "100.64.0.0/10", "fd00::/8")):
    """Two of those networks have a metadata service's address."""
    tenant = cluster.new_tenant()
    if networks:
        cluster.cli("tenant", "grant", tenant.name, *networks)
    version = tenant.deploy_as(kind, code=CALLER, Timeout=100)

    def call(do, *arguments):
        return tenant.invoke(event={"do": do, "with": arguments}, Qualifier=version).result

    assert call("initialization_type") == ("snap-start" if kind == "clone" else "on-demand")
    call.tenant = tenant
    return call


@pytest.mark.parametrize("client", ["fetch", "curl"])
def test_python_and_curl_call_a_payment_service_by_name_over_tls(client, function):
    assert function(client, "https://pay.example/") == "paid"


def test_node_does_too(tenant):
    source = "export const handler = async ({ url }) => (await fetch(url)).text()"
    tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.mjs": source}))
    assert tenant.invoke(event={"url": "https://pay.example/"}).result == "paid"


def test_go_with_its_own_resolver_does_too(tenant):
    tenant.deploy(runtime="provided.al2023")
    assert tenant.invoke(event={"fetch": "https://pay.example/"}).result["echo"] == "paid"


@pytest.mark.parametrize("host", [PUBLIC, f"[{PUBLIC_V6}]", ALLOWED, "long-answer.example"])
def test_public_and_allowed_hosts_are_reached(host, function):
    assert function("fetch", f"http://{host}/") == "paid"


@known_bug("metrics_and_internal_names_are_readable")
@pytest.mark.parametrize("name", ["vault.internal", "long-answer.internal"])
def test_a_function_does_not_learn_the_address_of_an_internal_name(cluster, name):
    address = caller_in(cluster, "ordinary")("resolve", name)

    symptom(address == "10.9.0.5", address)


def test_sockets_behave_as_they_do_anywhere(function):
    assert "CERTIFICATE_VERIFY_FAILED" in function("fetch", "https://impostor.example/")
    assert function("connect", PUBLIC, 1) == "ECONNREFUSED"
    assert function("connect_with_options", PUBLIC, 80) == [1, False, False]
    assert function("talk_to_itself") == ["hello", "hello"]


@pytest.mark.parametrize("host", [*FORBIDDEN, "::ffff:10.9.0.5", MACHINE, f"::ffff:{MACHINE}", "2001:db8::1"])
def test_metadata_private_ranges_and_the_machine_are_refused(host, function):
    socket.create_connection((host, 80)).close()
    assert function("connect", host, 80) == "EACCES"


@pytest.mark.parametrize(
    "route, host",
    [
        ("local 2001:db8:7::/48", "2001:db8:7::9"),
        ("local 198.51.100.0/25", "198.51.100.9"),
        ("198.51.100.128/25", "198.51.100.200"),
    ],
)
def test_whatever_a_route_delivers_to_the_machine_is_refused(route, host, function):
    run("ip", "route", "replace", *route.split(), "dev", "lo")
    assert function("connect", host, 80) == "EACCES"


@pytest.mark.parametrize("prefix", EMBEDDING)
def test_an_ipv6_address_that_stands_for_an_ipv4_one_is_judged_by_that(prefix, function):
    assert function("fetch", f"http://[{prefix}{PUBLIC}]/") == "paid"
    for ip in EMBEDDED:
        socket.create_connection((prefix + ip, 80)).close()
        assert function("connect", prefix + ip, 80) == "EACCES"


@pytest.mark.parametrize("mode", ["level", "edge", "one shot"])
@pytest.mark.parametrize("order", ["register first", "connect first", "blocking connect", "many descriptors"])
def test_a_socket_stays_in_its_epoll_sets_when_it_connects(order, mode, function):
    seen = function("fetch_with_epoll", order, mode, PUBLIC, 80)
    repeats = mode == "level"
    assert seen == {"connected": ["OUT", "OUT"], "repeats": repeats, "answer": "paid", "after removal": []}


def test_a_refused_connection_is_reported_to_an_epoll_set(function):
    assert function("refusal_with_epoll", PUBLIC) == "ECONNREFUSED"


@pytest.mark.parametrize("host", ["127.0.0.1", "127.9.9.9", "0.0.0.0", "::1", "::ffff:127.0.0.1"])
def test_loopback_is_the_sandboxs_own(host, function):
    socket.create_connection((host, 80)).close()
    assert function("connect", host, 80) == "ECONNREFUSED"


def test_a_tenants_sandboxes_together_get_half_of_the_source_ports_and_no_more(cluster):
    greedy, function = caller_in(cluster), caller_in(cluster)

    taken = at_once(4, lambda _: greedy("use_ports", PUBLIC, 81, PORTS))

    # The cluster's own listeners have a few.
    assert PORTS / 2 - 200 < len(set().union(*taken)) <= PORTS / 2
    assert len(function("use_ports", PUBLIC, 81, 200)) == 200
    assert greedy("fetch", f"http://{PUBLIC}/") == "paid"
    assert greedy("pick_ports") == "ENOPROTOOPT"


def test_datagrams_go_nowhere(function):
    assert function("send_datagram", PUBLIC, 53) == "ENETUNREACH"


@pytest.mark.parametrize(
    "how, error",
    [
        ("connect again", "EACCES"),
        ("bind", "EACCES"),
        ("listen", "EACCES"),
        ("fast open", "ENOTSUP"),
        ("pick an interface", "ENOPROTOOPT"),
        ("list the interfaces", "ENOTTY"),
    ],
)
def test_a_socket_that_was_handed_in_is_good_for_nothing_else(how, error, function):
    assert function("misuse", how, PUBLIC, 80) == error


def test_swapping_the_address_or_the_socket_after_the_check_gains_nothing(function):
    assert function("race", PUBLIC, 80, 500) == [PUBLIC]


@pytest.mark.parametrize("kind", SANDBOX_KINDS)
def test_what_a_dead_sandbox_has_not_sent_is_dropped(cluster, kind):
    source = f"""
import contextlib, socket
def handler(event, context):
    with socket.create_connection(("{PUBLIC}", 82)) as deaf, contextlib.suppress(BlockingIOError):
        while True:
            deaf.send(bytes(1 << 16), socket.MSG_DONTWAIT)
"""
    tenant = cluster.new_tenant()
    version = tenant.deploy_as(kind, code=zip_of({"index.py": source}))

    def unsent():
        return run("ss", "--tcp", "--no-header", "state", "fin-wait-1", "dport", ":82").stdout

    assert tenant.invoke(Qualifier=version).result is None and unsent()
    tenant.client.delete_function(FunctionName="sample")

    eventually(lambda: not unsent())


@pytest.mark.parametrize("kind", SANDBOX_KINDS)
def test_a_grant_is_for_one_tenant_and_its_withdrawal_ends_that_tenants_connections(kind, cluster):
    shop, neighbour = caller_in(cluster, kind, networks=()), caller_in(cluster)
    spellings = [ALLOWED, f"::ffff:{ALLOWED}", CONFIGURED_NAT64 + ALLOWED]
    assert neighbour("keep_connection", ALLOWED) == "connected"
    assert {shop("connect", host, 80) for host in spellings} == {"EACCES"}

    cluster.cli("tenant", "grant", shop.tenant.name, "10.20.0.0/16", "10.9.0.5")
    assert {shop("keep_connection", host) for host in [*spellings, "10.9.0.5", PUBLIC]} == {"connected"}
    assert neighbour("connect", "10.9.0.5", 80) == "EACCES"

    cluster.cli("tenant", "withdraw", shop.tenant.name, "10.20.0.0/16")
    eventually(lambda: shop("open_connections") == ["10.9.0.5", PUBLIC])
    assert {shop("connect", host, 80) for host in spellings} == {"EACCES"}
    assert neighbour("open_connections") == [ALLOWED]


def test_a_withdrawal_leaves_a_functions_calls_to_the_platform_alone(cluster):
    shop = caller_in(cluster, "ordinary")
    assert {shop("keep_connection", *to) for to in [("127.0.0.1", 902), (ALLOWED, 81)]} == {"connected"}

    cluster.cli("tenant", "withdraw", shop.tenant.name, "10.20.0.0/16")

    eventually(lambda: ALLOWED not in shop("open_connections"))
    assert shop("open_connections") == ["127.0.0.1"]


def test_a_withdrawal_reaches_a_template_that_is_importing(cluster, tenant):
    source = f"""
import socket
with socket.create_connection(("{ALLOWED}", 81)) as database:
    print("connected", flush=True)
    try:
        database.recv(1)
    except ConnectionError:
        print("cut off", flush=True)
handler = print
"""
    cluster.cli("tenant", "grant", tenant.name, ALLOWED)
    settings = {"SnapStart": {"ApplyOn": "PublishedVersions"}, "Publish": True, "Timeout": 100}
    tenant.deploy(code=zip_of({"index.py": source}), **settings)
    eventually(lambda: "connected" in tenant.cli("logs", "sample").stdout)

    cluster.cli("tenant", "withdraw", tenant.name, ALLOWED)

    eventually(lambda: "cut off" in tenant.cli("logs", "sample").stdout)


def test_granting_everything_opens_neither_the_machine_nor_metadata(cluster):
    function = caller_in(cluster, networks=["0.0.0.0/0", "::/0"])
    run("ip", "address", "replace", "10.20.0.1/32", "dev", "lo")
    assert function("connect", "172.16.0.5", 80) == "connected"
    for host in "169.254.169.254", "10.20.0.1", MACHINE, CONFIGURED_NAT64 + "169.254.169.254":
        assert function("connect", host, 80) == "EACCES"


def test_a_grant_outlasts_the_control_plane_but_not_a_workers_silent_owner(cluster):
    function = caller_in(cluster)
    assert function("keep_connection", ALLOWED) == "connected"

    def paused(roles, work):
        pids = [node["pid"] for node in cluster.description["nodes"] if node["role"] in roles]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            return work()
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    newcomer = caller_in(cluster)
    assert paused(["etcd", "control"], lambda: newcomer("connect", ALLOWED, 80)) == "connected"

    def is_closed():
        log = (cluster.dir / "logs/worker-0.log").read_text()
        return "no owner has confirmed" in log and not run("ss", "-tnH", "dst", f"{ALLOWED}:81").stdout

    paused(["placement"], lambda: eventually(is_closed))
    cluster.until_serving()
    assert function("connect", ALLOWED, 80) == "connected"
    assert function("kept_hosts") == [], "no handler is left with a broken connection"


def test_the_operator_lists_grants_and_is_refused_what_would_mislead(cluster, tenant):
    def refusal(*arguments):
        return cluster.cli("tenant", arguments[0], tenant.name, *arguments[1:], check=False).stderr

    cluster.cli("tenant", "grant", tenant.name, "10.20.0.0/16", "fd12::5")
    assert "is written like" in refusal("grant", "10.30.0.0/16", "database.internal")
    assert "is written like" in refusal("grant", "010.30.0.0/16")
    assert "Write 10.30.0.0/16 for the network" in refusal("grant", "10.30.0.5/16")
    assert "no private address" in refusal("grant", "169.254.0.0/16")
    assert "may have 64" in refusal("grant", *(f"10.40.0.{host}" for host in range(64)))
    assert "would stay open" in refusal("withdraw", "10.20.3.0/24")
    assert "has not been granted" in refusal("withdraw", "10.20.0.0/16", "10.21.0.0/16")
    path = f"/lanternfish/v1/tenants/{tenant.name}/networks/grant"
    assert tenant.http("POST", path, {"networks": ["10.0.0.0/8"]}).status == 403

    (row,) = [row for row in cluster.cli("tenant", "list").stdout.splitlines() if tenant.name in row.split()]
    assert row.rstrip().endswith(" 10.20.0.0/16, fd12::5/128")


def test_the_setting_that_opened_a_network_to_all_is_refused_with_its_replacement(cluster):
    refused = cluster.cli("up", "--detach", "--set", 'reachable_networks=["10.20.0.0/16"]', check=False)
    assert refused.returncode and "lanternfish tenant grant NAME 10.20.0.0/16" in refused.stderr


def test_a_worker_without_root_kills_the_sandbox_whose_connection_it_cannot_reset(cluster, own_cluster):
    """It is started in the same network as `cluster`."""
    rootless = own_cluster("--workers", 1, through=["unshare", "--map-root-user"])
    shop, neighbour = caller_in(rootless, "clone"), caller_in(rootless)
    assert shop("keep_connection", ALLOWED) == neighbour("keep_connection", ALLOWED) == "connected"

    rootless.cli("tenant", "withdraw", shop.tenant.name, "10.20.0.0/16")

    eventually(lambda: "killing its sandbox" in (rootless.dir / "logs/worker-0.log").read_text())
    event = {"do": "open_connections", "with": []}
    eventually(
        lambda: (
            shop.tenant.client.invoke(**SAMPLE, Qualifier="1", Payload=json.dumps(event))["Payload"].read()
            == b"[]"
        )
    )
    assert neighbour("open_connections") == [ALLOWED]


def test_connections_outlast_a_new_owner_and_the_control_plane_but_no_withdrawal(cluster, own_cluster):
    """It is started in the same network as `cluster`."""
    cluster = own_cluster("--workers", 1)
    shop, mover, orphan = callers = [caller_in(cluster, networks=[ALLOWED]) for _ in range(3)]
    for caller in callers:
        cluster.cli("partition", "take", 0, "--tenant", caller.tenant.name)
        assert caller("keep_connection", ALLOWED) == "connected"

    def connections():
        return len(run("ss", "-tnH", "state", "established", "dst", f"{ALLOWED}:81").stdout.splitlines())

    at_first = connections()
    move = ["partition", "take", 1, "--tenant", mover.tenant.name]
    at_once(2, lambda index: cluster.cli(*[move, ["tenant", "withdraw", mover.tenant.name, ALLOWED]][index]))
    # The move itself can end the connection, before the worker has heard of the withdrawal. It has 5 s for that.
    time.sleep(5)
    assert mover("connect", ALLOWED, 80) == "EACCES"
    eventually(lambda: connections() == at_first - 1, within=20)

    owner = cluster.status()["partitions"][0]["owner"]
    cluster.signal(cluster.node(owner), signal.SIGSTOP)
    cluster.cli("tenant", "withdraw", orphan.tenant.name, ALLOWED)
    cluster.signal(cluster.node(owner), signal.SIGCONT)
    eventually(lambda: connections() == at_first - 2)
    cluster.until_serving()
    assert orphan("connect", ALLOWED, 80) == "EACCES"

    cluster.kill_all("etcd", "control")
    # Longer than a worker's lease on a grant.
    time.sleep(25)
    assert shop("open_connections") == [ALLOWED] and shop("connect", ALLOWED, 80) == "connected"
