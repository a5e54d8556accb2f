"""P45, P67 and P126: what a tenant has saved is sealed, is in a backup, and goes to no later tenant of its name."""

import datetime
import json
import shutil
import stat

import pytest

from ..cluster import wait_until
from .cluster import FUNCTIONS

# Random, so that compression would leave them as they are.
CODE, VARIABLE, SECRET, LINE = "c7Qx91kfTzp04Lw", "v3Hn58bRmya62Je", "s9Dg27uWqoc15Xt", "l4Zk60iNvse83Bp"
HANDLER = f"""
import os

def handle(event, context):
    print(event)
    return ["{CODE}", os.environ["NOTE"]]
"""
TRUST = {"Effect": "Allow", "Principal": {"Service": "lambda.amazonaws.com"}, "Action": "sts:AssumeRole"}


@pytest.fixture
def shop(up):
    shop = up().tenant("shop")
    shop.cluster.operate("tenant", "grant", "shop", "10.20.0.5")
    shop.cluster.operate("domain", "grant", "shop", "shop.example")
    shop.create("f", HANDLER, Environment={"Variables": {"NOTE": VARIABLE}}, Publish=True, Timeout=30)
    shop.must("POST", f"{FUNCTIONS}/f/aliases", {"Name": "live", "FunctionVersion": "1"})
    shop.sdk("secretsmanager").create_secret(Name="card", SecretString=SECRET)
    shop.sdk("iam").create_role(RoleName="clerk", AssumeRolePolicyDocument=json.dumps({"Statement": TRUST}))
    shop.sdk("scheduler").create_schedule(
        Name="payday",
        ScheduleExpression="at(2099-01-01T00:00:00)",
        FlexibleTimeWindow={"Mode": "OFF"},
        Target={"Arn": shop.arn("f"), "RoleArn": "arn:aws:iam::000000000000:role/audit"},
    )
    assert shop.invoke("f:live", LINE).result == [CODE, VARIABLE]
    assert wait_until(lambda: LINE in shop.log("f") and belongings(shop)["invokes"], 30)
    assert all(belongings(shop).values())
    return shop


def belongings(tenant):
    now, hour = datetime.datetime.now(datetime.UTC), datetime.timedelta(hours=1)
    metric = dict(Namespace="AWS/Lambda", MetricName="Invocations", Period=60, Statistics=["Sum"])
    counts = tenant.sdk("cloudwatch").get_metric_statistics(
        StartTime=now - hour, EndTime=now + hour, **metric
    )
    secrets = tenant.sdk("secretsmanager")
    return {
        "functions": tenant.must("GET", FUNCTIONS)["Functions"],
        "secrets": [
            secrets.get_secret_value(SecretId=it["Name"])["SecretString"]
            for it in secrets.list_secrets()["SecretList"]
        ],
        "roles": tenant.sdk("iam").list_roles()["Roles"],
        "schedules": tenant.sdk("scheduler").list_schedules()["Schedules"],
        "invokes": sum(point["Sum"] for point in counts["Datapoints"]),
        "network": "10.20.0.5" in json.dumps(tenant.cluster.operate("tenant", "list", "--json")),
        "domain": "shop.example" in tenant.cluster.operate("domain", "list"),
    }


def holders(folder, *texts):
    files = (file for file in folder.rglob("*") if file.is_file() and "ballast" not in file.name)
    return [
        (file, text)
        for file in files
        for data in [file.read_bytes()]
        for text in texts
        if text.encode() in data
    ]


def test_no_store_backup_or_nodes_log_shows_a_tenants_secrets(shop, tmp_path):
    folder, backup = shop.cluster.folder, tmp_path / "backup"
    backup.mkdir()
    shop.cluster.operate("backup", backup / "monday")
    shop.cluster.operate("down")
    assert holders(folder / "data/etcd-0", "payday"), "names are not sealed, so the search can find something"

    stores = [path for path in (folder / "data").iterdir() if not path.name.startswith("worker")]
    for place in *stores, folder / "logs", backup:
        assert holders(place, CODE, VARIABLE, SECRET, LINE, shop.key["secret_access_key"]) == []
    assert stat.S_IMODE(folder.stat().st_mode) == 0o700


def test_a_backup_brings_all_back_on_empty_disks(shop, tmp_path):
    cluster, before = shop.cluster, belongings(shop)
    cluster.operate("backup", tmp_path / "monday")
    shutil.copy(cluster.folder / "secrets/seal.key", tmp_path)
    cluster.down()
    cluster.up().operate("restore", tmp_path / "monday", "--seal-key", tmp_path / "seal.key")
    shop.reconnect()
    assert wait_until(lambda: shop.call("GET", FUNCTIONS).status == 200, 60)
    assert belongings(shop) == before
    assert wait_until(lambda: shop.invoke("f:live").status == 200, 60)
    assert shop.invoke("f:live").result == [CODE, VARIABLE]


def test_a_new_tenant_inherits_nothing_with_a_deleted_ones_name(shop):
    for step in "suspend", "delete":
        shop.cluster.operate("tenant", step, "shop")
    heir = shop.cluster.tenant("shop")
    assert {what: found for what, found in belongings(heir).items() if found} == {}

    heir.create("f", "def handle(event, context): print('mine'); return 'mine'", Timeout=30)
    assert heir.invoke("f").result == "mine"
    assert wait_until(lambda: "mine" in heir.log("f"), 30)
    assert LINE not in heir.log("f")
    assert shop.invoke("f").status == shop.call("GET", FUNCTIONS).status == 403
