"""Every tenant's history and usage, checked against the clients' own record."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from signal import SIGCONT, SIGKILL, SIGSTOP
from unittest.mock import patch

import pytest
from harness import SAMPLE, Hold, Load, eventually, refused, run, zip_of
from harness.bucket import bucket_down
from harness.clocks import restart_with_clock
from harness.wires import wire
from playwright.sync_api import expect
from test_clients import javascript_folder
from test_console import reading, sign_in
from test_key_scopes import new_key

pytestmark = pytest.mark.xdist_group("history")

PROTOCOLS = ["query", "json", "smithy-rpc-v2-cbor"]
OF_SAMPLE = {"FunctionName": "sample"}


def cloudwatch(tenant, protocol="json"):
    """boto3 speaks all three protocols, and has no setting to choose one. It sends bad parameters as they are."""
    with patch("botocore.model.PRIORITY_ORDERED_SUPPORTED_PROTOCOLS", [protocol]):
        client = tenant.connect("cloudwatch")
        assert client.meta.service_model.resolved_protocol == protocol
    client._serializer = client._serializer._serializer
    return client


def metric(name, dimensions=OF_SAMPLE):
    listed = [{"Name": name, "Value": value} for name, value in dimensions.items()]
    return {"Namespace": "AWS/Lambda", "MetricName": name, "Dimensions": listed}


def last_hour():
    now = datetime.now(UTC)
    return {"StartTime": now - timedelta(hours=1), "EndTime": now + timedelta(minutes=1)}


def statistic(client, name, stat="Sum", dimensions=OF_SAMPLE):
    """Over the last hour, or None if there is no data."""
    field = "ExtendedStatistics" if stat[0] == "p" else "Statistics"
    asked = metric(name, dimensions) | last_hour() | {"Period": 7200, field: [stat]}
    points = client.get_metric_statistics(**asked)["Datapoints"]
    return points[0].get(field, points[0])[stat] if points else None


def totals(tenant):
    answer = tenant.http("GET", f"/lanternfish/v1/history?from=1&until={int(time.time()) + 60}")
    return answer.json()["total"] if answer.status == 200 else {}


def until_counted(tenant, **counts):
    eventually(lambda: all(totals(tenant).get(name, -1) >= count for name, count in counts.items()))
    assert {name: totals(tenant)[name] for name in counts} == counts


def until_more_is_counted(tenant):
    counted = eventually(lambda: totals(tenant).get("invokes"))
    eventually(lambda: totals(tenant).get("invokes", 0) > counted)


def usage(tenant, *flags):
    """The command's own default is this month, which may end during a test."""
    flags = flags or ("--since", "1d")
    lines = map(json.loads, tenant.cluster.cli("usage", "--json", *flags).stdout.splitlines())
    return next(line for line in lines if line["tenant"] == tenant.name)


@pytest.fixture(scope="module")
def shop(cluster):
    """It ran `sample` 14 times, of which 3 failed and 4 overlapped, and had 5 invokes throttled. It also ran `broken`."""
    shop = cluster.new_tenant()
    shop.deploy(MemorySize=512, Timeout=90, Publish=True)
    shop.deploy("broken", code=zip_of({"index.py": "raise ValueError"}))
    shop.client.create_alias(**SAMPLE, Name="live", FunctionVersion="1")
    with ThreadPoolExecutor(4) as pool, Hold() as hold:
        held = [pool.submit(shop.invoke, event=hold.event, Qualifier="live") for _ in range(4)]
        eventually(lambda: hold.runs == 4)
        time.sleep(3)  # The least duration of each.
    assert all(run.result().result for run in held)
    for event in [{"sleep_ms": 100}] * 6 + [{"throw": "no"}] * 2 + [{"exit": 1}]:
        shop.invoke(event=event)
    shop.invoke(InvocationType="Event")
    shop.invoke(InvocationType="DryRun")
    shop.invoke("broken")
    until_counted(shop, invokes=15)
    shop.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)
    for _ in range(5):
        with refused(429, "TooManyRequestsException"):
            shop.invoke(Qualifier="live")
    with refused(404, "ResourceNotFoundException"):
        shop.invoke("misspelt")
    shop.client.delete_function(FunctionName="broken")
    until_counted(shop, invokes=15, throttles=5, errors=4, unserved=0)
    return shop


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_statistics_match_what_the_client_did(shop, protocol):
    client = cloudwatch(shop, protocol)
    live = OF_SAMPLE | {"Resource": "sample:live"}

    assert [statistic(client, name) for name in ("Invocations", "Errors", "Throttles")] == [14, 3, 5]
    assert statistic(client, "Errors", "Average") == pytest.approx(3 / 14)
    assert [statistic(client, "Errors", stat) for stat in ("Minimum", "Maximum")] == [0, 1]
    assert statistic(client, "ConcurrentExecutions", "Maximum") == 4
    assert 1 <= statistic(client, "ColdStarts") <= 14
    # A run of 100.2 ms is in a bucket whose middle is 99.3.
    assert 98.4 <= statistic(client, "Duration", "p50") < 3000 <= statistic(client, "Duration", "p99.9")
    assert statistic(client, "Duration", "Minimum", live) >= 3000
    scopes = [{}, live, live | {"ExecutedVersion": "1"}, OF_SAMPLE | {"Resource": "sample"}]
    assert [statistic(client, "Invocations", "Sum", scope) for scope in scopes] == [15, 4, 4, 10]
    assert statistic(client, "Errors", "Sum", {"FunctionName": "broken"}) == 1
    for unknown in {"FunctionName": "misspelt"}, {"Resource": "sample"}, live | {"ExecutedVersion": "2"}:
        assert statistic(client, "Invocations", "Sum", unknown) is None


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("order", ["TimestampAscending", "TimestampDescending"])
def test_metric_data_is_the_same_in_pages_of_any_size(shop, protocol, order):
    paginator, label = cloudwatch(shop, protocol).get_paginator("get_metric_data"), "<é & 'x'>"
    stats = [("Invocations", 60), ("Throttles", 300), ("Unheard", 60)] + [("Errors", 60)] * 9
    queries = [
        {
            "Id": f"q{n}",
            "Label": label,
            "MetricStat": {"Metric": metric(name), "Period": period, "Stat": "Sum"},
        }
        for n, (name, period) in enumerate(stats)
    ]
    asked = last_hour() | {"MetricDataQueries": queries, "ScanBy": order}

    def read(**paging):
        points = {}
        for page in paginator.paginate(**asked, PaginationConfig=paging):
            for result in page["MetricDataResults"]:
                assert result["Label"] == label
                points.setdefault(result["Id"], []).extend(zip(result["Timestamps"], result["Values"]))
        return points

    whole = read()
    assert list(whole) == [query["Id"] for query in queries]
    assert [sum(value for _, value in points) for points in whole.values()] == [14, 5, 0] + [3] * 9
    assert all(asked["StartTime"] < at < asked["EndTime"] and at.second == 0 for at, _ in whole["q0"])
    assert read(PageSize=100) == whole


def test_an_expression_gives_the_error_rate_and_a_key_for_reading_may_ask_for_it(shop):
    def queries(expression):
        stats = {name.lower(): {"Metric": metric(name), "Period": 7200, "Stat": "Sum"} for name in names}
        hidden = [{"Id": id, "MetricStat": stat, "ReturnData": False} for id, stat in stats.items()]
        formulas = [{"Id": "percent", "Expression": expression}, {"Id": "rate", "Expression": rate}]
        return last_hour() | {"MetricDataQueries": formulas + hidden}

    names, rate = ("Errors", "Invocations"), "errors / invocations"
    client = cloudwatch(new_key(shop, "--may", "read"), "query")
    results = client.get_metric_data(**queries("100 * rate"))["MetricDataResults"]
    assert [it["Values"] for it in results] == [[pytest.approx(300 / 14)], [pytest.approx(3 / 14)]]
    for bad, saying in ("percent + 1", "itself"), ("RATE(errors)", "FILL"):
        with refused(400, "InvalidParameterValue", saying):
            client.get_metric_data(**queries(bad))
    mixed = queries("100 * rate")
    mixed["MetricDataQueries"][-1]["MetricStat"]["Period"] = 60
    with refused(400, "InvalidParameterValue", "one period"):
        client.get_metric_data(**mixed)
    with refused(403, "AccessDenied"):
        cloudwatch(new_key(shop, "--may", "read", "--function", "other")).list_metrics()


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_metrics_are_listed_for_their_own_tenant_only(shop, tenant, protocol):
    def listed(caller, **filters):
        metrics = cloudwatch(caller, protocol).list_metrics(MetricName="Throttles", **filters)["Metrics"]
        return sorted(" ".join(dimension["Value"] for dimension in it["Dimensions"]) for it in metrics)

    of_sample = ["sample", "sample sample", "sample sample:live", "sample sample:live 1"]
    assert listed(shop, Namespace="AWS/Lambda") == ["", "broken", "broken broken", *of_sample]
    assert listed(shop, Dimensions=metric("")["Dimensions"], RecentlyActive="PT3H") == of_sample
    assert listed(shop, Dimensions=[{"Name": "ExecutedVersion"}]) == of_sample[-1:]
    assert listed(shop, Namespace="AWS/EC2") == listed(tenant) == []
    assert statistic(cloudwatch(tenant, protocol), "Invocations") is None


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_bad_requests_get_cloudwatchs_errors(shop, protocol):
    client, now = cloudwatch(shop, protocol), datetime.now(UTC)
    good = metric("Errors") | last_hour() | {"Period": 60, "Statistics": ["Sum"]}
    for change, code, saying in [
        ({"Period": 90}, "InvalidParameterValue", "multiple of 60"),
        ({"Period": -60}, "InvalidParameterValue", "Period"),
        ({"Statistics": ["Median"]}, "InvalidParameterValue", "Median"),
        ({"ExtendedStatistics": ["p101"]}, "InvalidParameterValue", "p101"),
        ({"Statistics": []}, "InvalidParameterCombination", "Statistics"),
        ({"StartTime": now + timedelta(days=1)}, "InvalidParameterValue", "before"),
        ({"StartTime": now - timedelta(days=2)}, "InvalidParameterCombination", "1440"),
        ({"StartTime": now - timedelta(days=20), "Period": 1800}, "InvalidParameterValue", "15 days"),
    ]:
        with refused(400, code, saying):
            client.get_metric_statistics(**good | change)
    with pytest.raises(client.exceptions.MissingRequiredParameterException):
        client.get_metric_statistics(Namespace="AWS/Lambda")
    with refused(400, "UnsupportedOperation", "PutMetricData"):
        client.put_metric_data(Namespace="shop", MetricData=[])

    year = {"StartTime": now - timedelta(days=365), "Period": 86_400}
    assert sum(point["Sum"] for point in client.get_metric_statistics(**good | year)["Datapoints"]) == 3


def test_the_aws_cli_and_the_javascript_sdk_read_metrics(shop):
    times = [time.isoformat() for time in last_hour().values()]
    asked = "--namespace AWS/Lambda --metric-name Throttles --period 7200 --statistics Sum"
    printed = shop.aws(
        "cloudwatch",
        "get-metric-statistics",
        *asked.split(),
        "--start-time",
        times[0],
        "--end-time",
        times[1],
    )
    assert json.loads(printed.stdout)["Datapoints"][0]["Sum"] == 5

    read = json.loads(run("node", javascript_folder() / "metrics.js", env=shop.env).stdout)
    assert read["p99"] >= 3000 and (read["invocations"], read["listed"]) == ([14], 7)


def test_commands_print_a_range_and_each_tenants_usage(shop, tenant):
    points = [json.loads(line) for line in shop.cli("history", "sample:live", "--json").stdout.splitlines()]
    assert [sum(point[name] for point in points) for name in ("invokes", "throttles")] == [4, 5]
    table = shop.cli("history", "--since", "400d", "--period", "1d").stdout
    assert table.splitlines()[-1].split()[:4] == ["total", "15", "4", "5"]
    assert "Nothing" in shop.cli("history", "--since", "3d", "--until", "2d").stderr
    assert "multiple of 60" in shop.cli("history", "--period", "90s", check=False).stderr

    used, client = usage(shop, "--since", "1d"), cloudwatch(shop)
    seconds = [
        statistic(client, "Duration", "Sum", {"FunctionName": it}) / 1000 for it in ("sample", "broken")
    ]
    assert used["invokes"] == 15 and used["gb_seconds"] > 12.6 / 2
    assert used["gb_seconds"] == pytest.approx(seconds[0] / 2 + seconds[1] / 8, abs=0.01)
    assert usage(tenant) == {"tenant": tenant.name, "invokes": 0, "gb_seconds": 0}
    assert usage(shop, "--month", "2020-02")["invokes"] == 0
    assert shop.http("GET", "/lanternfish/v1/usage?from=0&until=1").status == 403


def test_a_deleted_tenants_usage_is_not_taken_for_its_namesakes(cluster):
    def named_alike():
        lines = map(json.loads, cluster.cli("usage", "--json", "--since", "1d").stdout.splitlines())
        return sorted((it["tenant"], it["invokes"]) for it in lines if it["tenant"].startswith(tenant.name))

    def delete():
        for verb in "suspend", "delete":
            cluster.cli("tenant", verb, tenant.name)

    tenant = cluster.new_tenant()
    account = tenant.deploy()["FunctionArn"].split(":")[4]
    tenant.invoke().result
    delete()
    eventually(lambda: named_alike() == [(tenant.name, 1)])

    cluster.cli("tenant", "create", tenant.name)
    old = (f"{tenant.name} (deleted {account})", 1)
    eventually(lambda: named_alike() == [(tenant.name, 0), old], within=20)
    delete()
    eventually(lambda: named_alike() == [old])


def test_a_console_that_is_opened_afterwards_shows_the_sale_and_its_throttles(page, shop):
    sign_in(page, shop)
    page.get_by_label("Time range").select_option("Last 2 days")

    expect(reading(page, "Invokes")).to_have_text("15 ran")
    expect(page.get_by_role("row", name="broken")).to_contain_text("deleted")
    page.get_by_role("link", name="sample").click()
    expect(reading(page, "Invokes")).to_have_text("14 ran")
    page.reload()
    expect(reading(page, "Throttles")).to_have_text("5 refused")
    expect(reading(page, "Concurrency")).to_have_text("4 most at once")

    box = page.get_by_role("figure", name="Invokes").locator("svg").bounding_box()
    page.mouse.move(box["x"] + 10, box["y"] + 20)
    page.mouse.down()
    page.mouse.move(box["x"] + 100, box["y"] + 20)
    page.mouse.up()
    expect(reading(page, "Throttles")).to_have_text("0 refused")
    page.get_by_label("Until").fill((datetime.now() + timedelta(minutes=5)).strftime("%Y-%m-%dT%H:%M"))
    expect(reading(page, "Throttles")).to_have_text("5 refused")
    page.get_by_label("Time range").select_option("Live")
    expect(reading(page, "Invokes")).to_contain_text("a second")


def until_spooled(cluster):
    """Waits until a worker has written unconfirmed counts to its disk."""
    eventually(lambda: list(cluster.dir.glob("data/worker-*/unsent-counts")))


def test_counts_are_exact_through_outages_failovers_and_stops(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.deploy("closed")
    tenant.client.put_function_concurrency(FunctionName="closed", ReservedConcurrentExecutions=0)

    def throttle():
        with refused(429, "TooManyRequestsException"):
            tenant.invoke("closed")

    with Load(tenant) as load:
        eventually(lambda: totals(tenant).get("invokes"))
        # What waits in a paused node's sockets is sent again, and so is stored twice.
        for node in cluster.nodes("control"):
            cluster.signal(node, SIGSTOP)
        eventually(lambda: cluster.metric("worker", "lanternfish_usage_resends_total"))
        for node in cluster.nodes("control"):
            cluster.signal(node, SIGCONT)
        until_more_is_counted(tenant)
        cluster.signal(cluster.node("control-0"), SIGKILL)
        load.goes_on()
        throttle()
        cluster.cli("node", "restart", "worker-0")
    ran = sum(load.answered)
    until_counted(tenant, invokes=ran, throttles=1, errors=0)

    with bucket_down(cluster):
        tenant.invoke()
        throttle()
        until_spooled(cluster)
        with refused(503, "ServiceUnavailable", "bucket"):
            statistic(cloudwatch(tenant), "Invocations")
        tenant.invoke()
        cluster.down()
    cluster.up()
    tenant.client = tenant.connect()
    until_counted(tenant, invokes=ran + 2, throttles=2)

    tenant.invoke()
    throttle()
    for node in cluster.nodes("frontend") + cluster.nodes("dispatcher") + cluster.nodes("worker"):
        cluster.cli("node", "stop", node["name"])
    cluster.down()
    assert not list(cluster.dir.glob("data/*/unsent-counts"))
    cluster.up()
    assert usage(tenant, "--since", "1d")["invokes"] == ran + 3
    assert totals(tenant)["throttles"] == 3

    tenant.client = tenant.connect()
    tenant.invoke()
    throttle()
    cluster.down()
    cluster.up()
    until_counted(tenant, invokes=ran + 4, throttles=4)


def test_a_worker_that_is_killed_for_stopping_slowly_has_saved_its_finished_runs(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=300)

    with ThreadPoolExecutor() as pool:
        pool.submit(tenant.invoke, event={"sleep_ms": 200_000})
        # Until then the worker may need the bucket, for the code.
        eventually(lambda: cluster.metric("worker", "lanternfish_worker_runs_total"))
        with bucket_down(cluster):
            tenant.invoke().result
            cluster.down()
    cluster.up()

    until_counted(tenant, invokes=1)


def test_readers_are_told_of_an_added_worker_whose_counts_reach_no_control_node(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    (tenant := cluster.new_tenant()).deploy()
    controls = cluster.nodes("control")
    cluster.up("--workers", 2)
    assert cluster.nodes("control") == controls
    wire(cluster, "worker-1", to=[node["name"] for node in controls], starts_cut=True)
    cluster.cli("worker", "drain", "worker-0")

    def is_told():
        tenant.invoke().result
        time.sleep(1)
        return "may be too low" in tenant.cli("history").stderr

    eventually(is_told, within=180)


def test_every_reader_is_told_of_a_node_that_died_and_none_of_one_that_stopped(own_cluster, page):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, warning = cluster.new_tenant(), "may be too low"
    query = {"Id": "a", "MetricStat": {"Metric": metric("Invocations"), "Period": 60, "Stat": "Sum"}}

    def is_told():
        return warning in tenant.cli("history").stderr

    def start_two_minutes_ago():
        restart_with_clock(cluster, "dispatcher-1", -120)
        eventually(is_told)

    start_two_minutes_ago()
    cluster.cli("node", "restart", "dispatcher-1")
    eventually(lambda: not is_told())

    start_two_minutes_ago()
    cluster.signal(cluster.node("dispatcher-1"), SIGKILL)
    cluster.cli("node", "restart", "dispatcher-1")

    assert is_told() and warning in cluster.cli("usage", "--since", "1d", "--json").stderr
    answer = cloudwatch(tenant).get_metric_data(MetricDataQueries=[query], **last_hour())
    assert answer["MetricDataResults"][0]["StatusCode"] == "PartialData"
    assert warning in answer["Messages"][0]["Value"]
    sums = metric("Invocations") | last_hour() | {"Period": 60, "Statistics": ["Sum"]}
    assert warning in cloudwatch(tenant).get_metric_statistics(**sums)["Label"]
    sign_in(page, tenant)
    page.get_by_label("Time range").select_option("Last hour")
    expect(page.get_by_text(warning)).to_be_visible()


def test_counts_are_exact_in_garage_while_its_nodes_fail(garage, own_cluster):
    cluster = own_cluster(garage.flag)
    tenant = cluster.new_tenant()
    tenant.deploy()

    with Load(tenant) as load:
        until_more_is_counted(tenant)
        garage.signal(SIGSTOP, 0)
        until_more_is_counted(tenant)
        garage.signal(SIGCONT, 0)
        garage.kill(1)
        until_more_is_counted(tenant)
        eventually(lambda: any("/tables/" in key for key in garage.objects()), within=120)

    until_counted(tenant, invokes=sum(load.answered), errors=0)
