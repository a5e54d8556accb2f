"""What handlers print, through CloudWatch Logs' clients, past a quota, and through failures."""

import shutil
import signal

from harness import eventually, refused
from harness.events import json_lines

GROUP = {"logGroupName": "/aws/lambda/sample"}


def printed(tenant):
    return [line["message"] for line in json_lines(tenant, "logs", "sample")]


def test_filter_log_events_finds_lines_by_time_request_and_pattern(tenant):
    tenant.deploy()
    logs = tenant.connect("logs")

    def find(**wanted):
        pages = logs.get_paginator("filter_log_events").paginate(**GROUP, **wanted)
        return [event for page in pages for event in page["events"] if event["message"].startswith("seat")]

    tenant.invoke(event={"print": "seat 1 held"})
    [held] = eventually(find)
    second = tenant.invoke(event={"print": "seat 2 sold"})
    [sold] = eventually(lambda: find(filterPattern="seat -held"))

    assert find(limit=1) == [held, sold]
    assert find(startTime=sold["timestamp"]) == find(logStreamNames=[second.request_id]) == [sold]
    assert find(endTime=held["timestamp"]) == [held]
    assert find(startTime=2**62) == []
    assert (
        "seat 2 sold" in tenant.aws("logs", "filter-log-events", "--log-group-name", *GROUP.values()).stdout
    )
    with refused(400, "InvalidParameterException"):
        find(filterPattern="{ $.seat = 1 }")
    with refused(404, "ResourceNotFoundException"):
        tenant.cluster.new_tenant().connect("logs").filter_log_events(**GROUP)


def test_a_tenant_over_its_quota_loses_its_own_oldest_lines_and_is_told(own_cluster):
    cluster = own_cluster("--set", "log_quota_mb=1")
    quiet, loud = cluster.new_tenant(), cluster.new_tenant()
    for tenant in quiet, loud:
        tenant.deploy()
        tenant.invoke(event={"print": "the first line"})
        eventually(lambda tenant=tenant: "the first line" in printed(tenant))

    def flood_pushes_it_out():
        loud.invoke(event={"print": "\n".join(["x" * 1000] * 200)})
        return "the first line" not in printed(loud)

    eventually(flood_pushes_it_out)
    eventually(lambda: any("oldest lines were deleted" in line for line in printed(loud)))
    assert "the first line" in printed(quiet)


def test_lines_outlive_a_stores_disk_and_wait_out_an_outage(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": "before"})
    eventually(lambda: "before" in printed(tenant))

    for store in cluster.nodes("nats"):
        cluster.signal(store, signal.SIGSTOP)
    assert tenant.invoke(event={"print": "during"}).result
    cluster.cli("node", "stop", "nats-0")
    shutil.rmtree(cluster.node("nats-0")["data_dir"])
    for store in cluster.nodes("nats")[1:]:
        cluster.signal(store, signal.SIGCONT)
    cluster.cli("node", "start", "nats-0")

    eventually(
        lambda: [line for line in printed(tenant) if line in ("before", "during")] == ["before", "during"]
    )
