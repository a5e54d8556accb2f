"""Linux charges some of its memory to no cgroup. A function can have only so much of that."""

import socket

import pytest
from harness import zip_of
from harness.hostile import SOURCES

pytestmark = pytest.mark.xdist_group("hostile")

CODE = zip_of({"index.py": (SOURCES / "kernel_memory.py").read_bytes()})
IP_RECVERR = 11


@pytest.fixture
def ask(cluster, snap_start):
    tenant = cluster.new_tenant()
    (tenant.deploy_with_snap_start if snap_start else tenant.deploy)(code=CODE, MemorySize=128, Timeout=100)
    version = "1" if snap_start else "$LATEST"
    yield lambda do, *arguments: tenant.invoke(event={"do": do, "with": arguments}, Qualifier=version)
    tenant.client.delete_function(FunctionName="sample")


@pytest.mark.parametrize(
    "attack, sockets_in_each",
    [("make_udp_sockets", 1), ("leave_connections_unaccepted", 2), ("make_connections", 2)],
)
def test_a_sandbox_has_eight_sockets_for_each_megabyte(ask, attack, sockets_in_each):
    made, refusal = ask(attack).result
    assert refusal == "ENOBUFS" and 1000 < made * sockets_in_each < 2200


def test_no_option_enlarges_a_queue_that_is_not_charged(ask):
    for option in (
        (socket.SOL_SOCKET, socket.SO_RCVBUF),
        (socket.SOL_SOCKET, socket.SO_RCVLOWAT),
        (0, IP_RECVERR),
    ):
        before, after = ask("set_option", *option, 1 << 20).result
        assert before == after


def test_keep_alive_probes_are_at_least_ten_seconds_apart(ask):
    for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
        assert [ask("set_option", socket.IPPROTO_TCP, option, wish).result[1] for wish in (1, 45)] == [10, 45]


def test_a_sandbox_whose_unread_bytes_pin_pages_is_killed(ask):
    assert ask("pin_pages", 12_000).error["errorType"] == "Runtime.OutOfMemory"


def test_a_sandbox_with_thousands_of_byte_range_locks_is_killed(ask):
    assert ask("split_a_lock", 2000).result is None
    assert ask("split_a_lock", 50_000).error["errorType"] == "Runtime.ExitError"


def test_an_open_file_can_have_a_lock_of_its_own_only_on_the_whole(ask):
    assert ask("lock_open_files").result == ["ENOLCK", None, "EAGAIN"]


def test_sqlite_can_lock_and_unlock_for_as_long_as_it_likes(ask):
    assert ask("use_sqlite", 1000).result == 1000


def test_the_limit_that_stops_core_dumps_cannot_be_changed(ask):
    assert ask("lower_core_limit").result == [1, 1]
