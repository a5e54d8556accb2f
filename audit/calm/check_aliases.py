"""P26: a weighted alias runs only its two versions, in the given shares."""

import collections
import http.client
import math
import time
import urllib.parse

from ..cluster import wait_until
from .cluster import FUNCTIONS, in_parallel, outcomes, pack


def code(version):
    return f"def handle(event, context):\n    if event: print('event', event, 'ran', {version})\n    return {version}"


def assert_shares(versions, main, canary, weight):
    """Within five standard deviations."""
    ran = collections.Counter(versions)
    assert set(ran) <= {main, canary}
    assert abs(ran[canary] - ran.total() * weight) <= 5 * math.sqrt(ran.total() * weight * (1 - weight)), ran


def test_a_weighted_alias_keeps_its_shares(up):
    shop = up(workers=2, frontends=2).tenant("shop")
    shop.create("f", code(1), Publish=True)
    for version in 2, 3, 4:
        shop.must(
            "PUT", f"{FUNCTIONS}/f/code", {"ZipFile": pack({"m.py": code(version)}), "Publish": version < 4}
        )
    shop.must("POST", f"{FUNCTIONS}/f/aliases", {"Name": "live", "FunctionVersion": "1"})

    def route(main, weights):
        body = {"FunctionVersion": str(main), "RoutingConfig": {"AdditionalVersionWeights": weights}}
        return shop.call("PUT", f"{FUNCTIONS}/f/aliases/live", body).status

    def invoke(_):
        reply = shop.invoke("f:live")
        assert str(reply.result) == reply.headers["x-amz-executed-version"]
        return reply.result

    for main, canary, weight in (
        (1, 2, 0.1),
        (3, 2, 0.5),
        (2, 1, 0.99),
        (1, 3, 0.01),
        (3, 1, 0.0),
        (2, 3, 1.0),
    ):
        assert route(main, {canary: weight}) == 200
        assert_shares(in_parallel(invoke, range(3000), 4), main, canary, weight)

    assert route(1, {3: 0.3}) == 200
    bad = [{2: 1.5}, {2: -0.1}, {2: 0.1, 3: 0.1}, {9: 0.1}, {"$LATEST": 0.1}, {1: 0.1}]
    refused = [route(1, weights) for weights in bad] + [route("$LATEST", {2: 0.1})]
    refused += [shop.call("DELETE", f"{FUNCTIONS}/f?Qualifier={version}").status for version in (1, 3)]
    assert all(400 <= status < 500 for status in refused), refused

    assert shop.reserve("f", 1).status == 200  # Room for one sandbox only.
    assert_shares(map(invoke, range(600)), 1, 3, 0.3)
    shop.must("DELETE", "/2017-10-31/functions/f/concurrency")

    assert outcomes(in_parallel(lambda number: shop.event("f:live", number), range(1, 801), 8)) == {202: 800}
    assert wait_until(lambda: len(shop.printed_after("f", "event ")) == 800, 30)
    assert_shares([int(line[-1]) for line in shop.printed_after("f", "event ")], 1, 3, 0.3)

    url = shop.must("POST", "/2021-10-31/functions/f/url?Qualifier=live", {"AuthType": "NONE"})["FunctionUrl"]
    grant = dict(StatementId="all", Action="lambda:InvokeFunctionUrl", Principal="*")
    shop.must("POST", "/2015-03-31/functions/f/policy?Qualifier=live", grant)
    time.sleep(0.5)
    link = http.client.HTTPConnection(shop.hosts[0])

    def visit(_):
        link.request("GET", "/", headers={"Host": urllib.parse.urlsplit(url).netloc})
        return int(link.getresponse().read())

    assert_shares(map(visit, range(800)), 1, 3, 0.3)

    assert route(2, {}) == 200
    assert set(in_parallel(invoke, range(500), 4)) == {2}
