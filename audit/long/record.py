"""What happened in a run, timed in Unix seconds, and the questions that checks ask of it."""

from ..record import grouped

KINDS = ["calls", "changes", "runs", "records", "faults", "findings", "stalls"]
ROUTINE = {"restart", "stop", "hand-over", "move", "drain"}


class Fact(dict):
    """Whatever it does not say is None."""

    __getattr__ = dict.get


class Record:
    def __init__(self, saved):
        for kind in KINDS:
            setattr(self, kind, [Fact(fact) for fact in saved[kind]])
        self.index()

    def index(self):
        self.runs.sort(key=lambda run: run.began)
        self.call_by_token = {call.token: call for call in self.calls}
        self.runs_by_token = grouped(self.runs, lambda run: run.token)
        self.histories = grouped(self.changes, lambda change: (change.what, change.of))

    def copy(self):
        """Each fact is copied, but not what is inside it."""
        return Record(vars(self))

    def runs_of(self, call):
        return self.runs_by_token[call.token]

    def call_of(self, run):
        return self.call_by_token.get(run.token)

    def invokes(self, prefix=""):
        return [call for call in self.calls if not call.event and call.function.startswith(prefix)]

    def events(self, prefix=""):
        """Those that were accepted."""
        return [
            call
            for call in self.calls
            if call.event and call.status == 202 and call.function.startswith(prefix)
        ]

    def found(self, what):
        return [finding for finding in self.findings if finding.what == what]

    def the(self, what):
        [finding] = self.found(what)
        return finding

    def dead_letters(self):
        return {letter["id"]: Fact(letter) for letter in self.the("dead letters").letters}

    def faults_during(self, since, until, *names):
        """Those of the nodes or roles that are named, or else all."""
        faults = [fault for fault in self.faults if fault.began <= until and since <= fault.ended]
        return [fault for fault in faults if any(node.startswith(names or "") for node in fault.nodes)]

    def stalled(self, since, until):
        """Whether the recorder itself did."""
        return any(stall.began <= until and since <= stall.ended for stall in self.stalls)

    def possible(self, what, of, since, until):
        """The values that a setting can have had in between. A change is over once a later one is acknowledged."""
        changes = [
            change for change in self.histories[what, of] if not change.refused and change.sent <= until
        ]
        latest = max((change.sent for change in changes if change.ok and change.done <= since), default=0)
        return [change.value for change in changes if change.done > latest]

    def settled(self, call, *roles, after_s=8):
        """Its front-end is well, and no fault of these roles has just begun or ended. One may well be under way."""
        own = self.faults_during(min(exposed_since(call), call.sent - after_s), call.done, call.frontend)
        if any(fault.kind not in ROUTINE or call.status == 0 for fault in own) or self.stalled(
            call.sent, call.done
        ):
            return False
        others = self.faults_during(call.sent - after_s, call.done, *roles) if roles else []
        return not any(
            fault.kind not in ROUTINE and (call.sent - fault.began < after_s + 2 or call.done > fault.healed)
            for fault in others
        )


def exposed_since(call):
    """A call with no answer may have used a connection that had died before it was sent."""
    return call.sent if call.status else min(call.sent, max(call.connected, call.sent - 6))


def succeeded(call):
    return call.status == 200 and not call.error
