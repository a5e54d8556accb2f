"""The console's pages say only what is true, and stay usable. In headless Chromium."""

import pytest
from harness import ROLE, events, eventually
from playwright.sync_api import expect
from test_console import deploy, sign_in, until_counting
from test_console_logs import search


def schedule(tenant, name):
    arn = tenant.client.get_function_configuration(FunctionName=name)["FunctionArn"]
    body = {"ScheduleExpression": "cron(0 9 * * ? *)", "ScheduleExpressionTimezone": "Asia/Tokyo"}
    body |= {"FlexibleTimeWindow": {"Mode": "OFF"}, "Target": {"Arn": arn, "RoleArn": ROLE}}
    tenant.connect("scheduler").create_schedule(Name="nightly", **body)


def test_counts_that_began_just_now_are_not_called_the_last_minutes(page, tenant):
    deploy(tenant)
    tenant.invoke("checkout", {"fail": "before anybody watched"})

    sign_in(page, tenant)

    until_counting(page)
    expect(page.get_by_role("heading", name="Functions, since")).to_be_visible()


def test_going_back_from_a_past_range_shows_the_earlier_page(page, tenant):
    deploy(tenant)
    sign_in(page, tenant)
    page.get_by_role("link", name="checkout").click()
    expect(page.get_by_role("heading", name="Functions / checkout")).to_be_visible()
    page.get_by_label("Time range").select_option(label="Last hour")

    page.go_back()

    expect(page.get_by_role("heading", name="All functions")).to_be_visible()
    expect(page.get_by_label("Time range")).to_have_value("")


def test_triggers_name_their_zone_and_say_which_errors_they_show(page, tenant):
    deploy(tenant)
    schedule(tenant, "checkout")

    sign_in(page, tenant, "#checkout/triggers")

    expect(page.get_by_role("row", name="nightly")).to_contain_text(":00 GMT")
    expect(page.get_by_text("Trigger's last error")).to_be_visible()


def test_the_longest_name_wraps(page, tenant):
    name = "w" * 64
    deploy(tenant, name)
    schedule(tenant, name)
    tenant.client.put_function_event_invoke_config(FunctionName=name, MaximumRetryAttempts=0)
    events.send(tenant, {"fail": "no"}, name=name)

    sign_in(page, tenant)

    functions = page.locator(".scrolls", has=page.get_by_role("columnheader", name="Runtime"))
    for table in page.locator(".letters"), page.locator(".triggers"), functions:
        expect(table).to_contain_text(name)
        assert table.evaluate("it => it.scrollWidth <= it.clientWidth")


@pytest.mark.parametrize("span", ["Live", "From an hour ago"])
def test_a_filter_that_matches_nothing_says_so(span, page, tenant):
    deploy(tenant)
    tenant.invoke("checkout", {"say": "hello"})
    sign_in(page, tenant, "#checkout/logs")
    expect(page.get_by_role("log")).to_contain_text("hello")
    page.get_by_label("Range", exact=True).select_option(span)

    search(page, "goodbye")

    expect(page.get_by_role("log")).to_have_text("No lines were found.")


def test_a_deleted_functions_log_is_shown_with_no_error(page, tenant):
    deploy(tenant)
    tenant.invoke("checkout", {"say": "hello"})
    eventually(lambda: "hello" in tenant.cli("logs", "checkout").stdout)
    tenant.client.delete_function(FunctionName="checkout")
    statuses = []
    page.on("response", lambda response: "/logs?" in response.url and statuses.append(response.status))

    sign_in(page, tenant, "#checkout/logs")

    expect(page.get_by_role("log")).to_contain_text("hello")
    eventually(lambda: page.title() and len(statuses) > 2)
    assert 404 not in statuses and "not found" not in page.content()


def test_every_function_can_be_reached_and_one_that_fails_comes_first(page, tenant):
    names = [f"f{number:02}" for number in range(53)]
    for name in names:
        deploy(tenant, name)
    sign_in(page, tenant)
    until_counting(page)
    links = page.locator("table", has=page.get_by_role("columnheader", name="Runtime")).get_by_role("link")

    def is_first(name, *events):
        for event in events:
            tenant.invoke(name, event)
        expect(links.first).to_have_text(name)

    is_first("f50", {}, {})
    is_first("f52", {"fail": "no"})
    page.get_by_label("Order").select_option("Most invokes")
    is_first("f50", {}, {})
    page.get_by_label("Order").select_option("By name")
    expect(links).to_have_text(names[:50])
    page.get_by_role("button", name="Show more").click()
    expect(links).to_have_text(names)


def test_going_back_keeps_the_search_and_undoes_a_zoom(page, tenant):
    deploy(tenant)
    sign_in(page, tenant, "?last=3600")
    page.get_by_label("Find a function").fill("check")
    page.get_by_role("link", name="checkout").click()
    expect(page.get_by_text("Each point is")).to_be_visible()
    plot = page.get_by_role("figure", name="Invokes").locator("svg")
    plot.drag_to(plot, source_position={"x": 20, "y": 20}, target_position={"x": 120, "y": 20})
    expect(page.get_by_label("Time range")).to_have_value("custom")

    page.go_back()
    expect(page.get_by_label("Time range")).to_have_value("3600")
    page.go_back()

    expect(page.get_by_label("Find a function")).to_have_value("check")
