"""Python's part in making clones. README.md has the protocol, and native/ the part that all runtimes share."""

import _signal
import gc
import os
import sys

import _lanternfish_template as native
import lanternfish_connections as connections
import lanternfish_priming as priming
import lanternfish_randomness as randomness
import lanternfish_threads as threads

HOOK_ADVICE = (
    ". Close it in a hook, as in `snapshot_restore_py.register_before_snapshot(client.close)`,"
    " and make a new one in a hook of `register_after_restore`"
)

# It goes between obstacles, here and in native/template.c.
ALSO = ". Also, "

must_reseed = False


def record_init():
    """Starts to note what the function's code does that matters to clones."""
    randomness.record()
    connections.record()


def begin_priming(context_class):
    priming.begin()
    randomness.watch_context(context_class)


def before_snapshot_hooks():
    hooks = sys.modules.get("snapshot_restore_py")
    return hooks.get_before_snapshot()[::-1] if hooks else ()


def after_restore_hooks():
    hooks = sys.modules.get("snapshot_restore_py")
    return hooks.get_after_restore() if hooks else ()


def serve(flush_output):
    """Returns in each clone with the name of its log stream, or else once with every reason why not, as bytes."""
    global must_reseed
    if reasons := list(filter(None, find_obstacles())):
        return ALSO.join(with_advice(reasons)).encode(errors="replace")
    connections.finish()
    native.make_code_immortal(gc.get_objects())
    native.freeze_heap()

    event_loop, wakeup_fd = current_event_loop(), _signal.set_wakeup_fd(-1)
    flush_output()
    os.environ.pop("LANTERNFISH_PRIMING", None)
    must_reseed = True
    log_stream = native.serve()
    # asyncio forgets these at a fork, because they would share descriptors with the parent's. A clone has new ones.
    if event_loop:
        sys.modules["asyncio"].set_event_loop(event_loop)
    if wakeup_fd >= 0:
        _signal.set_wakeup_fd(wakeup_fd)
    return log_stream


def find_obstacles():
    yield priming.finish()
    if reason := threads.review():
        yield reason
        # The threads go on changing what is looked at, which must not turn a fallback into an error.
        try:
            yield from listed(native.inspect_beside_threads()) + randomness.review()
        except RuntimeError:
            pass
        return
    native.before_fork()
    if inspect():
        # What is open may be garbage. A collection is slow, so it is made only in that case.
        gc.collect()
        yield from listed(inspect())
    yield from randomness.review()


def listed(reasons):
    return (reasons or b"").decode(errors="replace").split(ALSO)


def inspect():
    for fd in connections.pooled():
        native.allow_closing(fd)
    return native.inspect()


def with_advice(reasons):
    advice = HOOK_ADVICE
    for reason in reasons:
        if reason.startswith("it has a connection open"):
            reason, advice = reason + connections.culprits() + advice, ""
        elif "started a thread" in reason or reason.startswith("it has a file in /tmp open"):
            reason, advice = reason + advice, ""
        yield reason


def reseed():
    global must_reseed
    # The function's own forks are left as they would be in an ordinary sandbox.
    if must_reseed:
        must_reseed = False
        randomness.reseed()


def current_event_loop():
    """Unlike asyncio's public functions, this never makes one."""
    policy = getattr(sys.modules.get("asyncio.events"), "_event_loop_policy", None)
    return getattr(getattr(policy, "_local", None), "_loop", None)


# This is the first fork handler, so the function's own, and the threads that they start, find new seeds.
os.register_at_fork(after_in_child=reseed)
