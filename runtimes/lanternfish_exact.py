"""Python's part in an exact template, which native/watch.h describes.

`before_fork` and `after_fork` may run in the middle of any instruction. They import nothing, and use only their own objects.
"""

from __future__ import annotations

import gc
import os
import sys

import _lanternfish_exact as native
import lanternfish_deferred as deferred
import lanternfish_deferred_logs as deferred_logs
import lanternfish_deferred_numpy as deferred_numpy
import lanternfish_probes as probes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

# Hidden values depend on how Python lays out its objects.
TESTED_VERSIONS = (3, 11), (3, 12), (3, 13), (3, 14)
STANDARD_FOLDER = os.path.dirname(os.__file__) + "/"
CODE_FOLDERS = "/var/task/", STANDARD_FOLDER + "site-packages/"

fork = native.fork


def begin(adapters: dict[str, Callable[[Any], None]], context_fields: dict[str, object]) -> None:
    """Each of the `adapters` will be called with the module of that name, once it has been imported."""

    def before_fork(action: str | None) -> bytes:
        adapters.clear()
        deferred.restore()
        native.make_constants_immortal(gc.get_objects())
        native.freeze_heap()
        for function in gc.collect, gc.get_objects, gc.get_referrers:
            native.intercept(function, unfreeze, True)
        return (
            f"{place_of(sys._getframe().f_back)}, which {action}".encode(errors="replace") if action else b""
        )

    def after_fork(log_stream: str) -> None:
        context_fields["log_stream_name"] = log_stream
        deferred.fill(log_stream)

    if sys.version_info[:2] not in TESTED_VERSIONS:
        native.give_up(b"imports are not watched in this version of Python")
    # These would see the stand-ins run.
    for function in sys.settrace, sys.setprofile, sys.addaudithook:
        native.intercept(function, fork_for_tracer)
    native.intercept(gc.freeze, fork_for_freeze)
    adapters.update(deferred.ADAPTERS | probes.ADAPTERS, logging=deferred_logs.adapt)
    adapters[deferred_numpy.MODULE] = deferred_numpy.adapt
    native.begin(before_fork, after_fork)
    deferred.begin(adapters)
    deferred.replacements.append(deferred_numpy.is_first_seed)
    probes.begin()


def fork_for_tracer(module: object, function: object) -> object:
    fork("traces Python")
    return NotImplemented


def fork_for_freeze(module: object) -> object:
    """What the function freezes could not be told from what the fork does."""
    fork("calls gc.freeze")
    return NotImplemented


def unfreeze(module: object, *arguments: object, **keywords: object) -> object:
    """A function that asks the collector about its objects must find those of the import too."""
    native.unfreeze_heap()
    return NotImplemented


def place_of(frame: FrameType | None) -> str:
    """The line of the handler's module, and that of the innermost package if it is another."""
    places = []
    while frame:
        file = frame.f_code.co_filename
        if file.startswith(("/var/task/", "/opt/", *CODE_FOLDERS)):
            places.append(
                f"{file.removeprefix(CODE_FOLDERS[0]).removeprefix(CODE_FOLDERS[1])}:{frame.f_lineno}"
            )
        frame = frame.f_back
    if not places:
        return "the standard library"
    return places[-1] if len(places) == 1 else f"{places[-1]} (in {places[0]})"
