"""Which lines each log group has."""

import pytest
from harness import SAMPLE, eventually, refused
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
