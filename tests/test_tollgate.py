"""The walk-through in examples/tollgate, run as it is written."""

import os
import re
import shutil
from pathlib import Path

from harness import BINARY, ROOT, run


def test_the_walk_through_prints_what_it_says(tenant, tmp_path):
    folder = shutil.copytree(ROOT / "examples/tollgate", tmp_path / "tollgate")
    session = "".join(re.findall(r"```console\n(.*?)```", (folder / "README.md").read_text(), re.S))
    steps = re.findall(r"^\$ (.*)\n((?:(?!\$ ).*\n)*)", session, re.M)
    script = "".join(f"{command}\nprintf '\\0'\n" for command, _ in steps)
    path = f"{Path(BINARY).parent}:{os.environ['PATH']}"

    printed = run("bash", "-ec", script, cwd=folder, env=tenant.env | {"PATH": path}).stdout.split("\0")

    assert len(steps) > 10
    for (command, expected), actual in zip(steps, printed[:-1], strict=True):
        pattern = ".+".join(map(re.escape, expected.strip().split("…")))
        assert re.fullmatch(pattern, actual.strip()), f"$ {command}\n{actual}"
