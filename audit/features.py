"""More load from the same tenants: SnapStart, second runs, provisioned concurrency and streamed responses."""

import itertools
import time

from .cluster import wait_until
from .workload import arrivals, together

CLONED = ["tollgate/cloned-python", "tollgate/cloned-node"]
RETRIED = "shop/retried"  # Always has room for a second run.
RETRIED_AT_LIMIT = "blog/retried-at-limit"  # Often has none.
PROVISIONED = "mail/provisioned"  # All of its limit is provisioned.
STREAMED = ["blog/streamed", "blog/streamed-retried"]

LIMITED = {RETRIED_AT_LIMIT: 6, PROVISIONED: 4}
RETRYING = [RETRIED, RETRIED_AT_LIMIT, STREAMED[1]]
MOVING = {CLONED[0]: 5, CLONED[1]: 5, RETRIED: 3, PROVISIONED: 20}  # Seconds between moves of each alias.
VERSIONS = 3

SNAP_START = {"SnapStart": {"ApplyOn": "PublishedVersions"}}
SETTINGS = {
    CLONED[0]: {"Runtime": "python3.13", **SNAP_START},
    CLONED[1]: {"Runtime": "nodejs22.x", **SNAP_START},
    **dict.fromkeys([RETRIED, RETRIED_AT_LIMIT, PROVISIONED], {"Runtime": "python3.11"}),
    **dict.fromkeys(STREAMED, {"Runtime": "nodejs22.x", "Handler": "handler.stream"}),
}
URLS = {}


def set_up(clients):
    done = []
    for name, settings in SETTINGS.items():
        clients.handlers[name] = "handler.cjs" if "node" in settings["Runtime"] else "handler.py"
        tags = {"lanternfish:retry-on-host-loss": "true"} if name in RETRYING else {}
        done += [clients.create(name, Tags=tags, **settings)]
    for name in MOVING:
        done += [clients.publish(name, version) for version in range(2, VERSIONS + 1)]
        done += [clients.point(name, 1, "create_alias")]
    done += [clients.reserve(name, limit) for name, limit in LIMITED.items()]
    assert all(done), "setting up failed; see changes.jsonl"
    count = {"ProvisionedConcurrentExecutions": LIMITED[PROVISIONED]}
    ask(clients, PROVISIONED, "put_provisioned_concurrency_config", Qualifier="live", **count)
    for name in STREAMED:
        made = ask(clients, name, "create_function_url_config", AuthType="NONE", InvokeMode="RESPONSE_STREAM")
        ask(
            clients,
            name,
            "add_permission",
            StatementId="all",
            Action="lambda:InvokeFunctionUrl",
            Principal="*",
        )
        URLS[name] = made["FunctionUrl"]
    clients.disconnect()


def ask(clients, function, operation, **arguments):
    """A call that is made while nothing is failing, so it raises any error."""
    tenant, name = function.split("/")
    return getattr(clients.sdk(tenant, "frontend-0"), operation)(FunctionName=name, **arguments)


def clones(clients, random, end):
    """In bursts, so that new clones are needed all the time."""
    for start in arrivals(random, end, lambda elapsed: 50 if elapsed % 9 < 1 else 12):
        [act] = random.choices(["finish", "fail", "exit"], [93, 2, 5])
        start(clients.invoke, f"{random.choice(CLONED)}:live", min(1, random.expovariate(6)), act)


def second_runs(clients, random, end):
    for start in arrivals(random, end, lambda _: 20):
        [act] = random.choices(["finish", "fail"], [97, 3])
        name = random.choice([f"{RETRIED}:live", RETRIED_AT_LIMIT])
        start(clients.invoke, name, random.uniform(0.1, 1), act)


def provisioned(clients, random, end):
    for start in arrivals(random, end, lambda elapsed: 20 if elapsed % 25 < 5 else 0):
        start(clients.invoke, f"{PROVISIONED}:live", 0.3)


def streamed(clients, random, end):
    for start in arrivals(random, end, lambda _: 8):
        name = random.choice(STREAMED)
        [act] = random.choices(["finish", "fail", "exit", "overrun"], [88, 6, 3, 3])
        seconds = 6 if act == "overrun" else random.uniform(0.1, 1.2)
        start(clients.stream, name, seconds, act, random.choice([None, URLS[name]]))


def releases(clients, random, end):
    def keep_moving(name):
        for count in itertools.takewhile(lambda _: time.time() < end, itertools.count(1)):
            clients.point(name, count % VERSIONS + 1)
            time.sleep(max(0, min(MOVING[name], end - time.time())))

    together(*[lambda name=name: keep_moving(name) for name in MOVING])


STREAMS = [clones, second_runs, provisioned, streamed, releases]


def look_back(clients):
    """With every node up again: have second runs given their slots back, and is provisioning complete?"""

    def status():
        return ask(clients, PROVISIONED, "get_provisioned_concurrency_config", Qualifier="live")["Status"]

    together(*[lambda: clients.invoke(RETRIED_AT_LIMIT, 2, phase="rush")] * (2 * LIMITED[RETRIED_AT_LIMIT]))
    wait_until(lambda: status() == "READY", 60)
    clients.journal.write("endings", what="provisioned", found=[status()])
    clients.disconnect()


def use_provisioned(clients):
    """Once every other sandbox has aged out."""
    together(*[lambda: clients.invoke(f"{PROVISIONED}:live", 1, phase="provisioned")] * LIMITED[PROVISIONED])
    clients.disconnect()
