"""Code that a limited key deployed keeps that key's limits until it is replaced, or is given a role."""

from harness import ROLE, SAMPLE, returning, zip_of
from test_key_scopes import new_key
from test_secrets import PYTHON, deploy_reader, new_role, new_secret, read
from test_withdrawn_rights import call

NO_ROLE = "arn:aws:iam::000000000000:role/lanternfish"
DENIED = "AccessDeniedException"
READER = SAMPLE | {"ZipFile": zip_of({"index.py": PYTHON})}


def narrow_key(tenant):
    tenant.deploy("payroll", code=returning(1))
    return new_key(tenant, "--may", "deploy", "--function", "sample")


def test_no_change_of_settings_frees_a_limited_keys_code(tenant):
    deploy_reader(narrow_key(tenant), ROLE)
    wide = new_key(tenant, "--may", "deploy")

    for key, settings in (
        (tenant, {"Role": ROLE}),
        (tenant, {"Role": NO_ROLE}),
        (wide, {"Timeout": 50}),
        (wide, {"Environment": {"Variables": {"COLOUR": "red"}}}),
    ):
        key.client.update_function_configuration(**SAMPLE, **settings)
        assert call(tenant, "payroll") == DENIED, settings


def test_a_limited_keys_code_has_its_limits_again_when_its_role_is_taken_away(tenant):
    key = narrow_key(tenant)
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "*", "*")))
    key.client.update_function_code(**READER)
    assert call(tenant, "payroll") == "done"

    tenant.client.update_function_configuration(**SAMPLE, Role=NO_ROLE)

    assert call(tenant, "payroll") == DENIED


def test_a_limited_key_limits_others_code_only_by_settings_that_can_bring_code(tenant):
    key = narrow_key(tenant)
    deploy_reader(tenant, ROLE)

    key.client.update_function_configuration(**SAMPLE, Timeout=50)
    assert call(tenant, "payroll") == "done"
    key.client.update_function_configuration(**SAMPLE, Environment={"Variables": {"COLOUR": "red"}})
    assert call(tenant, "payroll") == DENIED


def test_a_deploy_of_unchanged_code_changes_no_limits(tenant, tmp_path):
    key, project = narrow_key(tenant), tmp_path / "sample"
    tenant.cli("init", "python", project)
    (project / "handler.py").write_text(PYTHON)
    settings = project / "lanternfish.toml"
    settings.write_text(settings.read_text().replace("timeout_s = 10", "timeout_s = 60"))
    tenant.cli("deploy", project)

    assert "runs version 1" in key.cli("deploy", project).stdout
    assert call(tenant, "payroll") == "done"
    key.client.update_function_configuration(**SAMPLE, Environment={"Variables": {"COLOUR": "red"}})
    tenant.cli("deploy", project)
    assert call(tenant, "payroll") == DENIED


def test_new_code_does_not_approve_a_role_that_a_limited_key_chose(tenant):
    key, account = narrow_key(tenant), new_secret(tenant).split(":")[4]
    deploy_reader(key, f"arn:aws:iam::{account}:role/payments")
    tenant.client.update_function_code(**READER)
    new_role(tenant, "payments", ("Allow", "*", "*"))

    key.client.update_function_code(**READER)

    assert read(tenant) == DENIED
