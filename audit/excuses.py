"""When a fault was such that a promise doesn't apply."""

from .clients import TIMEOUT_S
from .cluster import NODES, named

SLACK_S = 1  # For the clients' own delays: they are Python threads, often on the cluster's machine.
QUIET_S = (
    60  # Every client calls every front-end at least this often, and on an error closes all connections.
)


def disturbed(record, call, names, after_s, kinds=None, before_s=0):
    """Whether a fault was on a node whose name starts so, during the call or close to it."""
    return any(
        (kinds is None or fault.kind in kinds) and any(node.startswith(names) for node in fault.nodes)
        for fault in record.faults_during(call.sent - after_s, call.done + before_s)
    )


def stale(record, call):
    """Whether it went down a connection that its front-end had when it lost power, and so never closed."""
    reset = call.error == "ConnectionClosedError" and call.done - call.sent <= TIMEOUT_S + SLACK_S
    if not reset or call.connected is None or record.runs_by_token[call.token]:
        return False
    # A loss is dated from the machine's last sign of life, a moment early. It lasts for several seconds.
    return any(
        fault.kind == "power loss" and call.frontend in fault.nodes and call.connected < fault.began + SLACK_S
        for fault in record.faults_during(call.sent - QUIET_S, call.sent)
    )


def two_stores_down(record, call):
    """Only a loss of power on every store at once does this."""
    return sum(disturbed(record, call, node, 0, {"power loss"}) for node in named("nats")) >= 2


def blackout(record, since, until):
    """Whether every machine lost power, which nothing is promised to ride out."""
    losses = [fault for fault in record.faults_during(since, until) if fault.kind == "power loss"]
    return {node for fault in losses for node in fault.nodes} == set(NODES)
