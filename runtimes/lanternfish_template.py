"""Python's part in making clones. README.md has the protocol, and native/ the part that all runtimes share."""

import gc
import os
import sys
import time
from _frozen_importlib_external import SourceFileLoader

import _lanternfish_template as native
import lanternfish_connections as connections
import lanternfish_randomness as randomness
import lanternfish_threads as threads

# Common modules whose import does nothing that a function could want to differ between sandboxes, or to come after
# its own code. `ssl` is left out because gevent must patch it before it is imported.
PRELOADABLE = frozenset(
    """base64 collections contextlib copy csv dataclasses datetime decimal enum functools gzip hashlib hmac itertools
    json logging math pathlib random re secrets string struct tempfile traceback typing urllib.parse uuid""".split()
)
# Leaves room in the body of `ready` for the second list.
MAX_LIST_BYTES = 512
HOOK_ADVICE = (
    ". Close it in a hook, as in `snapshot_restore_py.register_before_snapshot(client.close)`,"
    " and make a new one in a hook of `register_after_restore`"
)
UNREAD_RESPONSE = b"it has an HTTP response that it has not read to the end. Read it or close it during init"
# How long the tasks that priming left are given to finish.
LEFT_TASKS_TIMEOUT_S = 3

# asyncio's tasks from before priming. It is None if there was no priming.
tasks_of_import = None
must_reseed = False


def record_init():
    """Starts to note what the function's code does that matters to clones."""
    randomness.record()
    connections.record()


def begin_priming():
    """The variable stays set until the template is cloned, so that work which outlasts a call can also test it."""
    global tasks_of_import
    os.environ["LANTERNFISH_PRIMING"] = "1"
    tasks_of_import = unfinished_tasks()


def unfinished_tasks():
    loop = current_event_loop()
    return sys.modules["asyncio"].all_tasks(loop) if loop and not loop.is_closed() else set()


def finish_tasks_of_priming():
    """Every clone would run a task that is left. Returns a reason if one does not finish."""
    if tasks_of_import is None:
        return None
    deadline = time.monotonic() + LEFT_TASKS_TIMEOUT_S
    while left := unfinished_tasks() - tasks_of_import:
        if (timeout := deadline - time.monotonic()) <= 0:
            name = getattr(left.pop().get_coro(), "__qualname__", "unnamed")
            return f"it left an asyncio task running ({name})"
        current_event_loop().run_until_complete(sys.modules["asyncio"].wait(left, timeout=timeout))


def preload_standard_modules(handler_name):
    """Imports the standard modules that the handler's file names, without running any of the function's code."""
    function_folders = [folder for folder in sys.path if not folder.startswith(sys.base_prefix + "/lib")]
    for folder in filter(os.path.isdir, function_folders):
        # A file of the function's might be imported in place of a standard one.
        if any(file.partition(".")[0] in sys.stdlib_module_names for file in os.listdir(folder)):
            return
    module = handler_name.rpartition(".")[0]
    try:
        code = SourceFileLoader(module, f"{sys.path[0]}/{module.replace('.', '/')}.py").get_code(module)
    except Exception:
        return  # Each clone reports what is wrong with the handler, if anything is.
    for name in PRELOADABLE.intersection(code.co_names):
        __import__(name)


def before_snapshot_hooks():
    hooks = sys.modules.get("snapshot_restore_py")
    return hooks.get_before_snapshot()[::-1] if hooks else ()


def after_restore_hooks():
    hooks = sys.modules.get("snapshot_restore_py")
    return hooks.get_after_restore() if hooks else ()


def serve(flush_output):
    """Returns in each clone with the name of its log stream, or else once with the reason why not, as bytes."""
    global must_reseed
    if reason := finish_tasks_of_priming():
        return with_advice(reason)
    has_threads = threads.exist()
    reason, closed_by_fork_handlers = threads.review() if has_threads else (None, ())
    if reason:
        return with_advice(reason)
    if connections.has_unread_response():
        return UNREAD_RESPONSE

    def allow_closing():
        for fd in connections.closable(closed_by_fork_handlers):
            native.allow_closing(fd)

    if has_threads:
        # The inspection comes after the fork, when it is too late to collect what is open but garbage.
        gc.collect()
    else:
        native.before_fork()
        allow_closing()
        if native.inspect():
            # What is open may be garbage. A collection is slow, so it is made only in that case.
            gc.collect()
            allow_closing()
            if reason := native.inspect():
                return with_advice(reason.decode(errors="replace"))
    native.make_code_immortal(gc.get_objects())
    # A collection writes to every object that it visits, which would make each clone copy most of the heap.
    gc.freeze()

    event_loop = current_event_loop()
    if has_threads and (reason := threads.wait_until_idle()):
        return with_advice(reason)
    native.set_suspects(randomness.finish()[:MAX_LIST_BYTES] + b"\n" + connections.finish())
    flush_output()
    if has_threads:
        allow_closing()
    os.environ.pop("LANTERNFISH_PRIMING", None)
    must_reseed = True
    log_stream = native.serve_without_threads(os.fsencode(sys.executable)) if has_threads else native.serve()
    if isinstance(log_stream, bytes):
        return with_advice(log_stream.decode(errors="replace"))
    # asyncio forgets its loop at a fork, because it would share descriptors with the parent's. A clone has new ones.
    if event_loop:
        sys.modules["asyncio"].set_event_loop(event_loop)
    return log_stream


def with_advice(reason):
    if reason.startswith("it has a connection open"):
        reason += connections.culprits() + HOOK_ADVICE
    elif "started a thread" in reason:
        reason += HOOK_ADVICE
    return reason.encode(errors="replace")


def reseed():
    """`random` reseeds itself after a fork. OpenSSL and `tempfile` do so when they see that the pid has changed."""
    global must_reseed
    # The function's own forks are left as they would be in an ordinary sandbox.
    if not must_reseed:
        return
    must_reseed = False
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if uuid := sys.modules.get("uuid"):
        # `uuid1` would otherwise keep the template's random node ID, and libuuid its clock sequence.
        uuid._node = uuid._generate_time_safe = None


def current_event_loop():
    """Unlike asyncio's public functions, this never makes one."""
    policy = getattr(sys.modules.get("asyncio.events"), "_event_loop_policy", None)
    return getattr(getattr(policy, "_local", None), "_loop", None)


# This is the first fork handler, so the function's own, and the threads that they start, find new seeds.
os.register_at_fork(after_in_child=reseed)
