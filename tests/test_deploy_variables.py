"""What a deploy sets is for its alias alone. What is set on the function in another way is for all."""

import pytest
from harness import known_bug, symptom
from test_commands import answer_with, cli, folder  # noqa: F401

# ruff: noqa: F811

SHOP = {"FunctionName": "shop"}


@pytest.fixture
def deploy(tenant, cli, folder):
    """Gives the variables that the alias then runs with, or else the command's complaint."""
    cli("init")
    answer_with(folder, "{k: v for k, v in __import__('os').environ.items() if k in ('DB', 'FAKE', 'KEY')}")
    file = folder / "lanternfish.toml"
    usual = file.read_text()

    def deploy(alias, *flags, in_file=False, **variables):
        lines = "".join(f'{name} = "{value}"\n' for name, value in variables.items())
        text = usual.replace('alias = "live"', f'alias = "{alias}"') if in_file else usual
        file.write_text(text.replace("[environment]\n", f"[environment]\n{lines}"))
        done = tenant.cli("deploy", *([] if in_file else ["--alias", alias]), *flags, cwd=folder, check=False)
        return done.stderr if done.returncode else cli("invoke", f"shop:{alias}")["result"]

    return deploy


def add(client, **variables):
    old = client.get_function_configuration(**SHOP).get("Environment", {}).get("Variables", {})
    client.update_function_configuration(**SHOP, Environment={"Variables": old | variables})


@pytest.mark.parametrize("in_file", [False, True])
def test_no_variable_passes_from_one_alias_to_another(deploy, in_file):
    assert deploy("staging", in_file=in_file, FAKE="1") == {"FAKE": "1"}
    assert deploy("live", DB="live") == {"DB": "live"}
    assert deploy("staging", in_file=in_file) == {"FAKE": "1"}
    assert deploy("live") == {"DB": "live"}


def test_a_secret_reaches_every_alias_that_does_not_replace_or_remove_it(deploy, client):
    deploy("live")
    deploy("staging", FAKE="1")
    add(client, KEY="real")

    assert deploy("staging", FAKE="1") == {"FAKE": "1", "KEY": "real"}
    assert deploy("live") == {"KEY": "real"}
    assert deploy("staging", KEY="test") == {"FAKE": "1", "KEY": "test"}
    assert deploy("live") == {"KEY": "real"}
    assert deploy("staging", "--unset", "KEY") == {"FAKE": "1"}
    assert deploy("live") == {"KEY": "real"}


def test_the_variables_of_a_deploy_that_failed_go_nowhere(deploy, folder):
    deploy("live", DB="live")
    handler = (folder / "handler.py").read_text()
    (folder / "handler.py").write_text(f"assert 'FAKE' not in __import__('os').environ\n{handler}")

    assert "was not moved" in deploy("staging", DB="staging", FAKE="1")
    assert deploy("live") == {"DB": "live"}


def test_a_variable_that_an_older_release_gave_another_alias_stops_the_deploy(deploy, client):
    deploy("live")
    add(client, FAKE="1")
    client.create_alias(**SHOP, Name="staging", FunctionVersion=client.publish_version(**SHOP)["Version"])

    assert "FAKE has the value that the alias staging runs with" in deploy("live")
    assert "FAKE has the value that the alias staging runs with" in deploy("new")
    deploy("staging", FAKE="1")
    assert deploy("live") == {}


def test_variables_that_fit_only_without_the_list_of_them_are_refused_with_its_name(deploy):
    assert "adds LANTERNFISH_DEPLOYED" in deploy("live", DB="x" * 4080)


@known_bug("older_deploys_variable_looks_shared")
def test_what_an_older_release_gave_an_alias_stays_its_own_once_its_file_drops_it(deploy, client):
    deploy("live")
    add(client, FAKE="1")
    client.create_alias(**SHOP, Name="staging", FunctionVersion=client.publish_version(**SHOP)["Version"])
    deploy("staging")

    live = deploy("live")

    symptom(live == {"FAKE": "1"}, live)
    assert live == {}
