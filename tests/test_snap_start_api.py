"""Lambda's SnapStart setting, as the API and the command line report it."""

import pytest
from harness import SAMPLE, refused, returning

ON = {"ApplyOn": "PublishedVersions"}


def snap_start_of(client, qualifier):
    reported = client.get_function_configuration(**SAMPLE, Qualifier=qualifier)["SnapStart"]
    return reported["ApplyOn"], reported["OptimizationStatus"]


@pytest.mark.parametrize("runtime", ["python3.11", "nodejs20.x"])
def test_snap_start_applies_to_the_versions_that_are_published_with_it(tenant, client, runtime):
    tenant.deploy(runtime=runtime, Publish=True)
    client.update_function_configuration(**SAMPLE, SnapStart=ON)
    assert client.publish_version(**SAMPLE)["Version"] == "2"
    client.update_function_configuration(**SAMPLE, Timeout=20)
    assert snap_start_of(client, "$LATEST") == ("PublishedVersions", "Off")
    client.update_function_configuration(**SAMPLE, SnapStart={"ApplyOn": "None"})
    client.publish_version(**SAMPLE)

    assert snap_start_of(client, "1") == ("None", "Off")
    assert snap_start_of(client, "2") == ("PublishedVersions", "On")
    assert snap_start_of(client, "3") == ("None", "Off")


def test_a_change_that_was_undone_publishes_no_new_version(tenant, client):
    tenant.deploy(code=returning(1), SnapStart=ON, Publish=True)
    client.update_function_code(**SAMPLE, ZipFile=returning(2))
    client.update_function_code(**SAMPLE, ZipFile=returning(1))

    assert client.publish_version(**SAMPLE)["Version"] == "1"


def test_snap_start_is_refused_for_a_custom_runtime(tenant, client):
    unsupported = 400, "InvalidParameterValueException", "provided.al2023 is not supported for SnapStart"
    with refused(*unsupported):
        tenant.deploy(runtime="provided.al2023", code=returning(1), SnapStart=ON)
    tenant.deploy(SnapStart=ON)
    with refused(*unsupported):
        client.update_function_configuration(**SAMPLE, Runtime="provided.al2023")
    with refused(400, "ValidationException", "snapStart.applyOn"):
        client.update_function_configuration(**SAMPLE, SnapStart={"ApplyOn": "Always"})
