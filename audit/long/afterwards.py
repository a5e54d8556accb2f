"""Once the faults are over, every node is killed at once. All that was confirmed must still be there."""

import time
import urllib.parse

from ..cluster import wait_until
from .clients import FUNCTIONS, insist
from .cluster import NODES, at_once
from .workload import FRONTENDS

FRONTEND = FRONTENDS[0]
DEAD_LETTERS = "/lanternfish/v1/dead-letters"
SENDERS = ["mail", "idler", "door"]  # Of events.


def look_back(clients, faults, mended):
    cluster = clients.cluster
    time.sleep(6)
    for node in NODES:
        if not cluster.is_alive(node):
            clients.note("died", node=node, at=time.time())
    rush(clients)
    clients.note("hosts", conditions=[host["condition"] for host in cluster.status().get("hosts", [])])
    clients.note("whole", whole=wait_until(cluster.copies_are_whole, 30))

    faults.fault("kill", NODES, 1)
    insist(lambda: clients.reserve("mail/held", None))
    cluster.attempt("tenant", "resume", "idler")
    call_the_roll(clients)
    redrive(clients, mended)
    clients.note(
        "log", lines=[line.split()[-1] for line in read_log(clients, "steady/diary") if "line " in line]
    )
    for node in NODES:
        log = (cluster.running[node].home / "logs" / f"{node}.log").read_text(errors="replace").splitlines()
        if panics := [line[:300] for line in log if "panicked at" in line or line.startswith("panic:")]:
            clients.note("panic", node=node, lines=panics[:3])


def rush(clients):
    """Twice a function's limit at once, and twice an account's."""
    insist(lambda: clients.reserve("capped/limited", 4))
    insist(lambda: clients.reserve("tight/a", None))
    calls = enumerate(["capped/limited"] * 8 + ["tight/b"] * 12)
    at_once(lambda it: clients.invoke(it[1], FRONTENDS[it[0] % 2], 1.5, phase="rush"), calls)


def call_the_roll(clients):
    made = {change["of"] for change in clients.facts["changes"] if change["what"] == "code" and change["ok"]}
    for function in sorted(made - {"mail/reborn"}):
        name = f"{function}:live" if function == "mover/moving" else function
        call = insist(lambda: clients.invoke(name, FRONTEND, phase="roll call", wait_s=10), 15)
        clients.note("roll call", of=function, token=call["token"])
    for version in clients.noted("version"):
        clients.invoke(f"mover/moving:{version['number']}", FRONTEND, phase="roll call")
    path = f"{FUNCTIONS}/counter/configuration"
    clients.read("count", "mover/counter", FRONTEND, path, lambda it: int(it["Description"]))


def redrive(clients, mended):
    def drained():
        return all(dead_letters(clients, tenant)[1] == 0 for tenant in SENDERS)

    clients.note("queue", empty=wait_until(drained, 40))
    letters = [letter for tenant in SENDERS for letter in dead_letters(clients, tenant)[0]]
    for letter in letters[:20]:
        shown = clients.send("mail", FRONTEND, "GET", f"{DEAD_LETTERS}/{letter['id']}")
        letter["shown"] = shown["answer"].get("payload")
    clients.note("dead letters", letters=letters, at=time.time())

    mended.value = True
    insist(lambda: clients.send("mail", FRONTEND, "POST", f"{DEAD_LETTERS}/redrive", {"function": "job"}))
    wait_until(drained, 15)
    clients.note("redrive", left=[letter["id"] for letter in dead_letters(clients, "mail")[0]])


def dead_letters(clients, tenant):
    """And how many events are still queued."""
    letters, query = [], ""
    while True:
        page = insist(lambda: clients.send(tenant, FRONTEND, "GET", DEAD_LETTERS + query))["answer"]
        letters += page["dead_letters"]
        if not page.get("next"):
            return letters, page["queued"]
        query = "?next=" + urllib.parse.quote(page["next"], safe="")


def read_log(clients, function):
    tenant, name = function.split("/")
    headers = {"X-Amz-Target": "Logs_20140328.FilterLogEvents", "Content-Type": "application/x-amz-json-1.1"}
    lines, request = [], {"logGroupName": f"/aws/lambda/{name}"}
    while True:
        reply = clients.send(tenant, FRONTEND, "POST", "/", request, headers, wait_s=70, service="logs")
        assert reply["status"] == 200, reply
        lines += [event["message"].strip() for event in reply["answer"]["events"]]
        if not (token := reply["answer"].get("nextToken")):
            return lines
        request["nextToken"] = token
