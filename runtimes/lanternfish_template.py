"""Python's part in making clones. README.md has the protocol, and native/ the part that all runtimes share."""

import _thread
import gc
import os
import sys
from _frozen_importlib_external import SourceFileLoader

import _lanternfish_template as native
import lanternfish_randomness as randomness

# Common modules whose import does nothing that a function could want to differ between sandboxes, or to come after
# its own code. `ssl` is left out because gevent must patch it before it is imported.
PRELOADABLE = frozenset(
    """base64 collections contextlib copy csv dataclasses datetime decimal enum functools gzip hashlib hmac itertools
    json logging math pathlib random re secrets string struct tempfile traceback typing urllib.parse uuid""".split()
)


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


def prepare(flush_output):
    """Returns None if this process is ready to be cloned, or else the reason why it can't be, as bytes."""
    if _thread._count():
        threading = sys.modules.get("threading")
        names = ", ".join(thread.name for thread in threading.enumerate()[1:]) if threading else ""
        return f"it started a thread that is still running ({names})".encode(errors="replace")
    native.before_fork()
    flush_output()
    if native.inspect():
        # What is open may be garbage. A collection is slow, so it is made only in that case.
        gc.collect()
        if reason := native.inspect():
            return reason
    # A collection writes to every object that it visits, which would make each clone copy most of the heap.
    gc.freeze()


def serve():
    """Returns in each clone, with the name of its log stream.

    `random` reseeds itself after a fork. OpenSSL and `tempfile` do so when they see that the pid has changed.
    """
    event_loop = current_event_loop()
    native.set_suspects(randomness.finish())
    log_stream = native.serve()
    # asyncio forgets its loop at a fork, because it would share descriptors with the parent's. A clone has new ones.
    if event_loop:
        sys.modules["asyncio"].set_event_loop(event_loop)
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if uuid := sys.modules.get("uuid"):
        # `uuid1` would otherwise keep the template's random node ID, and libuuid its clock sequence.
        uuid._node = uuid._generate_time_safe = None
    return log_stream


def current_event_loop():
    """Unlike asyncio's public functions, this never makes one."""
    policy = getattr(sys.modules.get("asyncio.events"), "_event_loop_policy", None)
    return getattr(getattr(policy, "_local", None), "_loop", None)
