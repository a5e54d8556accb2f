"""Which lines each log group has."""

import os

import pytest
from harness import SAMPLE, eventually, refused, run
from harness.clocks import restart_with_clock
from harness.etcd import SMALL
from harness.events import json_lines
from test_logs import printed

OWN = "/aws/lambda/sample"


def lines(tenant, group):
    found = tenant.connect("logs").filter_log_events(logGroupName=group, filterPattern="order")
    return [event["message"].strip() for event in found["events"]]


def log_to(tenant, group):
    tenant.client.update_function_configuration(**SAMPLE, LoggingConfig={"LogGroup": group})


@pytest.mark.parametrize("live", [OWN, "/shop/live"])
def test_a_line_belongs_to_the_group_that_its_version_named(tenant, live):
    tenant.deploy(LoggingConfig={"LogGroup": live}, Publish=True)
    tenant.invoke(event={"print": "order 1"})
    log_to(tenant, "/shop/trial")
    tenant.invoke("sample:1", {"print": "order 2"})
    tenant.invoke(event={"print": "order 3"})
    eventually(lambda: len(printed(tenant)) == 3)

    for group in live, "/shop/trial":
        log_to(tenant, group)
        assert (lines(tenant, live), lines(tenant, "/shop/trial")) == (["order 1", "order 2"], ["order 3"])

    tenant.connect("logs").delete_log_group(logGroupName="/shop/trial")

    for group in "/shop/trial", live:
        log_to(tenant, group)
        eventually(lambda: printed(tenant) == ["order 1", "order 2"])
        assert lines(tenant, live) == ["order 1", "order 2"]


def test_a_deleted_functions_log_can_be_read_to_its_end(tenant):
    tenant.deploy()
    tenant.invoke(event={"print": "sold"})
    eventually(lambda: printed(tenant))

    tenant.client.delete_function(**SAMPLE)

    assert lines(tenant, OWN) == []
    with refused(404, "ResourceNotFoundException"):
        lines(tenant, "/aws/lambda/misspelt")


def test_a_length_of_time_means_the_past_however_it_is_written(tenant):
    tenant.deploy()
    tenant.invoke(event={"print": "sold"})
    eventually(lambda: printed(tenant))

    for since in "10 minutes ago", "-10m":
        assert len(json_lines(tenant, "logs", "sample", f"--since={since}")) == 1


def test_a_groups_lines_outlast_the_clusters_retention_and_a_neighbours_do_not(own_cluster):
    tenant = own_cluster(*SMALL, "--set=log_retention_hours=0").new_tenant()
    tenant.deploy()
    tenant.deploy("other")
    logs = tenant.connect("logs")
    logs.put_retention_policy(logGroupName=OWN, retentionInDays=30)

    tenant.invoke("other", {"print": "order 0"})
    tenant.invoke(event={"print": "order 1"})

    eventually(lambda: lines(tenant, OWN) == ["order 1"], within=30)
    assert lines(tenant, "/aws/lambda/other") == []
    logs.delete_retention_policy(logGroupName=OWN)
    for node in tenant.cluster.nodes("control"):
        tenant.cluster.cli("node", "restart", node["name"])
        tenant.cluster.until_ready(node["name"])
    eventually(lambda: "order 1" in tenant.cli("logs", "sample", check=False).stdout)


def test_deleting_a_group_erases_its_lines_and_no_others(own_cluster):
    tenant = own_cluster(*SMALL).new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": os.urandom(20_000).hex()})
    log_to(tenant, "kept")
    tenant.invoke(event={"print": "order 1"})
    eventually(lambda: len(printed(tenant)) == 2)

    tenant.connect("logs").delete_log_group(logGroupName=OWN)

    # An object that has been replaced stays for up to 90 s, for the reads that have begun.
    large = ["find", tenant.cluster.dir / "data/bucket/logs", "-type", "f", "-size", "+15k"]
    assert run(*large, check=False).stdout
    eventually(lambda: not run(*large, check=False).stdout, within=180)
    assert lines(tenant, "kept") == ["order 1"]


def test_a_group_keeps_a_former_writers_lines(tenant):
    tenant.deploy(LoggingConfig={"LogGroup": "orders"})
    tenant.invoke(event={"print": "order 1"})
    eventually(lambda: printed(tenant))

    tenant.client.delete_function(**SAMPLE)
    tenant.deploy("new", LoggingConfig={"LogGroup": "orders"})

    assert lines(tenant, "orders") == ["order 1"]
    tenant.invoke("new", {"print": "order 2"})
    eventually(lambda: lines(tenant, "orders") == ["order 1", "order 2"])


@pytest.mark.parametrize("group", [OWN, "orders"])
def test_a_group_can_be_deleted_after_its_function_and_is_empty_when_it_is_made_again(tenant, group):
    tenant.deploy(LoggingConfig={"LogGroup": group})
    tenant.invoke(event={"print": "order 1"})
    eventually(lambda: json_lines(tenant, "logs", "sample", "--reports", "--filter", "REPORT"))
    tenant.client.delete_function(**SAMPLE)
    logs = tenant.connect("logs")

    logs.delete_log_group(logGroupName=group)

    with refused(404, "ResourceNotFoundException"):
        logs.delete_log_group(logGroupName=group)
    for name in group, "unused":
        logs.create_log_group(logGroupName=name)
        assert lines(tenant, name) == logs.describe_log_streams(logGroupName=name)["logStreams"] == []


def test_a_name_that_only_shows_another_groups_lines_takes_no_retention_or_deletion(tenant):
    tenant.deploy(LoggingConfig={"LogGroup": "orders"})
    tenant.invoke(event={"print": "order 1"})
    eventually(lambda: printed(tenant))
    tenant.client.delete_function(**SAMPLE)
    logs = tenant.connect("logs")

    with refused(404, "ResourceNotFoundException"):
        logs.put_retention_policy(logGroupName=OWN, retentionInDays=30)
    with refused(404, "ResourceNotFoundException"):
        logs.delete_log_group(logGroupName=OWN)

    assert lines(tenant, OWN) == lines(tenant, "orders") == ["order 1"]


def test_groups_are_listed_by_identifier_and_by_class(tenant):
    logs = tenant.connect("logs")
    logs.create_log_group(logGroupName="rare", logGroupClass="INFREQUENT_ACCESS")
    logs.create_log_group(logGroupName="usual")

    (usual,) = logs.describe_log_groups(logGroupIdentifiers=["usual"])["logGroups"]

    for wanted in {"logGroupClass": "STANDARD"}, {"logGroupIdentifiers": [usual["logGroupArn"]]}:
        assert logs.describe_log_groups(**wanted)["logGroups"] == [usual]


def test_a_read_can_begin_with_the_newest_line_and_takes_a_streams_name_whole(tenant):
    tenant.deploy()
    # The last two are JSON that many parsers refuse.
    texts = ['{"order": 1}', r'{"order": 2, "cut": "\ud83d"}', '{"order": 3, "size": 1e999}']
    for text in texts:
        tenant.invoke(event={"print": text})
    eventually(lambda: len(printed(tenant)) == 3)
    logs, orders = tenant.connect("logs"), {"logGroupName": OWN, "filterPattern": "{ $.order > 0 }"}

    for limit in 1, 2:
        pages = logs.get_paginator("filter_log_events").paginate(**orders, startFromHead=False, limit=limit)
        assert [text.strip() for text in pages.search("events[].message")] == texts[::-1]
    stream = logs.filter_log_events(**orders)["events"][0]["logStreamName"]
    assert logs.filter_log_events(**orders, logStreamNames=[stream])["events"]
    assert logs.filter_log_events(**orders, logStreamNames=[stream[:-1]])["events"] == []
    with refused(404, "ResourceNotFoundException"):
        logs.get_log_events(logGroupName=OWN, logStreamName=stream[:-1])


def test_a_control_node_whose_clock_is_ahead_deletes_no_later_line(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant = cluster.new_tenant()
    for node in cluster.nodes("control"):
        restart_with_clock(cluster, node["name"], 50)
    cluster.until_serving()
    tenant.deploy()
    tenant.invoke(event={"print": "order 1"})
    eventually(lambda: printed(tenant))

    tenant.connect("logs").delete_log_group(logGroupName=OWN)

    eventually(lambda: tenant.invoke(event={"print": "order 2"}) and "order 2" in printed(tenant), within=30)
