"""A flag in NODE_OPTIONS has its usual effect, whatever the platform itself gives Node."""

import pytest
from harness import eventually, zip_of

HEAP_MB = 'require("v8").getHeapStatistics().heap_size_limit / 2 ** 20'


def settings(options: str, effect: str) -> dict[str, object]:
    code = zip_of({"index.js": f"exports.handler = async () => (console.warn('sold'), {effect})"})
    return {"runtime": "nodejs24.x", "code": code, "Environment": {"Variables": {"NODE_OPTIONS": options}}}


@pytest.mark.parametrize(
    "options, effect",
    [
        ("--frozen-intrinsics", "Object.isFrozen(Array.prototype) && 'table' in console"),
        ("--use-bundled-ca", "require('tls').getCACertificates().length > 100"),
        ("--use-system-ca", "require('tls').getCACertificates('system').length > 100"),
        ("--max-heap-size=90", f"{HEAP_MB} <= 90"),
    ],
)
def test_a_flag_that_clashes_with_the_platforms_choices_wins(options, effect, tenant):
    tenant.deploy(**settings(options, effect))

    assert tenant.invoke().result is True
    logs, group = tenant.connect("logs"), "/aws/lambda/sample"
    [event] = eventually(lambda: logs.filter_log_events(logGroupName=group, filterPattern="sold")["events"])
    assert "\tWARN\tsold" in event["message"]


@pytest.mark.parametrize(
    "options, effect",
    [
        ("--jitless", "typeof WebAssembly === 'undefined'"),
        ("--permission --allow-fs-read=* --allow-addons", "!process.permission.has('child')"),
    ],
)
def test_a_flag_that_takes_parts_of_node_away_leaves_a_function_its_template(options, effect, tenant):
    tenant.deploy_as("default", **settings(options, effect))

    assert tenant.invoke().result is True


def test_the_systems_authorities_can_also_be_chosen_by_a_variable(tenant):
    count = settings("", "require('tls').getCACertificates().length")
    tenant.deploy(**count | {"Environment": {"Variables": {"NODE_USE_SYSTEM_CA": "1"}}})

    assert tenant.invoke().result > 100
