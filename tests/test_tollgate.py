"""The walk-through in examples/tollgate, run as it is written."""

import os
import re
import shutil
from pathlib import Path

from harness import BINARY, ROOT, run
from playwright.sync_api import expect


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


def test_a_buyer_gets_tickets_in_a_browser_after_each_kind_of_setback(tenant, tmp_path, page):
    folder = shutil.copytree(ROOT / "examples/tollgate", tmp_path / "tollgate")
    page.goto(tenant.cli("deploy", cwd=folder).stdout.split()[-1].replace("localhost", "test"))

    def buy(card, answer):
        page.get_by_label("Card").fill(card)
        page.get_by_role("button", name="Buy").click()
        expect(page.get_by_role("status")).to_contain_text(answer)

    buy("declined", "The card was declined.")
    page.context.set_offline(True)
    buy("test", "try again")
    page.context.set_offline(False)
    buy("test", "Paid $259.20")
