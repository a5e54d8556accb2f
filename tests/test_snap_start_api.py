"""Lambda's SnapStart setting, as the API and the command line report it."""

import json
import re
import tomllib
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest
from botocore.exceptions import WaiterError
from harness import SAMPLE, eventually, refused, require, returning, zip_of
from harness.code import turn_on_snap_start

ON = {"ApplyOn": "PublishedVersions"}
FIRST = SAMPLE | {"Qualifier": "1"}
HANDLER = "def handler(event, context): return 'served'"
STARTS_A_THREAD = (
    f"import threading\nthreading.Thread(target=threading.Event().wait, daemon=True).start()\n{HANDLER}"
)
FAILS = "raise RuntimeError('no price list')"


def publish(tenant, source):
    return tenant.deploy(code=zip_of({"index.py": source}), SnapStart=ON, Publish=True)


def wait_until_active(client):
    client.get_waiter("published_version_active").wait(
        **FIRST, WaiterConfig={"Delay": 0.05, "MaxAttempts": 1200}
    )
    return client.get_function(**FIRST)["Configuration"]


def snap_start_of(client, qualifier):
    reported = client.get_function_configuration(**SAMPLE, Qualifier=qualifier)["SnapStart"]
    return reported["ApplyOn"], reported["OptimizationStatus"]


@pytest.mark.parametrize("runtime", ["python3.11", "nodejs20.x"])
def test_snap_start_applies_to_the_versions_that_are_published_with_it(tenant, client, runtime):
    tenant.deploy(runtime=runtime, Publish=True)
    client.update_function_configuration(**SAMPLE, SnapStart=ON)
    assert client.publish_version(**SAMPLE)["Version"] == "2"
    eventually(lambda: snap_start_of(client, "2") == ("PublishedVersions", "On"))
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


def test_a_version_is_pending_until_its_template_is_ready_and_serves_meanwhile(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, [worker] = cluster.new_tenant(), cluster.nodes("worker")
    tenant.deploy(code=zip_of({"index.py": HANDLER}), SnapStart=ON)
    cluster.signal(worker, SIGSTOP)

    published = tenant.client.publish_version(**SAMPLE)

    for described in published, tenant.client.get_function_configuration(**FIRST):
        assert (described["State"], described["StateReasonCode"]) == ("Pending", "Creating")
        assert described["SnapStart"]["OptimizationStatus"] == "Off"
    assert tenant.client.get_function_configuration(**SAMPLE)["State"] == "Active"
    cluster.signal(worker, SIGCONT)
    cluster.until_serving()
    assert tenant.invoke("sample:1").result == "served"
    active = wait_until_active(tenant.client)
    assert active["SnapStart"]["OptimizationStatus"] == "On" and "StateReason" not in active
    assert active["RevisionId"] == published["RevisionId"]


def test_listings_show_the_state_too(tenant, client):
    publish(tenant, HANDLER)
    eventually(lambda: client.list_versions_by_function(**SAMPLE)["Versions"][1]["State"] == "Active", 30)

    client.update_function_code(**SAMPLE, ZipFile=zip_of({"index.py": FAILS}), Publish=True)

    eventually(lambda: client.list_functions(FunctionVersion="ALL")["Functions"][2]["State"] == "Failed")


def test_a_version_that_cant_be_cloned_is_active_and_says_why(tenant, client):
    publish(tenant, STARTS_A_THREAD)

    active = wait_until_active(client)

    assert active["SnapStart"] == ON | {"OptimizationStatus": "Off"}
    assert "thread" in active["StateReason"]
    assert tenant.invoke("sample:1").result == "served"


def test_a_version_whose_init_fails_is_failed(tenant, client):
    publish(tenant, FAILS)

    with pytest.raises(WaiterError) as raised:
        wait_until_active(client)

    failed = raised.value.last_response
    assert (failed["State"], failed["StateReasonCode"]) == ("Failed", "FunctionError")
    assert "no price list" in failed["StateReason"]
    assert tenant.invoke("sample:1").error["errorMessage"] == "no price list"


def test_a_version_stays_active_without_its_templates_or_its_owner(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1)
    tenant = cluster.new_tenant()
    publish(tenant, HANDLER)
    active = wait_until_active(tenant.client)

    def everyone_agrees():
        clients = [tenant.connect(frontend=index) for index in (0, 1)] * 3
        return all(client.get_function(**FIRST)["Configuration"] == active for client in clients)

    cluster.kill_all("worker")
    eventually(lambda: all(host["condition"] != "serving" for host in cluster.status()["hosts"]))
    assert everyone_agrees()
    for node in cluster.nodes("placement"):
        cluster.signal(node, SIGSTOP)
    assert everyone_agrees()
    cluster.kill_all("placement")
    assert everyone_agrees()


@pytest.mark.parametrize("language", ["python", "node"])
def test_a_project_has_snap_start_only_while_its_file_asks_for_it(tenant, tmp_path, language):
    tenant.cli("init", language, "--name", "shop", cwd=tmp_path)
    assert "snap_start" not in tomllib.loads((tmp_path / "lanternfish.toml").read_text())
    turn_on_snap_start(tmp_path)
    assert "SnapStart on)" in tenant.cli("deploy", cwd=tmp_path).stdout
    assert re.search(r"shop .* on-publish ", tenant.cli("list").stdout)
    settings = tmp_path / "lanternfish.toml"
    settings.write_text(settings.read_text().replace("snap_start = true", ""))

    assert json.loads(tenant.cli("deploy", "--json", cwd=tmp_path).stdout)["snap_start"] == "off"

    assert re.search(r"\n1 .* on .*\n2 .* off ", tenant.cli("list", "shop").stdout)


def test_deploy_explains_a_fallback_and_keeps_the_alias_from_a_version_that_cant_start(tenant, tmp_path):
    tenant.cli("init", "--name", "sample", cwd=tmp_path)
    turn_on_snap_start(tmp_path)
    (tmp_path / "handler.py").write_text(STARTS_A_THREAD)
    fallback = tenant.cli("deploy", cwd=tmp_path)
    assert "SnapStart fallback" in fallback.stdout and "thread" in fallback.stderr
    (tmp_path / "handler.py").write_text(FAILS)

    for _ in range(2):
        failed = tenant.cli("deploy", cwd=tmp_path, check=False)
        assert failed.returncode != 0 and "no price list" in failed.stderr

    assert tenant.invoke("sample:live").result == "served"
    listed = tenant.cli("list", "sample")
    assert re.search(r"\n1 .* fallback .*\n2 .* failed ", listed.stdout) and "thread" in listed.stderr


def test_deploy_outwaits_a_slow_init_that_then_fails(tenant, tmp_path):
    tenant.cli("init", "--name", "sample", cwd=tmp_path)
    turn_on_snap_start(tmp_path)
    settings = tmp_path / "lanternfish.toml"
    settings.write_text(re.sub(r"timeout_s = \d+", "timeout_s = 60", settings.read_text()))
    (tmp_path / "handler.py").write_text(HANDLER)
    tenant.cli("deploy", cwd=tmp_path)
    (tmp_path / "handler.py").write_text(f"import time\ntime.sleep(17)\n{FAILS}")

    failed = tenant.cli("deploy", cwd=tmp_path, check=False)

    assert failed.returncode != 0 and "no price list" in failed.stderr
    assert tenant.invoke("sample:live").result == "served"


def test_a_deploy_does_not_undo_a_change_that_was_made_while_it_packed(tenant, client, tmp_path):
    require("npm")
    (folder := tmp_path / "sample").mkdir()
    tenant.cli("init", "node", cwd=folder)
    tenant.cli("deploy", cwd=folder)
    script = f"touch {tmp_path}/packing; while [ -e {tmp_path}/packing ]; do sleep 0.05; done"
    (folder / "package.json").write_text(json.dumps({"scripts": {"preinstall": script}}))

    with ThreadPoolExecutor() as pool:
        deploy = pool.submit(tenant.cli, "deploy", cwd=folder, check=False)
        eventually((tmp_path / "packing").exists)
        client.update_alias(**SAMPLE, Name="live", FunctionVersion="$LATEST")
        (tmp_path / "packing").unlink()

    assert deploy.result().returncode != 0 and "was changed during this deploy" in deploy.result().stderr


def test_a_deploy_that_waited_does_not_undo_a_later_change_to_its_alias(tenant, client, tmp_path):
    tenant.cli("init", "--name", "sample", cwd=tmp_path)
    turn_on_snap_start(tmp_path)
    tenant.cli("deploy", cwd=tmp_path)
    (tmp_path / "handler.py").write_text(HANDLER)
    # No template is built for a function that may not run, so the deploy waits.
    client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=0)

    with ThreadPoolExecutor() as pool:
        deploy = pool.submit(tenant.cli, "deploy", cwd=tmp_path, check=False)
        eventually(lambda: len(client.list_versions_by_function(**SAMPLE)["Versions"]) == 3)
        client.update_alias(**SAMPLE, Name="live", FunctionVersion="1")
        client.delete_function_concurrency(**SAMPLE)

    assert deploy.result().returncode != 0 and "was changed during this deploy" in deploy.result().stderr
    assert client.get_alias(**SAMPLE, Name="live")["FunctionVersion"] == "1"
