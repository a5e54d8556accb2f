"""The console never shows a zero, or a sign of health, for what it could not read. In headless Chromium."""

import json
import re
import signal

import pytest
from harness import Caller, events
from playwright.sync_api import expect
from test_console import deploy, reading, sign_in, until_counting

GREY = "rgb(139, 156, 182)"


def figures_of(page, name="checkout"):
    """Its invokes, errors, throttles and cold starts."""
    table = page.locator("table", has=page.get_by_role("columnheader", name="Runtime"))
    return table.get_by_role("row", name=name).locator("td:nth-child(n+3):nth-child(-n+6)")


def cut(page, call):
    page.route(re.compile(call), lambda route: route.abort())


def alter(page, call, change):
    """Has the browser get another answer, as from a cluster in a state that is hard to hold."""

    def answer(route):
        response = route.fetch(
            url=route.request.url.replace("cluster.test", "127.0.0.1"),
            headers=route.request.headers | {"host": route.request.url.split("/")[2]},
        )
        route.fulfill(response=response, json=change(response.json()))

    page.route(re.compile(call), answer)


@pytest.fixture
def watched(page, tenant):
    """The page has seen one invoke of `checkout`."""
    deploy(tenant)
    sign_in(page, tenant)
    until_counting(page)
    tenant.invoke("checkout", {})
    expect(figures_of(page)).to_have_text(["1", "0", "0", "1"])
    yield page
    page.unroute_all(behavior="ignoreErrors")


def test_a_range_that_could_not_be_read_has_no_figures_and_is_soon_read_again(watched):
    watched.context.set_offline(True)
    watched.get_by_label("Time range").select_option(label="Last 3 months")

    expect(watched.get_by_role("alert")).to_contain_text("can't be reached")
    expect(figures_of(watched)).to_have_text(["–"] * 4)
    watched.context.set_offline(False)
    # Its usual refresh takes 13 minutes.
    expect(figures_of(watched)).to_have_text(["1", "0", "0", "1"])
    expect(watched.get_by_role("alert")).to_have_text("")


def test_a_range_that_ends_before_it_starts_has_no_figures(page, tenant):
    deploy(tenant)

    sign_in(page, tenant, "?from=2000000000&until=1000000000")

    expect(page.get_by_text("The range must start before it ends.")).to_be_visible()
    assert figures_of(page).all_inner_texts() == ["–"] * 4


def test_live_figures_that_stop_coming_are_not_shown_as_the_present(watched):
    cut(watched, "/figures")

    expect(figures_of(watched)).to_have_text(["–"] * 4)
    expect(reading(watched, "Errors")).to_have_text("– failed– not run (503)")
    watched.unroute_all()
    until_counting(watched)


def test_seconds_that_nobody_counted_are_not_counted_as_idle(watched):
    def without_owner(figures):
        return figures | {
            "tallies": [it for it in figures["tallies"] if it[1]],
            "counted_from": figures["counted_until"],
        }

    running = watched.get_by_role("row", name="checkout").first.get_by_role("cell").nth(7)
    alter(watched, "/figures", without_owner)

    expect(watched.get_by_role("heading", name="that were not counted")).to_be_visible()
    expect(running).to_have_text("–")
    expect(reading(watched, "Invokes")).to_have_text("– a second")


@pytest.mark.parametrize(
    "place, call, shown",
    [
        ("#checkout/versions", "/versions", "$LATEST"),
        ("#checkout/triggers", "/triggers", "No schedules"),
        ("#checkout/dead-letters", "/dead-letters\\?", "No dead letters."),
        ("#checkout/logs", "/logs\\?", "heard"),
        ("#checkout", "/account", "128 MB"),
        ("?last=3600", "/history\\?", "Invokes"),
    ],
)
def test_each_part_that_can_no_longer_be_read_is_greyed_out_and_dated(page, tenant, place, call, shown):
    deploy(tenant)
    tenant.invoke("checkout", {})
    sign_in(page, tenant, place)
    expect(page.get_by_text("Each point is" if "last" in place else shown).first).to_be_visible()

    cut(page, call)

    expect(page.get_by_text("Last read at")).to_be_visible()
    expect(page.locator(".stale").get_by_text(shown).first).to_have_css("color", GREY)
    page.unroute_all()
    expect(page.locator(".stale, .unread")).to_have_count(0)


def test_a_dead_letter_whose_store_is_out_of_reach_is_not_called_gone(page, tenant):
    deploy(tenant)
    tenant.client.put_function_event_invoke_config(FunctionName="checkout", MaximumRetryAttempts=0)
    events.send(tenant, {"fail": "sold out"}, name="checkout")
    sign_in(page, tenant, "#checkout/dead-letters")
    expect(page.locator(".letters")).to_contain_text("RuntimeError: sold out")

    alter(page, "/dead-letters\\?", lambda it: it | {"dead_letters": [], "unread_stores": ["nats-0"]})

    expect(page.get_by_text("A store is out of reach")).to_be_visible()
    assert "sold out" in page.locator(".letters").inner_text()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_an_operator_sees_nothing_green_without_a_control_node(page, own_cluster, fault):
    cluster = own_cluster("--workers", 1, simulated=True)
    sign_in(page, cluster.operator)
    expect(page.get_by_text("control: 2 of 2 ready")).to_be_visible()
    expect(page.get_by_text("Nothing is running.")).to_be_visible()

    for node in cluster.nodes("control"):
        cluster.signal(node, fault)
    try:
        expect(page.locator("main .green")).to_have_count(0)
        expect(page.get_by_role("group", name="Nodes")).to_have_text("nodes: not known")
        expect(page.get_by_text("Nothing is running.")).to_have_count(0)
        expect(reading(page, "Sandboxes")).to_have_text("– running– resident")
        expect(reading(page, "Events")).to_have_text("– queued– dead")
    finally:
        for node in cluster.nodes("control") if fault == signal.SIGSTOP else []:
            cluster.signal(node, signal.SIGCONT)


def test_an_operator_is_not_told_that_nothing_runs_in_a_cell_that_gave_no_answer(page, own_cluster):
    cluster = own_cluster("--workers", 1, simulated=True)
    sign_in(page, cluster.operator)
    expect(page.get_by_text("Nothing is running.")).to_be_visible()

    cluster.kill_all("placement")

    expect(page.locator("section", has_text="Busiest tenants")).to_contain_text("gave no answer are left out")
    expect(page.get_by_text("at least 0 seats")).to_be_visible()


def test_what_a_key_may_not_see_and_an_unknown_function_are_no_outage(page, cluster, tenant):
    deploy(tenant)
    made = tenant.cli("key", "create", "--may", "read", "--json")
    sign_in(page, Caller(cluster, json.loads(made.stdout)))

    expect(page.locator("section", has_text="Dead letters").last.locator(".unread")).to_contain_text("key")
    until_counting(page)
    assert page.get_by_role("alert").inner_text() == ""

    page.evaluate("location.hash = 'nothing'")
    expect(page.locator(".tabs .unread")).to_contain_text("not found")
    assert page.get_by_role("alert").inner_text() == ""
