"""Lets an exact template go on past the probes by which libraries learn of their surroundings, where every sandbox gets the same answer."""

from __future__ import annotations

import os
import sys
from errno import ENOENT

import _lanternfish_exact as native
from lanternfish_deferred import divert

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

STANDARD_FOLDER = os.path.dirname(os.__file__)
PATH_MODULES = "<frozen genericpath>", "<frozen posixpath>", STANDARD_FOLDER + "/pathlib"
# Their functions that take only a file's kind or size from its status.
PREDICATES = "exists lexists isdir isfile islink getsize is_dir is_file realpath _joinrealpath".split()
# The other arguments of `Popen._execute_child` can't make it fail in another way, or run any code.
RISKY_ARGUMENTS = "executable preexec_fn pass_fds cwd env shell gid gids uid".split()

UNAME = "/usr/bin/uname"

# The function may replace any of these in their modules.
access, environment, strerror = os.access, os.environ, os.strerror


def begin() -> None:
    """The watcher lets Python see the status of the sandbox's own files. Only these functions pass on its times and inode."""

    def note_caller(module: object, *arguments: object, **keywords: object) -> object:
        if not is_predicate(sys._getframe().f_back):
            native.reveal_status()
        return NotImplemented

    for function in os.stat, os.lstat, os.fstat:
        native.intercept(function, note_caller)


def is_predicate(frame: FrameType | None) -> bool:
    while frame and frame.f_code.co_filename.startswith(PATH_MODULES):
        if frame.f_code.co_name != "stat":
            return frame.f_code.co_name in PREDICATES
        frame = frame.f_back
    return False


def adapt_subprocess(subprocess: Any) -> None:
    """Starting a program that is not there, such as `git`, only fails."""
    execute = subprocess.Popen._execute_child
    names = execute.__code__.co_varnames

    def start(*values: Any) -> object:
        call = dict(zip(names, values, strict=False))
        words = call["args"]
        if type(words) not in (list, tuple) or not words or call["process_group"] != -1:
            return NotImplemented
        if any(call[name] not in (None, ()) and call[name] is not False for name in RISKY_ARGUMENTS):
            return NotImplemented
        if not all(type(word) is str and word.isprintable() for word in words) or not words[0].isidentifier():
            return NotImplemented
        if os.environ is not environment or any(
            access(f"{it or '.'}/{words[0]}", os.F_OK) for it in os.get_exec_path()
        ):
            return NotImplemented
        raise FileNotFoundError(ENOENT, strerror(ENOENT), words[0])

    divert(execute, start)


def adapt_platform(platform: Any) -> None:
    """`platform.platform()`, from which many clients make their user agent, runs `uname -p`. The image's has one answer."""

    def ask() -> object:
        subprocess: Any = __import__("subprocess")
        steps = subprocess.check_output, subprocess.run, subprocess.Popen.__init__
        programs = (f"{it or '.'}/uname" for it in os.get_exec_path())
        if os.environ is not environment or next((it for it in programs if access(it, os.F_OK)), "") != UNAME:
            return NotImplemented
        files = {it.__code__.co_filename if type(it) is type(ask) else None for it in steps}
        if files != {STANDARD_FOLDER + "/subprocess.py"}:
            return NotImplemented
        return native.output_of(UNAME, "-p").strip() or NotImplemented

    divert(platform._Processor.from_subprocess, ask)


def adapt_tempfile(tempfile: Any) -> None:
    """It would try to write a file with a random name."""

    def find_folder(*folders: object) -> object:
        return (
            "/tmp" if not any(folders) and tempfile._candidate_tempdir_list()[0] == "/tmp" else NotImplemented
        )

    divert(tempfile._get_default_tempdir, find_folder)


# By the name of a standard module.
ADAPTERS: dict[str, Callable[[Any], None]] = {
    "platform": adapt_platform,
    "subprocess": adapt_subprocess,
    "tempfile": adapt_tempfile,
}
