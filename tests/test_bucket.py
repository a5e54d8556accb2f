"""Code in the bucket: a Garage of three nodes, or a folder."""

import json
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest
import urllib3
from harness import BINARY, INVOKE, ROOT, SAMPLE, Load, at_once, eventually, refused, returning, run, zip_of
from harness.bucket import stored_zips
from harness.certificates import behind_tls, make_certificate
from harness.stores import overwrite

SMALL = "--workers", 2, "--partitions", 1


def large(value, size=3 << 20):
    return zip_of({"index.py": f"handler = lambda *_: {value!r}", "bulk": os.urandom(size)})


def download(tenant, name):
    location = tenant.client.get_function(FunctionName=name)["Code"]["Location"]
    return urllib3.request("GET", location, retries=False, timeout=60).data


def test_no_call_fails_while_one_node_of_the_store_is_killed_paused_or_emptied(garage, own_cluster):
    cluster = own_cluster(*SMALL, garage.flag)
    tenant, zips = cluster.new_tenant(), {}

    def writes_of_code():
        return [len(re.findall(r"PUT \S+/code/", (garage.dir / f"{it}.log").read_text())) for it in range(3)]

    def deploy(name, *size):
        zips[name] = large(name, *size)
        tenant.deploy(name, code=zips[name])

    def goes_on(name):
        """The last function was stored before this fault, and no worker has its code."""
        last = list(zips)[-1]
        assert tenant.invoke(last).result == last
        tenant.cli("logs", last)
        deploy(name)

    deploy("first")
    # Each node in turn, since a client stays with the one that answered last.
    for node in range(3):
        garage.signal(SIGSTOP, node)
        goes_on(f"paused-{node}")
        garage.signal(SIGCONT, node)
    with ThreadPoolExecutor() as pool:
        earlier, deploying = writes_of_code(), pool.submit(deploy, "interrupted", 20 << 20)
        while (writes := writes_of_code()) == earlier:
            assert not (deploying.done() and deploying.exception())
        node = next(node for node in range(3) if writes[node] > earlier[node])
        garage.signal(SIGSTOP, node)
        deploying.result()
    goes_on("after-a-hung-write")
    garage.signal(SIGCONT, node)
    garage.until_connected()
    garage.kill(0)
    goes_on("killed")
    garage.start(0)
    garage.until_connected()
    garage.empty(1)
    goes_on("emptied")

    assert [name for name, code in zips.items() if download(tenant, name) != code] == []


def test_while_the_store_hangs_cached_code_runs_and_deploys_are_refused(garage, own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, garage.flag)
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.deploy("unfetched", code=returning(1))
    assert "3 of 3 endpoints" in cluster.cli("doctor").stdout

    with Load(tenant) as load:
        load.goes_on()
        garage.signal(SIGSTOP, 0, 1, 2)
        with refused(503, "ServiceException", "could not be stored and nothing was changed"):
            tenant.deploy("new", code=returning(2))
        assert len(set(at_once(12, lambda _: tenant.invoke(event={"sleep_ms": 2000}).result["sandbox"]))) > 6
        eventually(lambda: "did not answer" in cluster.cli("status").stdout)
        eventually(lambda: cluster.metric("control", "lanternfish_bucket_up") == 0)
        load.goes_on()
    garage.kill(0, 1, 2)
    assert "PROBLEM  bucket" in cluster.cli("doctor", check=False).stdout
    with refused(503, "ServiceException", "nothing was changed") as refusal:
        tenant.deploy("new", code=returning(2))
    assert "127.0.0.1" not in str(refusal.value)

    garage.start(0, 1, 2)
    garage.until_connected()
    assert tenant.invoke("unfetched").result == 1
    tenant.deploy("new", code=returning(2))
    eventually(lambda: cluster.status()["bucket"]["error"] is None)


def test_workers_have_no_key_and_yet_fetch_code_without_the_control_plane(garage, own_cluster):
    cluster = own_cluster(*SMALL, garage.flag, "--set=unused_code_retention_s=4")
    tenant = cluster.new_tenant()
    for name in "kept", "deleted":
        tenant.deploy(
            name, "nodejs20.x", zip_of({"index.mjs": f"export const handler = async () => '{name}'"})
        )
    tenant.client.delete_function(FunctionName="deleted")
    eventually(lambda: len(garage.objects("code/")) == 1)

    cluster.kill_all("control", "etcd", "nats")

    assert tenant.invoke("kept").result == "kept"
    cluster.down()
    files = [it for it in cluster.dir.rglob("*") if it.is_file() and "etcd-" not in str(it.parent)]
    holders = [it for it in files if garage.key["secret_access_key"].encode() in it.read_bytes()]
    assert {file.parent.name.split("-")[0] for file in holders} == {"secrets", "control", "placement"}
    assert {file.stat().st_mode & 0o777 for file in holders} == {0o600}


def test_a_stores_self_signed_certificate_serves_if_it_is_trusted_and_is_named_if_not(
    garage, own_cluster, tmp_path, monkeypatch
):
    certificate = make_certificate(tmp_path, "127.0.0.1", is_authority=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    monkeypatch.delenv("SSL_CERT_DIR", raising=False)
    with behind_tls(garage.endpoints[0], certificate) as url:
        cluster = own_cluster("--workers", 1, "--partitions", 1, garage.flag_for([url]))
        tenant = cluster.new_tenant()

        tenant.deploy(code=large("kept"))

        assert tenant.invoke().result == "kept"
        other = {"SSL_CERT_FILE": str(make_certificate(tmp_path, "other.example"))}
        said = cluster.cli("doctor", env=other, check=False).stdout
        assert "certificate: UnknownIssuer" in next(line for line in said.splitlines() if " bucket " in line)


def test_a_deletion_that_lands_late_spares_a_new_upload_of_the_same_zip(cluster, tenant):
    code = zip_of({"index.mjs": "export const handler = async () => 1", "bulk": os.urandom(123_457)})

    def its_files():
        return {file for file in stored_zips(cluster) if file.stat().st_size == len(code) + 16}

    tenant.deploy("sample", "nodejs20.x", code)
    (doomed,) = its_files()
    tenant.client.delete_function(**SAMPLE)
    for name in "sample", "twin":
        tenant.deploy(name, "nodejs20.x", code)

    doomed.rename(cluster.dir / "data/deleted")

    assert download(tenant, "sample") == code and len(its_files()) == 1


def empty_workers_caches(cluster):
    """They may have fetched a zip as soon as it was deployed, for a template."""
    for worker in [node["name"] for node in cluster.nodes("worker")]:
        cluster.cli("node", "stop", worker)
        shutil.rmtree(cluster.dir / "data" / worker)
    cluster.cli("machine", "start")
    cluster.until_serving()


def test_lost_code_is_reported_and_uploading_it_again_mends_every_version(own_cluster):
    cluster = own_cluster(*SMALL, "--set=unused_code_retention_s=4")
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning(1), Publish=True, Timeout=1)
    (file,) = stored_zips(cluster)

    file.unlink()
    empty_workers_caches(cluster)

    eventually(lambda: cluster.metric("control", "lanternfish_code_missing") == 2)
    assert "lacks 1 zip" in cluster.cli("status").stdout
    with refused(503, "ServiceException"):
        tenant.invoke("sample:1")
    tenant.client.update_function_code(**SAMPLE, ZipFile=returning(1))
    eventually(lambda: cluster.metric("control", "lanternfish_code_missing") == 0)
    assert download(tenant, "sample:1") == returning(1)


def test_so_does_deploying_its_project_again(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL)
    tenant, project = cluster.new_tenant(), tmp_path / "shop"
    tenant.cli("init", "python", project)
    tenant.cli("deploy", project)
    code, files = download(tenant, "shop:1"), stored_zips(cluster)

    for file in files:
        file.unlink()
    said = tenant.cli("deploy", project).stdout

    assert "runs version 1" in said and download(tenant, "shop:1") == code


def test_a_damaged_zip_is_never_served_and_uploading_it_again_mends_it(own_cluster):
    cluster = own_cluster(*SMALL)
    tenant, code = cluster.new_tenant(), large("sound")
    tenant.deploy(code=code, Publish=True, Timeout=1)
    (file,) = stored_zips(cluster)
    location = tenant.client.get_function(**SAMPLE)["Code"]["Location"]

    overwrite(file, 512 << 10, bytes(4096))
    empty_workers_caches(cluster)

    assert urllib3.request("GET", location, retries=False, timeout=60).status == 503
    with refused(503, "ServiceException"):
        tenant.invoke("sample:1")
    tenant.client.update_function_code(**SAMPLE, ZipFile=code)
    assert download(tenant, "sample:1") == code
    eventually(lambda: tenant.http("POST", f"{INVOKE}?Qualifier=1", {}).data == b'"sound"')


S3 = 'endpoints = ["http://127.0.0.1:3900"]\nname = "b"\nregion = "r"\nkey_file = "KEY"\n'


def configure(folder, bucket):
    example = (ROOT / "deploy/cluster.toml").read_text()
    key = folder / "key.json"
    key.write_text(json.dumps({"access_key_id": "id", "secret_access_key": "hush"}))
    head = f'region = "eu-west-1"\npartitions = 1\n[settings.bucket]\n{bucket.replace("KEY", str(key))}\n'
    (folder / "cluster.toml").write_text(head + example[example.index("[[machine]]") :])
    return run(BINARY, "configure", folder / "cluster.toml", "--dir", folder / "cluster", check=False)


@pytest.mark.parametrize(
    "bucket, complaint",
    [
        ("", "only copy"),
        ('name = "b"', "needs endpoints"),
        ('shared_folder = "KEY.d"', "not a folder"),
        (S3.replace("http://", ""), "a scheme, a host"),
        (S3.replace("http://", "http://id:hush@"), "a scheme, a host"),
        (S3.replace('key_file = "KEY"', ""), "needs a key_file"),
        (S3.replace('"b"', '"b/c"'), "needs a name"),
    ],
)
def test_several_machines_are_refused_without_a_usable_bucket(tmp_path, bucket, complaint):
    done = configure(tmp_path, bucket)

    assert done.returncode == 1 and complaint in done.stderr and "hush" not in done.stderr
    assert list(tmp_path.glob("cluster/*")) == []


def test_two_clusters_never_share_a_prefix_and_each_keeps_its_own(tmp_path):
    def prefix(name):
        (tmp_path / name).mkdir(exist_ok=True)
        assert configure(tmp_path / name, S3).returncode == 0
        return json.loads((tmp_path / name / "cluster/topology.json").read_text())["settings"]["bucket"][
            "prefix"
        ]

    assert prefix("one") == prefix("one") != prefix("other")
