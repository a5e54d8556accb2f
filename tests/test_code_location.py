"""The links from which a function's or a layer's zip can be downloaded."""

import os

import urllib3
from harness import SAMPLE, eventually, returning, zip_of


def download(url):
    answer = urllib3.request("GET", url, retries=False, timeout=120)
    return answer.data if answer.status == 200 else answer.status


def location(client):
    return client.get_function(**SAMPLE)["Code"]["Location"]


def test_a_link_gives_the_zip_that_was_uploaded(tenant, client):
    code = zip_of({"index.py": "x = 1\n" * 5000, "data": os.urandom(3 << 20)})
    tenant.deploy(code=code)
    client.publish_layer_version(LayerName="layer", Content={"ZipFile": returning(2)})

    assert download(location(client)) == code
    layer = client.get_layer_version(LayerName="layer", VersionNumber=1)
    assert download(layer["Content"]["Location"]) == returning(2)


def test_a_link_opens_nothing_else(cluster, tenant, client):
    tenant.deploy(code=returning("first"))
    first = location(client)
    client.update_function_code(**SAMPLE, ZipFile=returning("second"))
    second, stranger = location(client), cluster.new_tenant()

    assert download(first) == 404
    assert download(first.replace(first.split("/")[-4], second.split("/")[-4])) == 403
    assert download(second.replace(tenant.access_key_id, stranger.access_key_id)) == 403
    assert urllib3.request("DELETE", second, retries=False).status == 403


def test_a_link_ends_with_the_key_that_asked_for_it(tenant, client):
    tenant.deploy(code=returning(1))
    link = location(client)
    tenant.cli("key", "create")
    tenant.cli("key", "revoke", tenant.access_key_id)

    eventually(lambda: download(link) == 403)
