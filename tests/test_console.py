"""The web console, in headless Chromium. It is opened over plain HTTP, where a page gets no WebCrypto."""

import hashlib
import hmac
import json
import signal
import time

import urllib3
from harness import Caller, at_once, events, eventually, open_url, refused, zip_of
from playwright.sync_api import expect

HOSTILE = "<img src=x onerror=\"document.title='owned'\"><script>document.title='owned'</script>"
HANDLER = """
import time

def handler(event, context):
    print("heard", event.get("say"))
    time.sleep(event.get("sleep", 0))
    if "fail" in event:
        raise RuntimeError(event["fail"])
    return {"said": event.get("say"), "large": 2**64 + 1}
"""


def deploy(tenant, name="checkout", **settings):
    tenant.deploy(name, code=zip_of({"index.py": HANDLER}), **settings)


def sign_in(page, caller, place="", secret=None, at="http://cluster.test"):
    page.goto(f"{caller.cluster.endpoints[0].replace('http://127.0.0.1', at)}/console/{place}")
    page.get_by_label("Access key ID").fill(caller.access_key_id)
    page.get_by_label("Secret access key").fill(secret or caller.secret_access_key)
    page.get_by_role("button", name="Sign in").click()


def reading(page, chart):
    return page.get_by_role("figure", name=chart).locator(".readings")


def until_counting(page):
    expect(reading(page, "Invokes")).to_have_text("0 a second")


def figures(caller):
    return caller.http("GET", "/lanternfish/v1/figures").json()


def test_only_a_good_key_gets_in_and_a_revoked_one_is_put_out(page, tenant):
    requests = []
    page.on("request", lambda request: requests.append([request.url, request.headers, request.post_data]))
    key = Caller(tenant.cluster, tenant.http("POST", "/lanternfish/v1/keys").json())

    sign_in(page, key, secret="wrong")
    expect(page.locator("form").get_by_role("alert")).to_contain_text("does not match")
    sign_in(page, key)
    expect(page.get_by_role("banner")).to_contain_text(tenant.name)
    page.reload()
    expect(page.get_by_role("banner")).to_contain_text(tenant.name)
    assert page.evaluate("crypto.subtle") is None
    assert key.secret_access_key not in json.dumps(requests) + page.evaluate("JSON.stringify(sessionStorage)")
    assert all(url.startswith("http://cluster.test:") for url, _, _ in requests)

    tenant.http("DELETE", f"/lanternfish/v1/keys/{key.access_key_id}")
    expect(page.locator("form").get_by_role("alert")).to_contain_text("revoked")
    assert "signer" not in page.evaluate("Object.keys(sessionStorage)")


def test_it_works_over_https_where_the_browser_speaks_http2(page, tenant):
    sign_in(page, tenant, at="https://127.0.0.1")

    until_counting(page)
    assert page.evaluate("performance.getEntriesByType('navigation')[0].nextHopProtocol") == "h2"


def test_the_pages_own_hashes_are_right_at_every_length(page, cluster):
    page.goto(cluster.endpoints[0])
    texts = ["é" * (length // 2) + "x" * (length % 2) for length in [*range(200), 100_000]]
    script = """async (texts) => {
        const { hex, hmac, sha256 } = await import("./sha256.js");
        return texts.map((text) => [hex(sha256(text)), hex(hmac(text, text))]);
    }"""

    assert page.evaluate(script, texts) == [
        [hashlib.sha256(text).hexdigest(), hmac.new(text, text, "sha256").hexdigest()]
        for text in map(str.encode, texts)
    ]


def test_the_figures_count_each_invoke_once_by_whichever_way_it_came(page, tenant):
    deploy(tenant)
    deploy(tenant, "closed")
    tenant.client.put_function_concurrency(FunctionName="checkout", ReservedConcurrentExecutions=3)
    tenant.client.put_function_concurrency(FunctionName="closed", ReservedConcurrentExecutions=0)
    sign_in(page, tenant)
    until_counting(page)

    tenant.invoke("checkout")
    tenant.invoke("checkout", {"fail": "no"})
    tenant.connect(frontend=1).invoke(FunctionName="checkout")
    events.send(tenant, name="checkout")
    for _ in range(2):
        with refused(429, "TooManyRequestsException"):
            tenant.invoke("closed")

    def cells(name):
        return page.get_by_role("row", name=name).get_by_role("cell").all_inner_texts()[2:6]

    eventually(lambda: cells("checkout")[:3] == ["4", "1", "0"] and cells("closed") == ["0", "0", "2", "0"])
    assert cells("checkout")[3] in ("1", "2")
    cold = [tally for _, _, tally in figures(tenant)["tallies"] if tally["cold_starts"]]
    assert cold[0]["longest_wait_us"] > 1000, "the wait includes starting Python"

    assert "NaN" not in page.content()

    page.get_by_role("link", name="checkout").click()
    at_once(3, lambda _: events.send(tenant, {"sleep": 25}, name="checkout"))
    expect(reading(page, "Concurrency")).to_have_text("3 running3 limit")


def test_a_tenant_sees_versions_invokes_one_and_reads_its_log_as_mere_text(page, tenant):
    deploy(tenant, Description=HOSTILE, Publish=True)
    tenant.client.update_function_configuration(FunctionName="checkout", Timeout=20)
    tenant.client.publish_version(FunctionName="checkout")
    canary = {"AdditionalVersionWeights": {"2": 0.25}}
    tenant.client.create_alias(
        FunctionName="checkout", Name="live", FunctionVersion="1", RoutingConfig=canary
    )
    tenant.invoke("checkout", {"say": "something else"})
    sign_in(page, tenant, "#checkout")

    expect(page.get_by_role("row", name="1 live 75%")).to_contain_text(HOSTILE)
    expect(page.get_by_role("row", name="2 live 25%")).to_contain_text("20 s")

    page.get_by_role("link", name="Test invoke").click()
    page.get_by_label("Version or alias").select_option("2")
    page.get_by_label("Payload").fill(json.dumps({"say": HOSTILE}))
    page.get_by_role("button", name="Invoke").click()
    for text in ("succeeded", "version 2", f"heard {HOSTILE}", str(2**64 + 1)):
        expect(page.get_by_role("status")).to_contain_text(text)
    page.get_by_label("Version or alias").select_option("$LATEST")
    page.get_by_label("Payload").fill('{"fail": "sold out"}')
    page.get_by_role("button", name="Invoke").click()
    expect(page.get_by_role("status")).to_contain_text('"errorMessage": "sold out"')

    page.get_by_role("link", name="Logs").click()
    log = page.get_by_role("log")
    expect(log).to_contain_text("heard something else")
    tenant.invoke("checkout", {"say": "just now"})
    expect(log.get_by_text("heard just now")).to_have_count(1)
    log.locator("p", has_text=HOSTILE).get_by_role("button").click()
    expect(log).to_contain_text(HOSTILE)
    expect(log).not_to_contain_text("something else")
    assert page.title() == "Lanternfish Functions"


def test_a_dead_letter_can_be_read_sent_again_and_deleted(page, tenant):
    deploy(tenant)
    tenant.client.put_function_event_invoke_config(FunctionName="checkout", MaximumRetryAttempts=0)
    events.send(tenant, {"fail": HOSTILE, "say": "again"}, name="checkout")
    sign_in(page, tenant, "#checkout/dead-letters")

    page.get_by_role("button", name="Show").click()
    expect(page.locator("pre").first).to_contain_text(f'"fail": {json.dumps(HOSTILE)}')
    page.get_by_role("button", name="Send again").click()
    eventually(lambda: tenant.cli("logs", "checkout").stdout.count("heard again") == 2)
    eventually(lambda: events.dead_letters(tenant))
    page.reload()
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Delete").click()
    expect(page.get_by_text("No dead letters.")).to_be_visible()
    assert events.dead_letters(tenant) == []


def test_a_tenant_sees_nothing_of_another_or_of_the_operator(page, cluster, tenant):
    rival = cluster.new_tenant()
    for name in ("checkout", "private-plan", "hidden-plan"):
        deploy(rival, name, Description="private")
    rival.client.put_function_event_invoke_config(FunctionName="checkout", MaximumRetryAttempts=0)
    deploy(tenant)
    sign_in(page, rival)
    until_counting(page)
    figures(tenant)
    events.send(rival, {"say": "private", "fail": "private"}, name="checkout")
    expect(page.get_by_role("row", name="Every attempt failed")).to_contain_text("private")
    eventually(lambda: any(tally["errors"] for _, _, tally in figures(rival)["tallies"]))
    rival.invoke("hidden-plan", {"say": "private"})
    for name in ("checkout", "hidden-plan"):
        eventually(lambda: "private" in rival.cli("logs", name).stdout)
    page.get_by_role("button", name="Sign out").click()

    sign_in(page, tenant)
    until_counting(page)
    tenant.invoke("checkout", {"say": "ours"})
    row = page.get_by_role("row", name="checkout").get_by_role("cell")
    eventually(lambda: row.all_inner_texts()[2:4] == ["1", "0"])
    for place, shown in {
        "hidden-plan/logs": "Function not found: hidden-plan",
        "checkout/versions": "$LATEST",
        "checkout/logs": "heard ours",
        "checkout/dead-letters": "No dead letters.",
    }.items():
        page.evaluate("(place) => location.hash = place", place)
        expect(page.get_by_role("main")).to_contain_text(shown)
        assert "private" not in page.content() and rival.name not in page.content()

    for path in ("status", "backlogs", "tenants", "nodes"):
        assert tenant.http("GET", f"/lanternfish/v1/{path}").status == 403
    for path in ("account", "figures", "backlogs"):
        assert urllib3.request("GET", f"{cluster.endpoints[0]}/lanternfish/v1/{path}").status == 403


def test_a_function_url_has_no_console_so_no_tenants_page_shares_its_origin(page, tenant):
    deploy(tenant)
    url = open_url(tenant.client, FunctionName="checkout")

    assert "said" in page.goto(f"{url}console/").text()
    policy = page.goto(f"{tenant.cluster.endpoints[0]}/console").headers["content-security-policy"]
    assert "default-src 'none'" in policy and "frame-ancestors 'none'" in policy


def test_an_operator_watches_3000_hosts_through_a_failover_and_a_lost_worker(page, own_cluster):
    cluster = own_cluster("--partitions", 10, "--hosts-per-worker", 750, "--seats", 4, simulated=True)
    tenant = cluster.new_tenant()
    deploy(tenant, Timeout=600)
    tenant.client.put_function_concurrency(FunctionName="checkout", ReservedConcurrentExecutions=2)
    watched_from = figures(tenant)["counted_from"]
    eventually(lambda: time.time() > watched_from + 1)
    tenant.invoke("checkout", {"token": 1})
    for token in range(1, 8):
        events.send(tenant, {"token": token, "sleep_us": 500_000_000}, name="checkout")
    page.set_viewport_size({"width": 1440, "height": 900})
    sign_in(page, cluster.operator)

    expect(page.get_by_text("3,000 of 3,000 hosts serving")).to_be_visible()
    expect(page.locator(".cells i")).to_have_count(3000)
    assert page.locator(".cells").bounding_box()["height"] < 600, "the map fits on one screen"
    expect(page.locator("section", has_text="Busiest tenants")).to_contain_text(tenant.name)
    expect(page.locator("section", has_text="Event backlogs")).to_contain_text(f"{tenant.name} (7)")

    home = cluster.operator.http("GET", "/lanternfish/v1/tenants").json()["tenants"][0]["partition"]
    owner = page.locator(".cells tbody tr").nth(home).get_by_role("cell").nth(1).inner_text()
    cluster.signal(cluster.node(owner), signal.SIGKILL)
    expect(page.locator("section", has_text="Changes of owner")).to_contain_text(f"{owner} → placement-")
    expect(page.locator(".cells")).not_to_contain_text(owner)
    assert sum(tally["invokes"] for _, _, tally in figures(tenant)["tallies"]) == 1, (
        "history outlives an owner"
    )

    cluster.signal(cluster.node("worker-2"), signal.SIGKILL)
    expect(page.locator(".cells i.silent")).to_have_count(750)
    expect(page.get_by_text("worker-2: silent (750 hosts)")).to_be_visible()

    cluster.signal(cluster.nodes("frontend")[0], signal.SIGKILL)
    expect(page.get_by_role("alert")).to_contain_text("out of date")
