"""The tenants, what they do while nodes fail, and what they look at afterwards."""

import contextlib
import functools
import itertools
import time
from collections import ChainMap
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError

from .clients import TIMEOUT_S

TENANTS = {"tollgate": 1000, "shop": 1000, "blog": 1000, "mail": 1000, "small": 6}
BYSTANDERS = [f"{tenant}/page-{number}" for number in range(4) for tenant in ("shop", "blog", "mail")]
SALE = "tollgate/checkout"
ALIASED = "shop/aliased"
CAPPED = "blog/capped"  # Always asked for more than its changing limit.
POLITE = "shop/polite"  # Never asked for more than its limit.
SHARING = ["small/one", "small/two"]  # Their limit is their tenant's.
EVENTS = ["mail/send", "tollgate/tickets"]
DOOR = "mail/door"  # Invoked with keys that come and go.
PARCELS = "blog/parcels"
DIARY = "blog/diary"  # Its log is read back while nodes fail.
REBORN = "shop/reborn"  # Created, updated and deleted, over and over.
RESERVED = {SALE: 200, CAPPED: 5, POLITE: 4}
VERSIONS = 24


def set_up(clients):
    run = clients.cluster.operate
    for tenant, limit in TENANTS.items():
        clients.keys[tenant] = clients.cluster.create_tenant(tenant, limit)
    clients.keys["forged"] = dict(clients.keys["shop"], secret_access_key="x" * 40)
    clients.keys["revoked"] = run("key", "create", "--tenant", "shop", "--json")
    run("key", "revoke", clients.keys["revoked"]["access_key_id"], "--tenant", "shop")
    clients.disconnect()
    names = [*BYSTANDERS, *RESERVED, *SHARING, *EVENTS, ALIASED, DOOR, PARCELS, DIARY]
    done = [clients.create(name) for name in names]
    done += [clients.create(REBORN, "life")]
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


def locksmiths(clients, random, end):
    """Makes a key and revokes it, and tries it on every front-end straight after each answer."""

    def keys(*arguments):
        return clients.cluster.operate("key", *arguments, "--tenant", "mail")

    def try_everywhere(phase):
        knock = functools.partial(clients.invoke, DOOR, key="passing", phase=phase)
        ways = itertools.product(clients.cluster.frontends, ["RequestResponse", "Event"])
        together(*[functools.partial(knock, frontend=frontend, mode=mode) for frontend, mode in ways])

    while time.time() < end:
        time.sleep(random.uniform(0.5, 2))
        with contextlib.suppress(RuntimeError):  # An answer that is an error promises nothing.
            for stray in {key["access_key_id"] for key in keys("list", "--json")}:
                if stray != clients.keys["mail"]["access_key_id"]:
                    keys("revoke", stray)
            clients.replace_key("passing", keys("create", "--json"))
            try_everywhere("new key")
            time.sleep(random.uniform(0, 3))  # So that a cut can come between the two.
            keys("revoke", clients.keys["passing"]["access_key_id"])
            try_everywhere("just revoked")


def rebirths(clients, random, end):
    builds = itertools.count(2)
    for change in itertools.cycle(
        [
            lambda: clients.publish(REBORN, next(builds), "life"),
            lambda: clients.change("life", REBORN, None, "delete_function"),
            lambda: clients.create(REBORN, "life", next(builds)),
        ]
    ):
        if time.time() > end:
            return
        change()
        together(*[lambda f=f: clients.invoke(REBORN, frontend=f) for f in clients.cluster.frontends])
        time.sleep(random.uniform(0, 1.5))


def parcels(clients, random, end):
    for start in arrivals(random, end, lambda _: 3):
        mode, most = random.choice([("RequestResponse", 2_500_000)] * 2 + [("Event", 500_000)])
        parcel = random.randbytes(int(most ** random.random())).hex()
        start(clients.invoke, PARCELS, mode=mode, parcel=parcel)


def diarists(clients, random, end):
    while time.time() < end:
        call = clients.invoke(DIARY)
        time.sleep(2)
        with contextlib.suppress(BotoCoreError, ClientError):
            found = clients.read_log(DIARY, call["sent"] - 1, random.choice(list(clients.cluster.frontends)))
            clients.journal.write("endings", what="diary", token=call["token"], found=found, at=time.time())


STREAMS = [bystanders, sale, crowds, polite, aliased, events, strangers, owners]
STREAMS += [locksmiths, rebirths, parcels, diarists]


def look_back(clients):
    """With every node up again: are the events run, the slots free, and the code and logs there?"""
    journal = clients.journal
    time.sleep(TIMEOUT_S + 3)  # Until every lease has ended.
    accepted = {call.token: call.request_id for call in journal.read("calls", '"status": 202')}
    for _ in range(12):
        dead = ChainMap(*[clients.cluster.dead_letters(clients.keys[tenant]) for tenant in TENANTS])
        if set(unfinished(journal, accepted).values()) <= set(dead):
            break
        time.sleep(5)
    journal.write("endings", what="dead letters", found=list(dead), letters=list(dead.values()))

    clients.reserve(CAPPED, RESERVED[CAPPED])
    for name, limit in [
        (CAPPED, RESERVED[CAPPED]),
        (POLITE, RESERVED[POLITE]),
        (SHARING[1], TENANTS["small"]),
    ]:
        together(*[lambda name=name: clients.invoke(name, 2, phase="rush")] * (2 * limit))
    since = time.time() - 1
    for name in sorted({c.of for c in journal.read("changes") if c.what == "code" and c.acknowledged}):
        clients.invoke(name, phase="roll call")

    time.sleep(2)
    frontend, pages = next(iter(clients.cluster.frontends)), [n for n in BYSTANDERS if n.startswith("shop/")]
    printed = [line for name in pages for line in clients.read_log(name, since, frontend)]
    journal.write("endings", what="logs", found=printed)
    clients.disconnect()


def unfinished(journal, events):
    """Reads only the lines that it needs, since an hour leaves millions."""
    tokens = {step.run: step.token for step in journal.read("steps", '"begin"') if step.token in events}
    finished = {tokens.get(step.run) for step in journal.read("steps", '"finished"')}
    return {token: event_id for token, event_id in events.items() if token not in finished}


def together(*tasks):
    with ThreadPoolExecutor(len(tasks)) as pool:
        for task in [pool.submit(task) for task in tasks]:
            task.result()
