"""P29: no quota or rate refuses a deletion. P40: an event that is refused for its size or a quota never runs."""

import os
import random
import time
import urllib.parse

from ..cluster import wait_until
from .cluster import FUNCTIONS, in_parallel, outcomes, pack

MIB = 1 << 20
PRINTS_ITS_ID = "def handle(event, context): print('ran', context.aws_request_id)"


def repeat_until(condition):
    """With no pause, so as to outrun a rate limit."""
    deadline = time.time() + 60
    while not condition():
        assert time.time() < deadline, "the limit was never reached"


def test_deleting_works_over_the_rate_and_at_the_quotas(up):
    cluster = up(changes_per_tenant_per_s=1, catalog_quota_mb=1, code_quota_mb=1)
    shop = cluster.tenant("shop", 20)
    shop.create("f", "def handle(event, context): pass", Publish=True, Tags={"a": "b"})
    shop.create("big", "", Environment={"Variables": {"X": "x" * 4000}})
    large = pack({"m.py": "", "ballast": os.urandom(900_000)})
    shop.must("PUT", f"{FUNCTIONS}/f/code", {"ZipFile": large, "Publish": True})
    shop.must("POST", f"{FUNCTIONS}/f/aliases", {"Name": "live", "FunctionVersion": "1"})
    shop.must("POST", "/2021-10-31/functions/f/url", {"AuthType": "NONE"})
    shop.configure_events("f", MaximumRetryAttempts=0)
    assert shop.reserve("f", 5).status == 200
    shop.provision("f", "live", 5)
    shop.must("POST", "/2018-10-31/layers/l/versions", {"Content": {"ZipFile": pack({"a": "b"})}})
    grant = dict(
        StatementId="s", Action="lambda:InvokeFunctionUrl", Principal="*", FunctionUrlAuthType="NONE"
    )
    shop.must("POST", f"{FUNCTIONS}/f/policy", grant)
    assert shop.reserve("f", 0).status == shop.reserve("big", 20).status == 200
    key = cluster.operate("key", "create", "--tenant", "shop", "--json")["access_key_id"]

    too_much = shop.call("PUT", f"{FUNCTIONS}/f/code", {"ZipFile": pack({"m.py": os.urandom(500_000)})})
    assert "CodeStorageExceeded" in too_much.headers["x-amzn-errortype"]

    def catalog_is_full():
        shop.call("PUT", f"{FUNCTIONS}/big/configuration", {"Description": str(time.time())})
        return b"its limit is" in shop.call("POST", f"{FUNCTIONS}/big/versions", {}).body

    repeat_until(catalog_is_full)
    for path in [
        f"/2017-03-31/tags/{urllib.parse.quote(shop.arn('f'))}?tagKeys=a",
        f"{FUNCTIONS}/f/policy/s",
        "/2021-10-31/functions/f/url",
        "/2019-09-25/functions/f/event-invoke-config",
        "/2017-10-31/functions/f/concurrency",
        "/2019-09-30/functions/f/provisioned-concurrency?Qualifier=live",
        f"{FUNCTIONS}/f/aliases/live",
        f"{FUNCTIONS}/f?Qualifier=2",
        "/2018-10-31/layers/l/versions/1",
        f"/lanternfish/v1/keys/{key}",
        f"{FUNCTIONS}/f",
        f"{FUNCTIONS}/big",
    ]:
        repeat_until(lambda: shop.reserve("big", random.choice([10, 11])).status == 429)
        reply = shop.call("DELETE", path)
        assert reply.status == 204 and reply.seconds < 3, (path, reply)


def text_of(size):
    return b'"' + b"x" * (size - 2) + b'"'


def assert_only_the_accepted_run(tenant, replies, refusal, reason=b""):
    assert set(outcomes(replies)) == {202, refusal}
    assert all(reason in reply.body for reply in replies if reply.status == refusal)
    assert len({reply.headers["x-amzn-requestid"] for reply in replies}) == len(replies)
    accepted = {reply.headers["x-amzn-requestid"] for reply in replies if reply.status == 202}
    wait_until(lambda: tenant.printed_after("f", "ran ") >= accepted, 60)
    time.sleep(3)  # For any that should not run.
    assert tenant.printed_after("f", "ran ") == accepted
    assert not tenant.dead_letters()


def test_an_event_over_a_mebibyte_never_runs(up):
    shop = up(frontends=2, event_backlog_mb=4).tenant("shop")
    shop.create("f", PRINTS_ITS_ID)
    too_large = [text_of(MIB + 1), b"1" + b" " * MIB, f'"{"é" * (MIB // 2)}"'.encode(), text_of(5 * MIB)]
    replies = [shop.event("f", payload) for payload in [text_of(MIB), *too_large]]
    assert [reply.status for reply in replies] == [202, 413, 413, 413, 413]
    assert_only_the_accepted_run(shop, replies, 413)


def test_an_event_beyond_the_backlog_never_runs(up):
    cluster = up(frontends=2, event_backlog_mb=4)
    shop = cluster.tenant("shop")
    shop.create("f", PRINTS_ITS_ID)
    assert shop.reserve("f", 0).status == 200

    def send(_):
        time.sleep(0.1)
        return shop.event("f", text_of(63 << 10))

    replies = in_parallel(send, range(200), 4)
    assert 3.5 <= outcomes(replies)[202] / 16 <= 8, "MiB were taken through two front-ends"

    cluster.operate("node", "stop", "frontend-0")
    cluster.operate("node", "start", "frontend-0")
    time.sleep(2)
    shop.reconnect()
    late = in_parallel(send, range(32), 8)
    assert outcomes(late) == {429: 32}

    assert shop.reserve("f", 5).status == 200
    assert_only_the_accepted_run(shop, replies + late, 429, b"reached their")
    assert wait_until(lambda: shop.event("f").status == 202, 10)


def test_an_event_beyond_the_rate_never_runs(up):
    shop = up(event_write_mb_per_s=1).tenant("shop")
    shop.create("f", PRINTS_ITS_ID)
    began = time.time()
    replies = in_parallel(lambda _: shop.event("f", text_of(255 << 10)), range(120), 30)
    assert outcomes(replies)[202] / 4 <= time.time() - began + 1.5, "MiB were taken at one a second"
    assert_only_the_accepted_run(shop, replies, 429, b"slow down")
