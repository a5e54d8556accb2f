"""Every check passes an innocent record, and notices a violation planted in it."""

import collections

import pytest

from .plants import is_noticed
from .promises import PROMISES, a_timeout_is_true, violations
from .record import Fact, Record


class Story:
    """A short history in which every promise is tried and kept."""

    def __init__(self):
        self.facts = collections.defaultdict(list)
        for function, limit in {"capped/limited": 3, "capped/polite": 4, "mail/held": None}.items():
            self.change("limit", function, limit)
        self.change("alias", "mover/moving", "1")
        self.change("count", "mover/counter", 1)
        self.change("suspended", "idler", True)
        self.invokes()
        self.events()
        self.findings()

    def invokes(self):
        self.serve("steady/plain", 10, seconds=0.4)
        self.serve("steady/plain", 11)
        for function in "capped/limited", "capped/polite", "tight/b", "mover/moving:live":
            self.serve(function, 10)
        self.run(self.ask("steady/plain", 12, act="throw", error="RuntimeError"), 12, step="failed")
        overran = self.ask("steady/plain", 13, act="overrun", error="Sandbox.Timedout", done=16)
        self.run(overran, 13, step="alive", until=15.9)
        self.ask("capped/limited", 10, status=429)
        self.ask("idler/f", 10, status=403)
        self.ask("door/door", 10, status=403, phase="revoked")
        self.serve("fresh/new", 10, phase="cold start")
        self.serve("fresh/rare", 10, phase="after takeover")
        self.add("faults", kind="kill", nodes=["worker-1"], began=50, healed=55, ended=56)
        self.serve("steady/hedged", 50)
        self.serve("capped/limited", 80, phase="rush", done=81.5)
        self.ask("capped/limited", 80, phase="rush", status=429)

    def events(self):
        for function in "mail/held", "mail/once", "mail/long", "mail/reborn":
            self.serve(function, 10, event=True, status=202)
        poison = self.ask("mail/job", 10, event=True, status=202, act="fail")
        for at in 10, 12, 15:
            self.run(poison, at, step="failed")
        letter = dict(id=poison["id"], cause="RetriesExhausted", error="as asked", shown=poison["token"])
        self.add("findings", what="dead letters", letters=[letter], at=90)
        redriven = self.run(poison, 91)
        for condition in "RetriesExhausted", "Success":
            about = dict(requestId=poison["id"], condition=condition)
            self.add("records", token=poison["token"], about=about, response={"run": redriven["run"]})

    def findings(self):
        found = {
            "log": dict(lines=[self.serve("steady/diary", 10, act="print")["token"]]),
            "roll call": dict(token=self.serve("mover/kept", 85, phase="roll call")["token"]),
            "version": dict(number="1", build=1),
            "read": dict(setting="alias", of="mover/moving", value="1", sent=10, done=11),
            "drained": dict(node="worker-1", since=10, until=12),
            "hosts": dict(conditions=["serving"] * 8),
            "whole": dict(whole=True),
            "queue": dict(empty=True),
            "redrive": dict(left=[]),
        }
        for what, facts in found.items():
            self.add("findings", what=what, **facts)

    def add(self, facts, /, **fact):
        self.facts[facts].append(fact)
        return fact

    def change(self, what, of, value):
        usual = dict(frontend="frontend-0", status=200, ok=True, sent=1, done=2)
        self.add("changes", what=what, of=of, value=value, **usual)

    def ask(self, function, at, **unusual):
        token = f"call-{len(self.facts['calls'])}"
        usual = dict(frontend="frontend-0", status=200, act="finish", phase="load", seconds=0, timeout=3)
        usual.update(sent=at, done=at + 0.5, digest="parcel", echo="parcel")
        return self.add("calls", function=function, token=token, id=f"id-{token}", **usual | unusual)

    def run(self, call, at, **unusual):
        function = call["function"].split(":")[0]
        self.change("code", function, 1)
        usual = dict(
            run=f"run-{len(self.facts['runs'])}", code=f"{function}/1", version="1", sandbox=function
        )
        usual.update(worker="worker-0", began=at, until=at + 0.4, step="finished", digest="parcel")
        return self.add("runs", token=call["token"], id=call["id"], **usual | unusual)

    def serve(self, function, at, **unusual):
        call = self.ask(function, at, **unusual)
        call["answer"] = {"run": self.run(call, at)["run"], "token": call["token"]}
        return call


@pytest.mark.parametrize("check", PROMISES, ids=lambda check: check.__name__)
def test_a_check_passes_an_innocent_record_and_notices_its_plant(check):
    record = Record(Story().facts)
    judged = list(check(record))
    assert judged and not violations(judged)

    assert is_noticed(check, record, violations_before=0)
    assert list(check(record)) == judged, "the plant spoiled the real record"


def test_a_later_stall_of_the_recorder_does_not_hide_a_false_timeout():
    record = Record(Story().facts)
    record.stalls.append(Fact(began=500, ended=501))
    assert is_noticed(a_timeout_is_true, record, violations_before=0)
