"""What a secret keeps, and the bounds on names, lists and pages in Secrets Manager and IAM."""

import json

from harness import refused
from test_secrets import TRUST, deploy_reader, new_role, read


def test_large_versions_are_kept_and_a_repeated_token_changes_nothing(tenant):
    secrets, card = tenant.connect("secretsmanager"), {"SecretId": "card"}
    values = {f"{number:032}": str(number) * 65_536 for number in range(6)}
    first, *_, last = values
    secrets.create_secret(Name="card")

    for token in *values, first:
        secrets.put_secret_value(**card, ClientRequestToken=token, SecretString=values[token])

    assert secrets.get_secret_value(**card)["VersionId"] == last
    assert all(secrets.get_secret_value(**card, VersionId=it)["SecretString"] == values[it] for it in values)
    secrets.update_secret_version_stage(
        **card, VersionStage="AWSCURRENT", RemoveFromVersionId=last, MoveToVersionId=first
    )
    assert secrets.get_secret_value(**card)["SecretString"] == values[first]
    assert secrets.get_secret_value(**card, VersionStage="AWSPREVIOUS")["SecretString"] == values[last]


def test_names_and_filters_are_bounded_as_on_aws(tenant):
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "*", "arn:*" + "a" * 9000 + "b")))

    assert read(tenant, "a" * 2048) == "AccessDeniedException"
    assert read(tenant, "a" * 2049) == "ValidationException"
    for filters in [{"Key": "all", "Values": ["a"] * 11}], [{"Key": "all", "Values": ["a"]}] * 11:
        with refused(400, "ValidationException"):
            tenant.connect("secretsmanager").list_secrets(Filters=filters)


def test_a_page_of_large_roles_ends_early(tenant):
    iam, names = tenant.connect("iam"), [f"role-{number}" for number in range(8)]
    for name in names:
        iam.create_role(RoleName=name, AssumeRolePolicyDocument=json.dumps(TRUST).ljust(65_000))

    pages = [[it["RoleName"] for it in page["Roles"]] for page in iam.get_paginator("list_roles").paginate()]

    assert pages == [names[:6], names[6:]]


def test_secrets_are_sorted_and_found_as_on_aws(tenant):
    secrets = tenant.connect("secretsmanager")
    for name, description in ("a", "Signing key"), ("b", "Other Words"), ("c", "signing key"):
        secrets.create_secret(Name=name, Description=description)

    def listed(**query):
        pages = secrets.get_paginator("list_secrets").paginate(**query, PaginationConfig={"PageSize": 1})
        return "".join(pages.search("SecretList[].Name"))

    assert (listed(), listed(SortOrder="desc")) == ("abc", "cba")
    assert listed(Filters=[{"Key": "description", "Values": ["SIGN"]}]) == "ac"
    assert listed(Filters=[{"Key": "all", "Values": ["words oth"]}]) == "b"
