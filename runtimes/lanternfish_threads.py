"""Decides whether a process with threads can be cloned. A clone has only the threads that its libraries start again.

A trial fork shows that. Each thread must be stopped by its library's fork handlers, or have a successor in the child.
"""

import gc
import marshal
import os
import select
import sys
import time

from lanternfish_connections import open_sockets

# How long fork handlers may take, and how long a thread is given to finish what it is doing.
TIMEOUT_S = 3
POLL_INTERVAL_S = 0.01
# The trial's child lists its threads this often, because a thread takes a moment to end or to name itself.
MAX_REPORTS = 25
MAX_NAMES = 4
SIGKILL = 9
# If one of these modules has this fork handler, it forgets its threads in a child and starts others when it needs them.
LAZY_FORK_HANDLERS = {"anyio._backends._asyncio": "_reset_threadpool_after_fork"}


def exist():
    return bool(other_thread_ids())


def review():
    """Returns `(reason, sockets)`: why the process can't be cloned, or else the inodes of sockets that a fork closes."""
    flush_telemetry()
    original_ids, original_sockets = other_thread_ids(), set(open_sockets())
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        report_until_killed(writer)
    os.close(writer)
    reports = open(reader, "rb")
    try:
        for _ in range(MAX_REPORTS):
            if not (report := read_report(reports)):
                return "its fork handlers did not finish", ()
            successors, child_sockets = report
            if not (lost := without_successor(original_ids, successors)):
                return None, original_sockets - child_sockets
        return describe(lost), ()
    finally:
        reports.close()
        try:
            os.kill(child, SIGKILL)
            os.waitpid(child, 0)
        except OSError:
            pass  # The function ignores SIGCHLD, or reaps children itself.


def wait_until_idle():
    """A working thread may hold a lock, which would stay locked in every clone. Returns a reason if one keeps working."""
    deadline, before = time.monotonic() + TIMEOUT_S, {}
    while True:
        frames, threads = sys._current_frames(), python_threads()
        now = {id: (frame, frame.f_lasti) for id in threads if (frame := frames.get(threads[id].ident))}
        working = [id for id in now if now[id] != before.get(id) or "\nState:\tS" not in read(id, "status")]
        if not working:
            return None
        if time.monotonic() > deadline:
            return describe({id: threads[id] for id in working})
        before = now
        time.sleep(POLL_INTERVAL_S)


def flush_telemetry():
    """After a fork these libraries drop what they had queued, since they expect the parent to send it."""
    owners = [getattr(target_of(thread), "__self__", None) for thread in python_threads().values()]
    flushes = [owner.force_flush for owner in owners if is_opentelemetry_batch(type(owner))]
    if tracer := vars(sys.modules.get("ddtrace.trace", sys)).get("tracer"):
        flushes.append(tracer.flush)
    for flush in flushes:
        # It may retry for longer than init may take. The thread is then still there, and prevents cloning.
        thread = sys.modules["threading"].Thread(target=flush, name="flush", daemon=True)
        thread.start()
        thread.join(TIMEOUT_S)


def is_opentelemetry_batch(kind):
    return kind.__module__.startswith("opentelemetry.") and kind.__name__.startswith("Batch")


def report_until_killed(writer):
    gc.disable()  # A collection would copy the heap, within the template's limit on memory.
    try:
        reports = open(writer, "wb")
        while True:
            marshal.dump(([kind_of(*each) for each in running().items()], set(open_sockets())), reports)
            reports.flush()
            time.sleep(POLL_INTERVAL_S)
    finally:
        os._exit(0)


def read_report(reports):
    poller = select.poll()
    poller.register(reports)
    try:
        return poller.poll(TIMEOUT_S * 1000) and marshal.load(reports)
    except EOFError:
        return None  # The child has died.


def without_successor(original_ids, successors):
    """All threads of a kind are counted, so that one library's new thread is not taken for another's successor."""
    threads = {id: thread for id, thread in running().items() if not is_replaced_lazily(thread)}
    kinds = {id: kind_of(id, thread) for id, thread in threads.items()}
    here = list(kinds.values())
    missing = {kind for kind in here if here.count(kind) > successors.count(kind)}
    # A new native thread shows that a fork handler stopped the old one. A new Python thread shows nothing,
    # since each `Timer` of a chain starts the next.
    return {
        id: thread
        for id, thread in threads.items()
        if kinds[id] in missing and (thread or id in original_ids)
    }


def is_replaced_lazily(thread):
    module = thread and code_of(thread)[0]
    return module in LAZY_FORK_HANDLERS and hasattr(sys.modules.get(module), LAZY_FORK_HANDLERS[module])


def kind_of(id, thread):
    """A hash of the function that a Python thread runs, or of a native thread's name, by which successors are matched."""
    return hash(code_of(thread) if thread else read(id, "comm"))


def describe(threads):
    names = {thread.name if thread else read(id, "comm").strip() for id, thread in threads.items()}
    modules = {code_of(thread)[0] if thread else native_package(id) for id, thread in threads.items()}
    packages = {module.partition(".")[0] for module in modules if module} - sys.stdlib_module_names
    if any(threads.values()):
        reason = "it started a thread that is still running"
    else:
        reason = "a native library started a thread"
    owners = f", in {' and '.join(sorted(packages))}" if packages else ""
    return f"{reason} ({', '.join(sorted(names)[:MAX_NAMES])}){owners}"


def native_package(id):
    """The function's package to which an address on this thread's stack belongs."""
    try:
        stack_pointer = int(read(id, "syscall").split()[-2], 16)
        mappings = [line.split() for line in read(id, "maps").splitlines()]
        ranges = [(range(*(int(end, 16) for end in row[0].split("-"))), row[1], row[-1]) for row in mappings]
        stack = next(addresses for addresses, *_ in ranges if stack_pointer in addresses)
        with open("/proc/self/mem", "rb", buffering=0) as memory:
            words = os.pread(memory.fileno(), min(stack.stop - stack_pointer, 1 << 16) & ~7, stack_pointer)
    except (OSError, ValueError, IndexError, StopIteration):
        return None
    roots = sorted((f"{root}/" for root in sys.path if root.startswith(("/var/task", "/opt"))), reverse=True)
    for addresses, mode, path in ranges:
        root = next((root for root in roots if "x" in mode and path.startswith(root)), None)
        if root and any(word in addresses for word in memoryview(words).cast("Q")):
            return path.removeprefix(root).partition("/")[0]


def other_thread_ids():
    return {int(id) for id in os.listdir("/proc/self/task")} - {os.getpid()}


def running():
    """By ID, each other thread's object, or None for a native thread."""
    return dict.fromkeys(other_thread_ids()) | python_threads()


def python_threads():
    threading = sys.modules.get("threading")
    return {
        thread.native_id: thread
        for thread in (threading.enumerate() if threading else ())
        # `threading` makes up an object for any native thread that has run Python code.
        if thread.native_id not in (None, os.getpid()) and type(thread).__name__ != "_DummyThread"
    }


def target_of(thread):
    return getattr(thread, "_target", None) or thread.run


def code_of(thread):
    target = target_of(thread)
    return getattr(target, "__module__", None), getattr(target, "__qualname__", None)


def read(id, name):
    try:
        with open(f"/proc/self/task/{id}/{name}", errors="replace") as file:
            return file.read()
    except OSError:
        return ""  # The thread has ended.
