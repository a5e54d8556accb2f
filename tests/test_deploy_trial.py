"""`deploy` moves the alias only once a sandbox of the new version has loaded its handler, and says what it has done."""

import json
import re
import socket

import pytest
from harness import run
from harness.relay import forward
from test_commands import cli, deploy_with, folder, refusal, write  # noqa: F401

# ruff: noqa: F811

JAVA = {"runtime": "java21", "handler": "Refund::handle", "memory_mb": 512}
METHOD = 'String handle(Object event) { return "new"; }'


def test_a_version_whose_template_gave_way_before_its_init_is_tried(tenant, cli, folder):
    write(folder, {"index.js": "exports.handler = async () => 'good'", "trace.js": ""})
    deploy_with(tenant, folder, None, runtime="nodejs22.x", handler="index.handler", snap_start=True)
    with (folder / "lanternfish.toml").open("a") as settings:
        settings.write('[environment]\nNODE_OPTIONS = "--require ./trace.js"\n')

    write(folder, {"index.js": "require('missing')"})

    assert "Cannot find module 'missing'" in refusal(tenant, folder)
    assert cli("invoke")["result"] == "good"


def test_a_version_is_tried_though_every_seat_has_a_sandbox_that_was_just_used(own_cluster, folder):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--seats", 12)
    tenant, names = cluster.new_tenant(), [f"warm{number}" for number in range(12)]
    deploy_with(tenant, folder, "good")
    for name in names:
        tenant.deploy(name)

    def deploy(source):
        for name in names * 2:
            tenant.invoke(name)
        write(folder, {"handler.py": source})
        return tenant.cli("deploy", cwd=folder, check=False)

    assert "No module named 'missing'" in deploy("import missing").stderr
    assert tenant.invoke("shop:live").result == "good"
    assert deploy("handler = lambda *_: 'new'").returncode == 0
    assert tenant.invoke("shop:live").result == "new"


@pytest.mark.parametrize(
    "source, reason",
    [
        (f"{{ static Object prices = new Prices(); public {METHOD} }}", "NoClassDefFoundError"),
        (f"extends Prices {{ public {METHOD} }}", "NoClassDefFoundError"),
        (f"{{ private Refund() {{}} public {METHOD} }}", "no public zero-argument constructor"),
        (f"{{ {METHOD} }}", "No public method named handle"),
    ],
    ids=["library", "superclass", "constructor", "method"],
)
def test_a_java_handler_that_cannot_be_loaded_never_goes_live(tenant, cli, folder, source, reason):
    deploy_with(tenant, folder, "good")
    write(folder, {"Refund.java": f"public class Refund {source}", "Prices.java": "public class Prices {}"})
    run("javac", "--release", "17", "Refund.java", "Prices.java", cwd=folder)
    (folder / "Prices.class").unlink()

    assert reason in deploy_with(tenant, folder, None, **JAVA).stderr
    assert cli("invoke")["result"] == "good"


def test_a_canary_that_was_never_tried_is_tried_before_it_gets_every_invoke(tenant, client, cli, folder):
    deploy_with(tenant, folder, "good")
    write(folder, {"handler.py": "import missing"})
    refusal(tenant, folder)
    cli("alias", "shop:live", "2", "--canary", "1")

    assert "No module named 'missing'" in refusal(tenant, folder)
    assert client.get_alias(FunctionName="shop", Name="live")["FunctionVersion"] == "1"


def test_a_role_that_leaves_the_file_leaves_the_function(tenant, client, folder):
    principal = {"Service": "lambda.amazonaws.com"}
    trust = {"Statement": [{"Effect": "Allow", "Action": "sts:AssumeRole", "Principal": principal}]}
    role = tenant.connect("iam").create_role(RoleName="reader", AssumeRolePolicyDocument=json.dumps(trust))

    def role_after(**settings):
        done = deploy_with(tenant, folder, "good", **settings)
        assert done.returncode == 0, done.stderr
        return client.get_function_configuration(FunctionName="shop:live")["Role"]

    none = role_after()
    assert role_after(role=role["Role"]["Arn"]) == role["Role"]["Arn"]
    assert role_after() == none


def test_an_error_after_the_alias_has_moved_says_so(tenant, cli, folder):
    deploy_with(tenant, folder, "old", url="public")

    def cut(connection, data):
        if re.match(rb"PUT \S+/url\?", data):
            connection.shutdown(socket.SHUT_RDWR)

    listener = socket.create_server(("127.0.0.1", 0))
    forward(listener, ("127.0.0.1", int(tenant.cluster.endpoints[0].rsplit(":", 1)[1])), cut)
    tenant.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
    done = deploy_with(tenant, folder, "new", url="public")

    assert done.returncode != 0 and "shop:live was moved, and runs version 2" in done.stderr
    assert cli("invoke")["result"] == "new"


def test_a_functions_own_words_are_not_taken_for_a_failed_init(tenant, cli, folder):
    deploy_with(tenant, folder, "old")
    slow = "import time; print('no INIT_REPORT here', flush=True); time.sleep(3)"
    write(folder, {"handler.py": f"{slow}\nhandler = lambda *_: 'new'"})

    assert cli("deploy")["version"] == "2"


@pytest.mark.parametrize("writers", [["shop"], ["shop", "sample"]], ids=["alone", "shared"])
def test_a_failed_init_is_shown_from_a_log_group_of_the_functions_own(tenant, client, folder, writers):
    deploy_with(tenant, folder, "good")
    tenant.deploy()
    for name in writers:
        client.update_function_configuration(FunctionName=name, LoggingConfig={"LogGroup": "/shop/api"})

    write(folder, {"handler.py": "import missing"})

    assert "No module named 'missing'" in refusal(tenant, folder)
