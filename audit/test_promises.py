"""Every check passes an innocent record, and catches a violation planted in it."""

import itertools

import pytest

from .cluster import ROLES
from .features import CLONED, PROVISIONED, RETRIED, RETRIED_AT_LIMIT, STREAMED
from .hostile import ACTS
from .promises import PROMISES, answered_in_time, nothing_creeps
from .record import Fact, Record, runs_of
from .timetable import timetable
from .workload import ALIASED, CAPPED, DIARY, DOOR, PARCELS, POLITE, REBORN

PAGE = "shop/page-0"
CLOSED = dict(status=None, error="ConnectionClosedError")


class Story(Record):
    """A short history in which every promise is tried and kept. A call's token is its name here."""

    def __init__(self):
        super().__init__()
        self.change("limit", POLITE, 4, at=0)
        self.change("limit", CAPPED, 2, at=0)
        self.change("limit", CAPPED, 1, at=20)
        self.change("alias", ALIASED, 1, at=0)
        self.change("alias", ALIASED, 2, at=20)
        self.serve("page", PAGE, at=10)
        self.serve("next page", PAGE, at=12, sandbox="page")
        self.serve("polite", POLITE, at=10)
        self.serve("before the limit fell", CAPPED, at=19.8)
        self.serve("beside it", CAPPED, at=19.9)
        self.serve("just after the alias moved", f"{ALIASED}:live", at=21, version=2)
        self.serve("long after", f"{ALIASED}:live", at=26, version=2)
        self.serve("event", "mail/send", at=10, mode="Event", status=202)
        self.serve("rush", CAPPED, at=30, phase="rush")
        self.serve("roll call", PAGE, at=40, phase="roll call")
        self.ask("excess", CAPPED, at=30, phase="rush", status=429, error="TooManyRequestsException")
        self.ask("forged", POLITE, at=10, key="forged", status=403, error="InvalidSignatureException")
        self.ask("poison", "mail/send", at=10, mode="Event", status=202, act="fail")
        for attempt in range(3):
            self.run("poison", "mail/send/1", at=11 + 2 * attempt, step="failed")
        for at, build in [(0, 1), (10, None), (20, 2)]:
            self.change("life", REBORN, build, at=at)
        self.ask("deleted", REBORN, at=11, status=404, error="ResourceNotFoundException")
        self.serve("reborn", REBORN, at=21, version=2)
        self.serve("new key", DOOR, at=10, key="passing", phase="new key")
        self.ask(
            "old key", DOOR, at=12, key="passing", phase="just revoked", status=403, error="Unrecognized"
        )
        self.serve("parcel", PARCELS, at=10, parcel="digest", echo="digest")
        self.alter_run("parcel", parcel="digest")
        self.serve("diary", DIARY, at=10)
        self.faults.append(Fact(kind="pause", nodes=["frontend-1"], began=50, ended=55, trouble=None))
        self.faults.append(Fact(kind="power loss", nodes=["frontend-0"], began=60, ended=62, trouble=None))
        self.ask("stale", DIARY, at=70, connected=59, **CLOSED)
        self.ask("threw", DIARY, at=14, act="fail", error="RuntimeError")
        self.run("threw", f"{DIARY}/1", at=14, step="failed")
        self.ask("overran", DIARY, at=16, done=20, act="overrun", error="Sandbox.Timedout", took=3.95)
        held = dict(memory_mb=20, descriptors=50, cgroups=10, disk_mb=1, clients=0, sandboxes=[])
        held.update(node="worker-0", populated=0)
        self.samples += [Fact(phase="before", **held), Fact(phase="after", **held)]
        self.samples += [Fact(phase="load", pid=7, at=at, **held) for at in range(0, 1000, 100)]
        found = {"dead letters": ["poison"], "logs": ["roll call"], "leftovers": []}
        self.endings += [Fact(what=what, found=items) for what, items in found.items()]
        self.endings.append(Fact(what="diary", token="diary", found=["diary"], at=13))
        self.endings.append(Fact(what="panics", node="worker-0", found=[]))
        self.use_features()

    def use_features(self):
        for function in (CLONED[0], RETRIED, PROVISIONED):
            self.change("alias", function, 1, at=0)
        self.change("limit", RETRIED_AT_LIMIT, 1, at=0)
        self.change("limit", PROVISIONED, 1, at=0)
        for name, at, sandbox, previous in [("a", 10, "a", None), ("b", 10, "b", None), ("c", 12, "a", "a")]:
            self.serve(name, f"{CLONED[0]}:live", at=at, sandbox=sandbox)
            self.alter_run(name, imported="template", previous=previous, draws=[name])
        self.faults.append(Fact(kind="kill", nodes=["worker-1"], began=100.5, ended=102, trouble=None))
        self.serve("retried", f"{RETRIED}:live", at=100)
        self.run("retried", f"{RETRIED}/1", at=100.6, step="alive", sandbox="elsewhere")
        self.serve("stream", STREAMED[0], at=10, phase="stream")
        self.ask("broken stream", STREAMED[0], at=10, phase="stream", mode="URL", result=None, **CLOSED)
        self.serve("provisioned", f"{PROVISIONED}:live", at=200, phase="provisioned")
        self.alter_run("provisioned", imported="its own", previous=None, draws=[], age=20)
        self.endings.append(Fact(what="provisioned", found=["READY"]))
        self.endings.append(Fact(what="hostile acts", found=list(ACTS)))
        self.endings.append(Fact(what="snooping", tenant="mallory", found=["mallory"]))

    def change(self, what, of, value, at, status=200, result=None):
        answer = dict(status=status, acknowledged=status == 200, result=result, sent=at, done=at + 0.1)
        self.changes.append(Fact(what=what, of=of, value=value, frontend="frontend-0", **answer))

    def ask(self, token, function, at, **facts):
        usual = dict(act="finish", mode="RequestResponse", key=None, phase="load", frontend="frontend-0")
        answer = dict(status=200, error=None, version=None, request_id=token, sent=at, done=at + 0.1)
        times = dict(connected=at, departed=at, arrived=facts.get("done", at + 0.1))
        self.calls.append(Fact(token=token, function=function, **{**usual, **answer, **times, **facts}))

    def run(self, token, code, at, step="finished", sandbox=None):
        names = dict(run=token, token=token, request_id=token, sandbox=sandbox or token)
        times = dict(began=at, until=at + 0.8, at=at + 0.8, waited=0)
        self.runs.append(Fact(code=code, step=step, **times, **names))

    def serve(self, token, function, at, version=1, sandbox=None, **facts):
        self.ask(token, function, at, done=at + 1, result={"run": token, "token": token}, **facts)
        self.run(token, f"{function.split(':')[0]}/{version}", at + 0.1, sandbox=sandbox)

    def hold_late(self, **figures):
        for sample in self.samples[-2:]:
            vars(sample).update(figures)

    def lose_templates(self, leaving):
        vars(self.samples[0]).update(populated=100, cgroups=110, descriptors=150)
        setattr(self.samples[1], leaving, getattr(self.samples[0], leaving))

    def grow_busier(self, idle_s=1, descriptors=0, cgroups=0):
        """By 100 clients, 40 sandboxes, and what else is given."""
        names = [f"busy {number}" for number in range(40)]
        for name, sample in itertools.product(names, self.samples[-2:]):
            self.run(name, f"{PAGE}/1", at=sample.at - idle_s - 0.8)
        self.hold_late(clients=100, sandboxes=names, descriptors=270 + descriptors, cgroups=50 + cgroups)

    def alter_call(self, token, **facts):
        vars(next(call for call in self.calls if call.token == token)).update(facts)

    def alter_run(self, token, **facts):
        vars(next(run for run in self.runs if run.token == token)).update(facts)


PLANTED = [
    ("events_run", lambda s: s.ask("lost", "mail/send", at=10, mode="Event", status=202)),
    ("events_run", lambda s: s.alter_run("event", step="alive")),
    ("events_run", lambda s: s.endings[0].found.clear()),
    ("events_keep_their_id", lambda s: s.alter_run("poison", request_id="another")),
    ("one_run_at_a_time", lambda s: s.serve("intruder", PAGE, at=10.5, sandbox="page")),
    ("only_its_own_code", lambda s: s.alter_run("polite", code="blog/polite/1")),
    ("only_its_own_code", lambda s: s.serve("reuse", PAGE, at=15, version=2, sandbox="page")),
    ("only_its_own_code", lambda s: s.alter_call("long after", version="1")),
    ("limits_hold", lambda s: s.serve("third of two", CAPPED, at=19.95)),
    ("limits_hold", lambda s: s.serve("second of one", CAPPED, at=30.2)),
    ("limits_hold", lambda s: [s.serve(f"{n} of six", f"small/{n % 2}", at=10) for n in range(7)]),
    ("excess_gets_429", lambda s: s.alter_call("excess", done=32)),
    ("excess_gets_429", lambda s: s.alter_call("rush", status=429)),
    ("no_false_429", lambda s: s.ask("refused", POLITE, at=12, status=429, error="TooManyRequestsException")),
    ("alias_in_five_seconds", lambda s: s.alter_run("long after", code=f"{ALIASED}/1")),
    ("alias_at_once", lambda s: s.alter_run("just after the alias moved", code=f"{ALIASED}/1")),
    ("answered_in_time", lambda s: s.alter_call("page", arrived=15.1, done=15.1)),
    ("answered_in_time", lambda s: s.ask("dropped", PAGE, at=51, **CLOSED)),
    ("answered_in_time", lambda s: s.ask("on a later connection", POLITE, at=71, connected=63, **CLOSED)),
    ("answered_in_time", lambda s: s.ask("minutes after", POLITE, at=480, connected=59, **CLOSED)),
    ("answered_in_time", lambda s: s.alter_call("stale", frontend="frontend-2")),
    ("answered_in_time", lambda s: s.alter_call("stale", done=76)),
    ("answered_in_time", lambda s: s.alter_call("stale", error="ReadTimeoutError")),
    ("answered_in_time", lambda s: s.run("stale", f"{DIARY}/1", at=70)),
    ("success_is_true", lambda s: s.alter_run("page", step="alive")),
    ("success_is_true", lambda s: s.alter_call("page", result={"run": "polite", "token": "polite"})),
    ("refusal_is_true", lambda s: s.alter_call("page", status=503, error="ServiceException")),
    ("never_twice", lambda s: s.run("page", f"{PAGE}/1", at=11)),
    ("runs_end", lambda s: s.alter_run("polite", until=17)),
    ("strangers_stay_out", lambda s: s.run("forged", f"{POLITE}/1", at=10)),
    ("nothing_saved_is_lost", lambda s: s.alter_call("page", status=404)),
    ("nothing_saved_is_lost", lambda s: s.alter_call("roll call", status=503)),
    ("logs_are_kept", lambda s: s.endings[1].found.clear()),
    ("stores_and_routine_fail_nothing", lambda s: s.alter_call("page", error="Lanternfish.OutcomeUnknown")),
    ("events_are_accepted", lambda s: s.alter_call("event", status=503)),
    ("service_goes_on", lambda s: s.ask("unserved", PAGE, at=23, status=503)),
    ("nodes_recover", lambda s: setattr(s.faults[0], "trouble", "not ready")),
    ("nothing_leaks", lambda s: s.samples.pop(1)),
    ("nothing_leaks", lambda s: s.lose_templates(leaving="cgroups")),
    ("nothing_leaks", lambda s: s.lose_templates(leaving="descriptors")),
    *[
        ("nothing_leaks", lambda s, what=what: setattr(s.samples[1], what, 300))
        for what in ("memory_mb", "descriptors", "cgroups", "disk_mb")
    ],
    ("nothing_creeps", lambda s: s.hold_late(memory_mb=149)),
    ("nothing_creeps", lambda s: s.hold_late(disk_mb=258)),
    ("nothing_creeps", lambda s: s.hold_late(descriptors=115)),
    ("nothing_creeps", lambda s: s.hold_late(cgroups=43)),
    ("nothing_creeps", lambda s: s.grow_busier(descriptors=65)),
    ("nothing_creeps", lambda s: s.grow_busier(cgroups=33)),
    ("nothing_creeps", lambda s: s.grow_busier(idle_s=19)),
    # A leak that a fall in the load hides.
    (
        "nothing_creeps",
        lambda s: [vars(x).update(descriptors=150, clients=100 * (x.at < 500)) for x in s.samples[2:]],
    ),
    ("retries_wait", lambda s: s.run("poison", "mail/send/1", at=16)),
    ("retries_wait", lambda s: s.alter_run("poison", at=12.1, waited=0.3)),
    ("retries_wait", lambda s: s.alter_run("poison", at=17.1, waited=5)),
    ("retries_wait", lambda s: s.alter_run("poison", at=16.8, waited=5)),
    ("retries_wait", lambda s: s.alter_run("poison", at=12.1, waited=2.5)),
    ("errors_are_true", lambda s: s.alter_run("threw", step="finished")),
    ("errors_are_true", lambda s: s.alter_call("overran", done=19.8)),
    ("errors_are_true", lambda s: s.run("overran", f"{DIARY}/1", at=16)),
    ("errors_are_true", lambda s: s.alter_call("page", error="Runtime.ExitError")),
    ("requests_can_be_traced", lambda s: s.alter_run("page", request_id="another")),
    ("requests_can_be_traced", lambda s: s.alter_call("overran", request_id="page")),
    ("changes_are_served", lambda s: s.change("limit", CAPPED, 3, at=40, status=503)),
    (
        "alias_at_once",
        lambda s: [
            s.change("alias", ALIASED, 3, at=27, status=503, result="nothing was changed"),
            s.serve("after a refusal", f"{ALIASED}:live", at=28, version=3),
        ],
    ),
    ("nothing_crashes", lambda s: s.endings[4].found.append("thread 'main' panicked at")),
    ("attempts_are_not_wasted", lambda s: s.alter_run("poison", step="begin")),
    ("code_changes_at_once", lambda s: s.alter_run("reborn", code=f"{REBORN}/1")),
    ("code_changes_at_once", lambda s: s.run("deleted", f"{REBORN}/1", at=11)),
    ("code_changes_at_once", lambda s: s.alter_call("reborn", status=404)),
    ("payloads_arrive_whole", lambda s: s.alter_run("parcel", parcel="another")),
    ("payloads_arrive_whole", lambda s: s.alter_call("parcel", echo="another")),
    ("revoked_at_once", lambda s: s.run("old key", f"{DOOR}/1", at=12)),
    ("new_keys_work", lambda s: s.alter_call("new key", status=403)),
    ("logs_outlast_a_store", lambda s: s.endings[3].found.clear()),
    ("down_leaves_nothing", lambda s: s.endings[2].found.append("/proc/7")),
    ("never_twice", lambda s: s.run("retried", f"{RETRIED}/1", at=101)),
    ("never_twice", lambda s: [s.run("broken stream", f"{STREAMED[0]}/1", at=at) for at in (10, 11)]),
    ("limits_hold", lambda s: [s.run("retried", f"{RETRIED_AT_LIMIT}/1", at=at) for at in (100, 100.2)]),
    ("alias_at_once", lambda s: s.alter_run("b", code=f"{CLONED[0]}/2")),
    ("second_runs_match", lambda s: s.alter_run("retried", code=f"{RETRIED}/2")),
    ("second_runs_match", lambda s: s.alter_run("retried", request_id="another")),
    ("second_runs_match", lambda s: s.alter_run("retried", sandbox="elsewhere")),
    ("lost_hosts_are_retried", lambda s: s.alter_call("retried", error="Lanternfish.OutcomeUnknown")),
    ("clones_draw_their_own_numbers", lambda s: s.alter_run("b", draws=["new", "a"])),
    ("clones_inherit_only_an_import", lambda s: s.alter_run("b", previous="a")),
    ("clones_inherit_only_an_import", lambda s: s.alter_run("b", code=f"{CLONED[0]}/2")),
    ("only_snap_start_shares_an_import", lambda s: s.alter_run("b", imported="another")),
    ("only_snap_start_shares_an_import", lambda s: [s.alter_run(run, code=f"{RETRIED}/1") for run in "ab"]),
    ("streams_end_truthfully", lambda s: s.alter_call("broken stream", status=200, error=None)),
    (
        "deadlines_are_not_stretched",
        lambda s: [s.ask(f"{at}", DIARY, at=at, took=4.1) for at in range(10, 14)],
    ),
    ("streams_end_truthfully", lambda s: s.alter_run("stream", step="failed")),
    ("provisioned_sandboxes_wait", lambda s: s.alter_run("provisioned", age=0.1)),
    ("provisioned_sandboxes_wait", lambda s: setattr(s.endings[-3], "found", ["IN_PROGRESS"])),
    ("aliases_move_in_time", lambda s: setattr(s.changes[4], "done", 24.2)),
    ("neighbours_are_not_throttled", lambda s: s.alter_call("event", status=429)),
    ("neighbours_are_not_throttled", lambda s: s.change("limit", CAPPED, 3, at=61, status=429)),
    ("hostile_tenants_did_their_worst", lambda s: s.endings[-2].found.pop()),
    ("snoopers_find_only_themselves", lambda s: s.endings[-1].found.append("shop")),
    ("snoopers_find_only_themselves", lambda s: s.endings[-1].found.clear()),
]


@pytest.mark.parametrize("check", PROMISES)
def test_a_check_passes_the_innocent_and_catches_what_is_planted(check):
    assert {held for _, held in check(Story())} == {True}
    plants = [plant for name, plant in PLANTED if name == check.__name__]
    assert plants
    for plant in plants:
        story = Story()
        plant(story)
        assert not all(held for _, held in check(story))


def test_more_work_is_no_leak():
    story = Story()
    story.grow_busier(descriptors=64, cgroups=32)
    assert all(held for _, held in nothing_creeps(story))


def test_an_answer_that_was_only_read_late_is_in_time():
    story = Story()
    story.alter_call("page", done=16)
    assert all(held for _, held in answered_in_time(story))


def test_a_request_that_was_only_written_late_is_answered_in_time():
    story = Story()
    story.alter_call("page", departed=12, arrived=16, done=16)
    assert all(held for _, held in answered_in_time(story))


def test_a_run_lasts_only_as_long_as_the_witness_can_prove():
    said = [("begin", 1), ("alive", 2), ("finished", 9)]
    steps = [Fact(run="a", step=step, at=at, waited=0) for step, at in said]
    [run] = runs_of(steps)
    assert (run.began, run.until, run.step) == (1, 2, "finished")


def test_ten_minutes_of_timetable_fail_every_role_in_every_way():
    struck = {(entry.kind, entry.nodes[0].split("-")[0]) for entry in timetable(1, 600, 20)}
    ways = ["kill", "pause", "cut", "cut inward", "cut outward", "restart", "power loss"]
    assert {(way, role) for way in ways for role in ROLES} <= struck
