"""Linux charges some of its memory to no cgroup. A function can have only so much of that."""

import os
import platform
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from signal import SIGALRM, SIGCONT, SIGSTOP

import pytest
from harness import Hold, eventually, known_bug, require, run, skip_unless, symptom, zip_of
from harness.hostile import SOURCES

pytestmark = pytest.mark.xdist_group("hostile")

CODE = zip_of({"index.py": (SOURCES / "kernel_memory.py").read_bytes()})
IP_RECVERR = 11
FLOCK, LISTEN = {"x86_64": ("73", "50"), "aarch64": ("32", "201")}[platform.machine()]
# The kernel's lists of free pages grow by 4 GB between any two readings.
KEEPS_FREEING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    static long pages;
    if (strcmp(path, "/proc/zoneinfo"))
        return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
    int fd = memfd_create("zoneinfo", MFD_CLOEXEC);
    dprintf(fd, "count: %ld\n", pages += 1 << 20);
    lseek(fd, 0, SEEK_SET);
    return fd;
}
"""


@pytest.fixture(scope="module")
def without_growth(module_cluster, tmp_path_factory):
    """Its worker never sees the machine lose memory. Other programs would make that happen, and have all locks counted."""
    require("cc")
    shim = tmp_path_factory.mktemp("shim") / "shim.so"
    run("cc", "-shared", "-fPIC", "-o", shim, "-x", "c", "-", "-ldl", input=KEEPS_FREEING)
    return module_cluster("--partitions", 1, "--workers", 1, env={"LD_PRELOAD": str(shim)})


@pytest.fixture
def ask(cluster, sandbox_kind):
    tenant = cluster.new_tenant()
    version = tenant.deploy_as(sandbox_kind, code=CODE, MemorySize=128, Timeout=100)
    yield lambda do, *arguments: tenant.invoke(event={"do": do, "with": arguments}, Qualifier=version)
    tenant.client.delete_function(FunctionName="sample")


@pytest.mark.parametrize("attack", ["leave_connections_unaccepted", "make_connections"])
def test_a_sandbox_has_eight_sockets_for_each_megabyte(ask, attack):
    made, refusal = ask(attack).result
    assert refusal == "ENOBUFS" and 500 < made < 1100


def test_a_sandbox_with_thousands_of_unfinished_datagrams_is_killed(ask):
    assert ask("leave_datagrams_unfinished").error["errorType"] == "Runtime.OutOfMemory"


def test_no_option_enlarges_a_queue_that_is_not_charged_or_shortens_a_timer(ask):
    options = [(socket.SOL_SOCKET, name) for name in (socket.SO_RCVBUF, socket.SO_RCVLOWAT)]
    options += [(socket.IPPROTO_TCP, name) for name in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL)]
    for option in [*options, (socket.IPPROTO_IP, IP_RECVERR)]:
        before, after = ask("set_option", *option, 5).result
        assert before == after


def test_a_sandbox_whose_unread_bytes_pin_pages_is_killed(ask):
    assert ask("pin_pages", 12_000).error["errorType"] == "Runtime.OutOfMemory"


@known_bug("disguised_pinned_pages_pass_the_limit")
def test_a_sandbox_that_pins_pages_with_larger_fragments_is_killed_too(ask):
    """A packet of these is larger than its own structures, even in Linux 6.1, where those take 1,280 bytes."""
    answer = ask("pin_pages", 9000, 400, 2)

    symptom(answer.payload is None, "it ran to its end")
    assert answer.error["errorType"] == "Runtime.OutOfMemory"


def test_a_sandbox_with_a_million_byte_range_locks_is_killed(ask):
    assert ask("split_a_lock", 1_000_000).error["errorType"] == "Runtime.OutOfMemory"


def test_a_busy_sandboxs_locks_are_counted_though_they_take_too_little_memory_to_show(
    without_growth, sandbox_kind
):
    tenant = without_growth.new_tenant()
    version = tenant.deploy_as(sandbox_kind, code=CODE, MemorySize=128, Timeout=100)

    answer = tenant.invoke(event={"do": "hold_locks_and_work", "with": [12_000]}, Qualifier=version)

    assert answer.error["errorType"] == "Runtime.OutOfMemory"


def test_locks_are_found_behind_thousands_of_descriptors(without_growth, sandbox_kind):
    tenant = without_growth.new_tenant()
    version = tenant.deploy_as(sandbox_kind, code=CODE, MemorySize=1024, Timeout=100)

    answer = tenant.invoke(event={"do": "hold_locks_behind_descriptors", "with": [12_000]}, Qualifier=version)

    assert "file locks held too much" in answer.error["errorMessage"]


def test_a_process_has_exactly_one_table_of_descriptors(ask):
    assert ask("part_descriptors_from_process").result == [-1, -1]


def test_an_open_file_can_have_locks_of_its_own(ask):
    assert ask("lock_open_files").result == [None, None, None, "EAGAIN", "EAGAIN", None]


def test_locks_that_are_hidden_behind_mappings_are_bounded(ask):
    taken, refusal, after_unlocking = ask("hide_locks_behind_mappings").result
    assert refusal == "ENOLCK" and 10_000 < taken < 10_600
    assert after_unlocking == [None] * 3


def test_locks_no_longer_count_once_their_file_is_closed(ask):
    for kind in "named", "deleted":
        assert ask("close_files_that_have_locks", kind).result is None


@known_bug("closed_files_locks_stay_counted")
def test_nor_do_they_if_another_lock_always_remains_on_that_file(ask):
    refusal = ask("close_files_that_have_locks", "always locked").result

    symptom(refusal == "ENOLCK", refusal)
    assert refusal is None


def test_a_signal_interrupts_none_of_80_000_flocks_that_do_not_wait(tenant, sandbox_kind):
    version = tenant.deploy_as(sandbox_kind, code=CODE, Timeout=60)
    event = {"do": "try_locks_under_signals", "with": [40_000]}
    assert tenant.invoke(event=event, Qualifier=version).result == 0


def test_a_signal_interrupts_no_call_on_its_way_to_init(ask):
    assert ask("call_init_under_signals", 500, None).result == []


def test_a_signal_does_not_interrupt_a_call_that_init_has_yet_to_take_up(ask):
    assert signalled_in(LISTEN, ask, "listen_once_released", None) == 0


@known_bug("signal_interrupts_static_programs")
@pytest.mark.parametrize("sandbox_kind", ["ordinary"], scope="module")
def test_a_signal_interrupts_no_call_of_a_static_program_either(ask):
    """Opening the C library by its path passes by the preloaded one, as a static program does."""
    status = signalled_in(LISTEN, ask, "listen_once_released", "/lib64/libc.so.6")

    symptom(status == -1, "the call failed once it was signalled")
    assert status == 0


@pytest.mark.parametrize("library", [None, "/lib64/libc.so.6"], ids=["dynamic", "static"])
def test_a_signal_ends_a_wait_for_a_lock_only_if_its_handler_asks_for_that(ask, library):
    assert ask("wait_for_locks_under_signals", True, library).result == [None] * 4
    assert ask("wait_for_locks_under_signals", False, library).result == ["EINTR"] * 2


def test_a_signal_that_comes_as_a_wait_for_a_lock_begins_ends_it(ask):
    assert signalled_in(FLOCK, ask, "wait_for_a_lock_once_released", "/var/task/index.py") == "interrupted"


def signalled_in(call, ask, *request):
    """Init is stopped, so that the signal surely comes during the first try. A timer would race, as it does on Linux."""
    skip_unless(os.geteuid() == 0, "looking into init takes root")
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(ask, *request, hold.event["hold"])
        eventually(lambda: hold.runs)
        init, runtime = init_and_runtime(hold)
        os.kill(init, SIGSTOP)
        try:
            threads = Path(f"/proc/{init}/task")
            eventually(lambda: all("\tT (" in (it / "status").read_text() for it in threads.iterdir()))
            hold.release()
            eventually(lambda: Path(f"/proc/{runtime}/syscall").read_text().split()[0] == call)
            before = times_asleep(runtime)
            os.kill(runtime, SIGALRM)
            if call == LISTEN:  # Around `flock`, signals are held back.
                eventually(lambda: times_asleep(runtime) > before)
        finally:
            os.kill(init, SIGCONT)

        return answer.result().result


def times_asleep(pid):
    return int(
        re.search(r"^voluntary_ctxt_switches:\t(\d+)", Path(f"/proc/{pid}/status").read_text(), re.M)[1]
    )


def init_and_runtime(hold):
    """They are the first two processes of the sandbox."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "root/tmp" / hold.event["hold"]).exists():
                inner = re.search(r"^NSpid:.*\t(\d+)$", (process / "status").read_text(), re.M)[1]
                found[int(inner)] = int(process.name)
    return [found[inner] for inner in sorted(found)[:2]]


def test_a_signal_interrupts_no_call_that_never_waits_on_linux(ask):
    assert ask("use_sqlite_and_sockets_under_signals", 3000).result == 3000


def test_the_limit_that_stops_core_dumps_cannot_be_changed(ask):
    assert ask("lower_core_limit").result == [1, 1]
