"""Which lines each log group has."""

import os

import pytest
from harness import SAMPLE, eventually, refused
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


@pytest.mark.xfail(reason="journal/bugs/log_groups_retention_is_not_stored.md", strict=False)
def test_a_group_keeps_its_lines_beyond_the_clusters_retention(own_cluster):
    tenant = own_cluster(*SMALL, "--set=log_retention_hours=0").new_tenant()
    tenant.deploy()
    tenant.connect("logs").put_retention_policy(logGroupName=OWN, retentionInDays=30)

    tenant.invoke(event={"print": "order 1"})

    eventually(lambda: lines(tenant, OWN) == ["order 1"], within=5)


@pytest.mark.xfail(reason="journal/bugs/log_groups_retention_is_not_stored.md", strict=False)
def test_deleting_a_group_erases_its_lines(own_cluster):
    tenant = own_cluster(*SMALL).new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": os.urandom(20_000).hex()})
    eventually(lambda: printed(tenant))

    tenant.connect("logs").delete_log_group(logGroupName=OWN)

    logs = tenant.cluster.dir / "data/bucket/logs"
    eventually(lambda: sum(it.stat().st_size for it in logs.glob("*/segments/*")) < 20_000, within=5)


@pytest.mark.xfail(reason="journal/bugs/group_silently_lacks_former_writers_lines.md", strict=False)
def test_a_group_keeps_a_former_writers_lines(tenant):
    tenant.deploy(LoggingConfig={"LogGroup": "orders"})
    tenant.invoke(event={"print": "order 1"})
    eventually(lambda: printed(tenant))

    tenant.client.delete_function(**SAMPLE)
    tenant.deploy("new", LoggingConfig={"LogGroup": "orders"})

    assert lines(tenant, "orders") == ["order 1"]
