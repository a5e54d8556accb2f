"""A front-end whose limit on open files is low for its threads."""

import pytest
from harness import INVOKE, Http2, dial, eventually


@pytest.mark.parametrize("threads, files", [(8, 4096), (32, 1024)])
def test_clients_keep_their_connections_and_management_calls_work(own_cluster, threads, files):
    cluster = own_cluster("--workers", 1, "--frontends", 1, f"--set=frontend_threads={threads}")
    cluster.cli("node", "stop", "frontend-0")
    cluster.cli("node", "start", "frontend-0", through=["prlimit", f"--nofile={files}"])
    cluster.until_serving()
    tenant = cluster.new_tenant()
    tenant.deploy()
    eventually(lambda: tenant.http("POST", INVOKE).status == 200)

    def invoke(client):
        return client.finish(client.start(tenant.sign("POST", INVOKE))).status

    clients = []
    for _ in range(100):
        clients.append(Http2(dial(cluster.endpoints[0])))
        assert invoke(clients[-1]) == 200

    assert [invoke(client) for client in clients] == [200] * 100
    assert tenant.client.list_functions()["Functions"]
    assert cluster.metric("frontend", "lanternfish_frontend_shed_total") == 0
    for client in clients:
        client.socket.close()
