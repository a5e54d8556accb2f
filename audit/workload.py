"""The tenants, what they do while nodes fail, and what they look at afterwards."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from .clients import TIMEOUT_S
from .record import Record

TENANTS = {"tollgate": 1000, "shop": 1000, "blog": 1000, "mail": 1000, "small": 6}
BYSTANDERS = [f"{tenant}/page-{number}" for number in range(4) for tenant in ("shop", "blog", "mail")]
SALE = "tollgate/checkout"
ALIASED = "shop/aliased"
CAPPED = "blog/capped"  # Always asked for more than its changing limit.
POLITE = "shop/polite"  # Never asked for more than its limit.
SHARING = ["small/one", "small/two"]  # Their limit is their tenant's.
EVENTS = ["mail/send", "tollgate/tickets"]
RESERVED = {SALE: 200, CAPPED: 5, POLITE: 4}
VERSIONS = 24


def set_up(clients):
    run = clients.cluster.operate
    for tenant, limit in TENANTS.items():
        clients.keys[tenant] = run("tenant", "create", tenant, "--concurrency", limit, "--json")
    clients.keys["forged"] = dict(clients.keys["shop"], secret_access_key="x" * 40)
    clients.keys["revoked"] = run("key", "create", "--tenant", "shop", "--json")
    run("key", "revoke", clients.keys["revoked"]["access_key_id"], "--tenant", "shop")
    clients.disconnect()
    done = [clients.create(name) for name in [*BYSTANDERS, *RESERVED, *SHARING, *EVENTS, ALIASED]]
    done += [clients.reserve(name, limit) for name, limit in RESERVED.items()]
    done += [clients.publish(ALIASED, version) for version in range(2, VERSIONS + 1)]
    done += [clients.point(ALIASED, 1, "create_alias")]
    assert all(done), "setting up failed; see changes.jsonl"
    for name in BYSTANDERS:
        clients.invoke(name, phase="warm-up")
    clients.disconnect()


def arrivals(random, end, rate, threads=400):
    """Yields a way to start a request at each of a Poisson process's times, whatever became of the last."""
    start = due = time.time()
    with ThreadPoolExecutor(threads) as pool:
        while (due := due + random.expovariate(1000)) < end:
            if random.random() < rate(due - start) / 1000:
                time.sleep(max(0, due - time.time()))
                yield pool.submit


def bystanders(clients, random, end):
    weights = [1 / rank for rank in range(1, len(BYSTANDERS) + 1)]
    for start in arrivals(random, end, lambda elapsed: 160 if elapsed % 7 < 2 else 60):
        [name] = random.choices(BYSTANDERS, weights)
        [act] = random.choices(["finish", "fail", "exit", "overrun"], [97, 1, 1, 1])
        start(clients.invoke, name, 60 if act == "overrun" else min(1, random.expovariate(25)), act)


def sale(clients, random, end):
    """Once a minute, from nothing to more than the limit in ten seconds."""

    def rate(elapsed):
        return min(13 * (elapsed % 60 - 35), 130) if elapsed % 60 > 35 else 0

    for start in arrivals(random, end, rate):
        start(clients.invoke, SALE, random.uniform(1.5, 2.5))


def crowds(clients, random, end):
    for start in arrivals(random, end, lambda _: 90):
        start(clients.invoke, random.choice([CAPPED, CAPPED, *SHARING]), random.choice([0.05, 0.2, 0.2, 1.5]))


def polite(clients, random, end):
    def one_at_a_time():
        while time.time() < end:
            if clients.invoke(POLITE, 0.05)["error"]:
                time.sleep(0.05)

    together(*[one_at_a_time] * RESERVED[POLITE])


def aliased(clients, random, end):
    for start in arrivals(random, end, lambda _: 50):
        start(clients.invoke, f"{ALIASED}:live", 0.01)


def events(clients, random, end):
    for start in arrivals(random, end, lambda elapsed: 150 if elapsed % 11 < 2 else 30):
        [name] = random.choices([*EVENTS, SHARING[0]], [70, 28, 2])
        [act] = random.choices(["finish", "fail once", "fail"], [89, 10, 1])
        start(clients.invoke, name, min(1, random.expovariate(10)), act, "Event")


def strangers(clients, random, end):
    for start in arrivals(random, end, lambda _: 5):
        start(clients.invoke, POLITE, key=random.choice(["forged", "revoked", "blog"]))


def owners(clients, random, end):
    def every(seconds, change):
        for count in itertools.takewhile(lambda _: time.time() < end, itertools.count(1)):
            change(count)
            time.sleep(seconds(count))

    limits = [random.randint(1, 12) for _ in range(100)]
    together(
        # Every eighth version stays for longer than the five seconds that an alias is allowed.
        lambda: every(lambda n: 1 if n % 8 else 7, lambda n: clients.point(ALIASED, n % VERSIONS + 1)),
        lambda: every(lambda _: 3, lambda n: clients.reserve(CAPPED, limits[n % len(limits)])),
        lambda: every(lambda _: 2, lambda n: clients.create(f"blog/new-{n}")),
    )


STREAMS = [bystanders, sale, crowds, polite, aliased, events, strangers, owners]


def look_back(clients):
    """With every node up again: are the events run, the slots free, and the code and logs there?"""
    journal = clients.journal
    time.sleep(TIMEOUT_S + 3)  # Until every lease has ended.
    deadline = time.time() + 60
    while True:
        record = Record.read(journal.folder)
        dead = [line for tenant in TENANTS for line in clients.cluster.dead_letters(clients.keys[tenant])]
        settled = {run.request_id for run in record.runs if run.step == "finished"} | set(dead)
        if time.time() > deadline or all(c.request_id in settled for c in record.calls if c.status == 202):
            break
        time.sleep(2)
    journal.write("endings", what="dead letters", found=dead)

    clients.reserve(CAPPED, RESERVED[CAPPED])
    for name, limit in [
        (CAPPED, RESERVED[CAPPED]),
        (POLITE, RESERVED[POLITE]),
        (SHARING[1], TENANTS["small"]),
    ]:
        together(*[lambda name=name: clients.invoke(name, 2, phase="rush")] * (2 * limit))
    since = int(time.time() * 1000) - 1000
    for name in sorted({c.of for c in record.changes if c.what == "code" and c.acknowledged}):
        clients.invoke(name, phase="roll call")

    time.sleep(2)
    logs = clients.sdk("shop", next(iter(clients.cluster.frontends)), "logs")
    printed = []
    for name in (name.removeprefix("shop/") for name in BYSTANDERS if name.startswith("shop/")):
        pages = logs.get_paginator("filter_log_events")
        lines = pages.paginate(logGroupName=f"/aws/lambda/{name}", startTime=since).search("events[]")
        printed += [line["message"].strip() for line in lines]
    journal.write("endings", what="logs", found=printed)
    clients.disconnect()


def together(*tasks):
    with ThreadPoolExecutor(len(tasks)) as pool:
        for task in [pool.submit(task) for task in tasks]:
            task.result()
