"""Each bound on the control plane and the code store in docs/limits.md: a tenant reaches it, gets a clear error, can
still delete things and revoke keys, and a neighbour is unharmed."""

import base64
import contextlib
import itertools
import json
import os
import subprocess
import time
import zipfile

import pytest
import urllib3
from botocore.exceptions import ClientError
from harness import SAMPLE, Http2, at_once, dial, eventually, refused, returning, run, skip_unless, zip_of

KB, MB = 1 << 10, 1 << 20
KEYS = "/lanternfish/v1/keys"
# A rate allows a burst of this many seconds' worth.
BURST_S = 900


@pytest.fixture
def start(own_cluster):
    """Starts a small cluster with these settings, and gives it with two tenants that have a function each."""

    def start(**settings):
        cluster = own_cluster("--workers", 1, "--partitions", 1, *flags(settings))
        tenants = cluster.new_tenant(), cluster.new_tenant()
        for tenant in tenants:
            tenant.arn = tenant.deploy(code=returning("first"))["FunctionArn"]
        return cluster, *tenants

    return start


def flags(settings):
    return [f"--set={name}={value}" for name, value in settings.items()]


def random_zip(size):
    return zip_of(
        {"index.py": "def handler(event, context): pass", "pad": os.urandom(size)}, zipfile.ZIP_STORED
    )


def upload(tenant, size, **options):
    return tenant.client.update_function_code(**SAMPLE, ZipFile=random_zip(size), **options)


def tag(tenant, number):
    tenant.client.tag_resource(Resource=tenant.arn, Tags={"number": str(number)})


def until_refused(step, at_most, *error):
    """Repeats a step until it gets this error, and says how many succeeded."""
    with refused(*error):
        for count in range(at_most):
            step(count)
    return count


def add_large_alias(tenant, number):
    """Adds about 4 KB to the function's record."""
    origins = [f"https://{index}{'x' * 180}.com" for index in range(20)]
    tenant.client.create_alias(**SAMPLE, Name=f"a{number}", FunctionVersion="$LATEST")
    tenant.client.create_function_url_config(
        **SAMPLE, Qualifier=f"a{number}", AuthType="NONE", Cors={"AllowOrigins": origins}
    )


def assert_unharmed(neighbour):
    neighbour.client.update_function_code(**SAMPLE, ZipFile=returning("second"), Publish=True)
    neighbour.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=5)
    assert neighbour.invoke().result == "second"
    assert neighbour.invoke(InvocationType="Event").response["StatusCode"] == 202


def assert_can_clean_up(tenant, spare_key):
    assert tenant.http("DELETE", f"{KEYS}/{spare_key}").status == 204
    tenant.client.untag_resource(Resource=tenant.arn, TagKeys=["number"])
    tenant.client.delete_function(**SAMPLE)


def new_key(tenant):
    return tenant.http("POST", KEYS).json()["access_key_id"]


def etcd_bytes(cluster):
    return cluster.metric("etcd", "etcd_mvcc_db_total_size_in_bytes") / 3


def test_by_default_a_flood_of_changes_to_a_large_record_is_stopped_long_before_etcd_is_full(start):
    cluster, flooder, neighbour = start()
    for number in range(100):
        add_large_alias(flooder, number)

    until_refused(lambda number: tag(flooder, number), 1000, 429, "TooManyRequestsException", "too much data")

    assert etcd_bytes(cluster) < 400 * MB
    assert_unharmed(neighbour)


def test_all_control_nodes_share_one_rate_of_changes_and_a_restart_forgets_nothing(start):
    cluster, flooder, neighbour = start(changes_per_tenant_per_s=1)
    spare_key = new_key(flooder)
    too_many = 429, "TooManyRequestsException", "too many changes"

    # Front-ends send calls to the two control nodes in turn.
    made = until_refused(lambda number: tag(flooder, number), 2 * BURST_S - 100, *too_many)

    assert made > BURST_S - 10
    assert_unharmed(neighbour)
    for node in cluster.nodes("control"):
        cluster.cli("node", "restart", node["name"])
        cluster.until_ready(node["name"])
    until_refused(lambda number: tag(flooder, number), BURST_S // 4, *too_many)
    assert 429 in {flooder.http("POST", KEYS).status for _ in range(10)}
    assert_can_clean_up(flooder, spare_key)


def test_a_tenant_that_has_written_too_many_bytes_can_still_delete(start):
    _, flooder, neighbour = start(change_kb_per_tenant_per_s=1)
    spare_key = new_key(flooder)

    until_refused(lambda n: add_large_alias(flooder, n), 30, 429, "TooManyRequestsException", "too much data")

    assert_unharmed(neighbour)
    flooder.client.delete_alias(**SAMPLE, Name="a0")
    assert_can_clean_up(flooder, spare_key)


def test_no_rate_refuses_deletions_that_are_made_at_once(start):
    _, tenant, _ = start(change_kb_per_tenant_per_s=1)
    tenant.client.tag_resource(Resource=tenant.arn, Tags={f"t{number}": "" for number in range(40)})
    until_refused(lambda n: add_large_alias(tenant, n), 30, 429, "TooManyRequestsException", "too much data")

    at_once(40, lambda number: tenant.client.untag_resource(Resource=tenant.arn, TagKeys=[f"t{number}"]))

    assert tenant.client.list_tags(Resource=tenant.arn)["Tags"] == {}


def test_no_rate_slows_the_deletion_of_functions_that_have_versions(start):
    _, tenant, _ = start(change_kb_per_tenant_per_s=1)
    for number in range(10):
        tenant.deploy(f"f{number}", code=returning(1), Publish=True)
    until_refused(lambda n: add_large_alias(tenant, n), 30, 429, "TooManyRequestsException", "too much data")

    def seconds_to_delete(number):
        began = time.monotonic()
        tenant.client.delete_function(FunctionName=f"f{number}")
        return time.monotonic() - began

    # At this rate, a deletion that is slowed waits a whole second.
    assert any(seconds_to_delete(number) < 1 for number in range(10))


def create_large_function(tenant, number):
    tenant.deploy(
        f"f{number}", code=returning(1), Environment={"Variables": {"PAD": "x" * 4000}}, Publish=True
    )


def test_a_tenants_configuration_has_a_quota_that_deleting_frees(start):
    cluster, hog, neighbour = start(catalog_quota_mb=1)
    spare_key = new_key(hog)
    too_large = 400, "InvalidParameterValueException", "configuration would take"

    made = until_refused(lambda number: create_large_function(hog, number), 130, *too_large)

    assert made > 90
    assert_unharmed(neighbour)
    hog.client.delete_function(FunctionName="f0")
    create_large_function(hog, 0)
    assert_can_clean_up(hog, spare_key)
    assert cluster.metric("control", "lanternfish_quota_refusals_total") == 1


def test_as_the_catalog_fills_the_largest_tenants_are_stopped_first(start):
    cluster, _, neighbour = start(catalog_mb=1)

    def catalog_bytes():
        return cluster.metric("control", "lanternfish_catalog_bytes") / 2

    made = []
    for hog in [cluster.new_tenant() for _ in range(5)]:
        error = 400, "InvalidParameterValueException", "configuration would take"
        made.append(until_refused(lambda number, hog=hog: create_large_function(hog, number), 40, *error))
        eventually(lambda: catalog_bytes() > sum(made) * 9000)

    assert made[-1] < made[0] and catalog_bytes() < MB
    assert_unharmed(neighbour)


def test_no_number_of_tenants_takes_anothers_share_of_the_catalog(start):
    cluster, _, neighbour = start(catalog_mb=1)
    hogs = [cluster.new_tenant().connect("secretsmanager") for _ in range(12)]

    for hog in hogs:
        with contextlib.suppress(ClientError):
            for number in itertools.count():
                hog.create_secret(Name=f"s{number}", SecretString="x" * 4000)
        # Control measures the catalog once a second.
        time.sleep(1.2)

    neighbour.connect("secretsmanager").create_secret(Name="card", SecretString="x" * 14_000)


def test_a_functions_record_cannot_outgrow_what_etcd_accepts(start):
    _, hog, neighbour = start(change_kb_per_tenant_per_s=10_000)
    # In JSON, each of these characters takes six bytes.
    description = "\x01" * 256

    def grow(number):
        add_large_alias(hog, number)
        hog.client.update_alias(**SAMPLE, Name=f"a{number}", Description=description)

    until_refused(grow, 200, 400, "InvalidParameterValueException", "aliases, URLs")

    assert_unharmed(neighbour)
    hog.client.delete_alias(**SAMPLE, Name="a0")


def test_a_tenant_has_at_most_20_keys(tenant):
    statuses = [tenant.http("POST", KEYS).status for _ in range(20)]
    assert statuses == [201] * 19 + [400]


def test_a_tenant_can_revoke_a_key_that_floods_it_with_changes(start):
    cluster, tenant, _ = start()
    spare_key, client = new_key(tenant), Http2(dial(cluster.endpoints[0]))
    path = "/2015-03-31/functions/sample/configuration"
    changes = [tenant.sign("PUT", path, json.dumps({"Description": str(n)}).encode()) for n in range(1000)]

    flood = [client.start(change) for change in changes]
    revocation = client.finish(client.start(tenant.sign("DELETE", f"{KEYS}/{spare_key}")))

    assert revocation.status == 204
    assert sum(call.ended for call in flood) < len(flood) / 2


def test_a_tenant_that_has_used_its_share_of_controls_cpu_waits_alone(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set=control_cpu_percent_per_tenant=1")
    # Neither has deployed, since on a busy machine that alone can use up so small a share.
    flooder, neighbour = cluster.new_tenant(), cluster.new_tenant()
    listing = flooder.sign("GET", "/2015-03-31/functions")
    clients = [Http2(dial(endpoint)) for endpoint in cluster.endpoints]

    def delayed():
        return cluster.metric("control", "lanternfish_control_calls_delayed_total")

    def flood():
        """The calls wait at the front-ends, so a client that is starved of CPU does not slow them."""
        calls = [(client, client.start(listing)) for _ in range(100) for client in clients]
        return 200 in [client.finish(call).status for client, call in calls]

    eventually(lambda: flood() and delayed() > 0, within=60)

    before = delayed()
    assert neighbour.http("POST", KEYS).status == 201
    assert delayed() == before


def test_a_full_etcd_recovers_by_itself_and_then_passes_its_start_gate(start):
    cluster, tenant, neighbour = start()
    for number in range(20):
        add_large_alias(tenant, number)
    for number in range(250):
        tag(tenant, number)
    eventually(lambda: etcd_bytes(cluster) > 20 * MB)

    # With a lower quota etcd starts full, and no partition can get an owner until that is mended.
    cluster.down()
    cluster.up(*flags({"etcd_quota_mb": 16}))

    assert_unharmed(neighbour)
    eventually(lambda: cluster.metric("control", "lanternfish_etcd_recoveries_total") > 0)
    eventually(lambda: cluster.metric("control", "lanternfish_etcd_full") == 0)
    assert etcd_bytes(cluster) < 8 * MB
    cluster.down()
    cluster.up()
    assert tenant.client.list_tags(Resource=tenant.arn)["Tags"] == {"number": "249"}
    assert neighbour.invoke().result == "second"
    assert not any("damaged disk" in log.read_text() for log in cluster.dir.glob("logs/etcd-*.log"))


def test_an_etcd_that_fills_while_a_member_is_down_recovers_and_takes_the_member_back(start):
    cluster, flooder, neighbour = start(etcd_quota_mb=4, change_kb_per_tenant_per_s=100_000)
    cluster.cli("node", "stop", "etcd-2")
    numbers = itertools.count()

    def write_and_see_recovery():
        for number in itertools.islice(numbers, 20):
            with contextlib.suppress(ClientError):
                add_large_alias(flooder, number) if number < 60 else tag(flooder, number)
        return cluster.metric("control", "lanternfish_etcd_recoveries_total") > 0

    eventually(write_and_see_recovery)
    cluster.cli("node", "start", "etcd-2")
    cluster.until_ready("etcd-2")

    eventually(lambda: succeeds(lambda: flooder.client.delete_function(**SAMPLE)))
    assert_unharmed(neighbour)


def test_history_is_compacted_before_it_fills_etcd(start):
    cluster, tenant, _ = start(etcd_quota_mb=64)
    for number in range(20):
        add_large_alias(tenant, number)
    numbers = itertools.count()

    while cluster.metric(
        "etcd", "etcd_mvcc_db_total_size_in_use_in_bytes"
    ) / 3 < 33 * MB and not is_compacted(cluster):
        for _ in range(10):
            tag(tenant, next(numbers))

    eventually(lambda: is_compacted(cluster))
    assert cluster.metric("control", "lanternfish_etcd_recoveries_total") == 0


def is_compacted(cluster):
    return cluster.metric("etcd", "etcd_debugging_mvcc_db_compaction_keys_total") > 0


def test_code_in_use_has_a_quota_that_deleting_frees_at_once(start):
    _, hog, neighbour = start(code_quota_mb=5)
    spare_key = new_key(hog)

    made = until_refused(lambda _: upload(hog, MB, Publish=True), 10, 400, "CodeStorageExceededException")

    assert made == 4
    assert hog.client.get_account_settings()["AccountLimit"]["TotalCodeSize"] == 5 * MB
    assert_unharmed(neighbour)
    hog.client.delete_function(**SAMPLE, Qualifier="1")
    upload(hog, MB)
    assert_can_clean_up(hog, spare_key)


def stored_bytes(cluster):
    return int(run("du", "-sb", cluster.dir / "data/bucket/code", check=False).stdout.split()[0])


def test_replaced_code_counts_until_it_has_been_deleted(start):
    cluster, hog, neighbour = start(code_quota_mb=3, unused_code_retention_s=10)
    upload(hog, MB, Publish=True)

    until_refused(lambda _: upload(hog, MB), 10, 400, "CodeStorageExceededException", "awaits deletion")

    assert_unharmed(neighbour)
    eventually(lambda: stored_bytes(cluster) > 4 * MB)
    # One zip is left for the published version, and one for $LATEST.
    eventually(lambda: stored_bytes(cluster) < 2.5 * MB)
    eventually(lambda: succeeds(lambda: upload(hog, MB)))
    assert hog.invoke(Qualifier="1").result is None
    assert neighbour.invoke(Qualifier="1").result == "second"


def succeeds(call):
    with contextlib.suppress(ClientError):
        return call()


def test_uploading_the_same_zip_again_and_again_is_limited_by_rate(start):
    _, flooder, neighbour = start(upload_kb_per_tenant_per_s=4)
    code = random_zip(MB)

    def again(_):
        flooder.client.update_function_code(**SAMPLE, ZipFile=code)

    assert until_refused(again, 10, 429, "TooManyRequestsException", "uploaded too much") == 4
    tag(flooder, 1)
    assert_unharmed(neighbour)


def test_a_tenants_uploads_wait_behind_its_own(start):
    _, flooder, neighbour = start()
    # Slow to check, so that the flood far outlasts the neighbour's writes to the stores.
    files = {"index.py": "", "zeros": bytes(200 * MB)} | dict.fromkeys(map(str, range(50_000)), "x")
    body = json.dumps({"ZipFile": base64.b64encode(zip_of(files)).decode(), "DryRun": True}).encode()
    # Signed once. boto3 is so slow to encode it that no queue would form.
    request, finished = flooder.sign("PUT", "/2015-03-31/functions/sample/code", body), []
    pool = urllib3.PoolManager(maxsize=40, retries=False, timeout=120)

    def call(index):
        if index == 0:
            eventually(lambda: len(finished) >= 8)  # By then the whole flood has arrived.
            neighbour.client.update_function_code(**SAMPLE, ZipFile=returning("second"))
        else:
            # On a slow machine, some wait too long and are refused.
            while (
                status := pool.request("PUT", request.url, body=body, headers=dict(request.headers)).status
            ) == 429:
                pass
            assert status == 200
        finished.append(index)

    at_once(41, call)

    assert finished.index(0) < 30


@contextlib.contextmanager
def small_disks(cluster):
    skip_unless(os.geteuid() == 0, "mounting a small disk takes root")
    disks = [cluster.dir / "data/bucket"]
    cluster.down()
    try:
        for disk in disks:
            run("mount", "-t", "tmpfs", "-o", "size=64m", "small", disk)
        yield cluster.up()
    finally:
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk])


def test_replacing_code_cannot_fill_disks_that_are_smaller_than_the_quota(own_cluster):
    with small_disks(own_cluster("--workers", 1, "--partitions", 1)) as cluster:
        hog, neighbour = cluster.new_tenant(), cluster.new_tenant()
        hog.deploy()
        neighbour.deploy()

        until_refused(lambda _: upload(hog, 2 * MB), 40, 400, "CodeStorageExceededException", "free disk")

        upload(neighbour, 2 * MB)
        assert_unharmed(neighbour)
