"""Notes which code draws random values during a template's init, because every clone inherits what that code keeps."""

import _random
import os
import sys

# What these draw during init is used at once, or is drawn again after a fork.
SAFE_PACKAGES = frozenset(
    """tempfile botocore boto3 s3transfer aws_lambda_powertools urllib3 stripe bson pymongo redis opentelemetry
    sentry_sdk ddtrace aws_xray_sdk psycopg_pool""".split()
)

# The first line at which each package drew. It is None except between `record` and `finish`.
suspects = None
NativeRandom, native_urandom = _random.Random, os.urandom


def record():
    """This must come before `random` is imported, which takes both of these as it loads."""
    global suspects
    suspects = {}
    _random.Random, os.urandom = WatchedRandom, WatchedUrandom()


def finish():
    """Returns the code to warn of, as bytes."""
    global suspects
    found, suspects = suspects, None
    if found is None:
        return b""
    # Clones get the native functions back, except in modules that imported them by name.
    del WatchedRandom.seed, WatchedRandom.random, WatchedRandom.getrandbits
    _random.Random = NativeRandom
    for module, name in (os, "urandom"), (sys.modules.get("random"), "_urandom"):
        if isinstance(getattr(module, name, None), WatchedUrandom):
            setattr(module, name, native_urandom)
    for name in "random", "getrandbits":
        method = getattr(sys.modules.get("random"), name, None)
        if isinstance(generator := getattr(method, "__self__", None), WatchedRandom):
            setattr(sys.modules["random"], name, getattr(generator, name))
    return ", ".join(found.values()).encode(errors="replace")


def note_draw():
    """Blames the nearest caller outside the standard library, unless a standard module is being imported."""
    frame = sys._getframe(2) if suspects is not None else None
    while frame:
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if package in SAFE_PACKAGES or package in ("importlib", "_frozen_importlib"):
            return
        if package not in sys.stdlib_module_names:
            file = frame.f_code.co_filename.removeprefix("/var/task/")
            suspects.setdefault(package, f"{file}:{frame.f_lineno}")
            return
        frame = frame.f_back


class WatchedUrandom:
    """`secrets`, `uuid` and numpy's generators all draw from this. A function would become a method in a class."""

    __name__ = "urandom"

    def __call__(self, size):
        note_draw()
        return native_urandom(size)


class WatchedRandom(NativeRandom):
    """The base of `random.Random`. A generator that was given a seed repeats itself in ordinary starts too."""

    _is_unpredictable = False

    def seed(self, seed=None):
        self._is_unpredictable = seed is None
        if seed is None:
            note_draw()
        NativeRandom.seed(self, seed)

    def random(self):
        if self._is_unpredictable:
            note_draw()
        return NativeRandom.random(self)

    def getrandbits(self, count):
        if self._is_unpredictable:
            note_draw()
        return NativeRandom.getrandbits(self, count)
