"""Of two changes to an alias that overlap, the one that began later stands."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Hold, etcd, eventually, zip_of

LIVE = {"FunctionName": "sample", "Name": "live"}


@pytest.mark.parametrize("later", ["1", "3"], ids=["a rollback", "another move"])
def test_a_change_stands_against_an_earlier_move_that_waits_for_sandboxes(own_cluster, later):
    cluster = own_cluster(*etcd.SMALL)
    tenant = cluster.new_tenant()
    with ThreadPoolExecutor() as pool, Hold() as traffic, Hold() as in_init:
        tenant.deploy_without_templates(Publish=True)
        for seconds in [24, 25]:
            slow = f"import os, time\nos.mknod('/tmp/{in_init.event['hold']}')\ntime.sleep({seconds})"
            tenant.client.update_function_code(
                FunctionName="sample", ZipFile=zip_of({"index.py": slow}), Publish=True
            )
        tenant.client.create_alias(**LIVE, FunctionVersion="1")
        pool.submit(tenant.invoke, "sample:live", traffic.event)
        eventually(lambda: traffic.runs)
        revision = cluster.metric("control", "lanternfish_catalog_revision")
        earlier = pool.submit(tenant.client.update_alias, **LIVE, FunctionVersion="2")
        eventually(lambda: in_init.runs or earlier.done())
        eventually(lambda: cluster.metric("control", "lanternfish_catalog_revision") > revision)

        assert tenant.client.update_alias(**LIVE, FunctionVersion=later)["FunctionVersion"] == later

        earlier.exception()
        assert tenant.client.get_alias(**LIVE)["FunctionVersion"] == later
