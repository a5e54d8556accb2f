"""P70: the commands show logs, payloads and names with their control characters escaped."""

import json
import os
import subprocess

from ..cluster import wait_until
from ..node import PROGRAM
from .cluster import FUNCTIONS, REGION

CONTROLS = "\x1b]0;owned\x07\x1b[2J\x9b31m\r\x08\x7f\u202eevil\u2066"
HOSTILE = f"<img src=x onerror=\"document.title='owned'\">{CONTROLS}end"
REPEATS = """
exports.handle = async ({ say, fail }) => {
  console.log(say);
  if (fail) throw Object.assign(new Error(say), { name: say });
  return say;
};
"""


def test_commands_escape_control_characters(up):
    cluster = up()
    shop = cluster.tenant("shop")
    shop.create("f", REPEATS, "m.js", Runtime="nodejs22.x", Timeout=15, Description=HOSTILE, Publish=True)
    shop.must(
        "POST", f"{FUNCTIONS}/f/aliases", {"Name": "live", "FunctionVersion": "1", "Description": HOSTILE}
    )
    shop.configure_events("f", MaximumRetryAttempts=0)
    assert shop.event("f", json.dumps({"say": HOSTILE, "fail": 1}, ensure_ascii=False).encode()).status == 202
    [letter] = wait_until(shop.dead_letters, 20)

    environment = os.environ | {
        "AWS_ENDPOINT_URL": cluster.endpoints()[0],
        "AWS_REGION": REGION,
        "AWS_ACCESS_KEY_ID": shop.key["access_key_id"],
        "AWS_SECRET_ACCESS_KEY": shop.key["secret_access_key"],
    }
    for words in [
        ("invoke", "f", "--logs", "-d", json.dumps({"say": HOSTILE})),
        ("invoke", "f", "--logs", "-d", json.dumps({"say": HOSTILE, "fail": 1})),
        ("logs", "f", "--reports"),
        ("events", "show", letter["id"]),
        ("events", "list"),
        ("list",),
        ("list", "f"),
    ]:
        for command in [PROGRAM, *words], [PROGRAM, *words, "--json"]:
            done = subprocess.run(command, env=environment, capture_output=True, timeout=60)
            printed = (done.stdout + done.stderr).decode()
            assert "list" in words or "onerror" in printed, printed
            assert not [it for it in printed if it in CONTROLS and not " " <= it <= "~"], command
