"""Cuts a command short after each of its steps in turn."""

import itertools
from pathlib import Path
from signal import SIGKILL

from .support import exclusively, run


def cuts(calls=True, stride=1):
    """Yields a function for each step, which runs a `cli` until then. It ends once the command has got through."""
    with exclusively("cut.so") as library:
        if not library.exists():
            run("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"))
    codes = []

    def cut(cli, *arguments, **options):
        through = [
            "env",
            f"LD_PRELOAD={library}",
            f"CUT_AT={len(codes) * stride + 1}",
            f"CUT_CALLS={int(calls)}",
        ]
        done = cli(*arguments, through=through, check=False, **options)
        assert done.returncode in (0, -SIGKILL), f"after {len(codes)} cuts: {done.stderr}"
        codes.append(done.returncode)

    yield from itertools.takewhile(lambda _: 0 not in codes, itertools.repeat(cut))
    assert len(codes) > 1, "the command was never cut short"
