"""An invoke's timeout counts from when it reached the front-end's machine, and not from when it was read."""

import http.client
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import INVOKE, Http2, dial, eventually


def test_an_invoke_whose_timeout_passes_while_its_front_end_is_paused_does_not_run(own_cluster):
    cluster = own_cluster("--workers", 1, "--frontends", 1)
    tenant, endpoint, [frontend] = cluster.new_tenant(), cluster.endpoints[0], cluster.nodes("frontend")
    tenant.deploy(Timeout=2)
    tenant.deploy("patient", Timeout=60)
    tenant.deploy("hurried", Timeout=5)
    eventually(lambda: tenant.http("POST", INVOKE).status == 200)

    def start(path=INVOKE, padding=0):
        body = json.dumps({"padding": "x" * padding}).encode()
        connection = http.client.HTTPConnection(endpoint.removeprefix("http://"), timeout=60)
        connection.request("POST", path, body, dict(tenant.sign("POST", path, body).headers))
        return connection

    with dial(endpoint) as socket, ThreadPoolExecutor() as pool:
        http2 = Http2(socket)
        cluster.signal(frontend, signal.SIGSTOP)
        try:
            threads = list(Path(f"/proc/{frontend['pid']}/task").iterdir())
            eventually(
                lambda: all("(stopped)" in (it / "status").read_text() for it in threads if it.exists())
            )
            small, patient = start(), start(INVOKE.replace("sample", "patient"))
            with_little_time_left = start(INVOKE.replace("sample", "hurried"))
            too_large_for_the_socket = pool.submit(start, padding=6_000_000)
            followed_by_another = http2.start(tenant.sign("POST", INVOKE))
            time.sleep(3)
            http2.start(tenant.sign("POST", INVOKE))
        finally:
            cluster.signal(frontend, signal.SIGCONT)

        connections = [small, too_large_for_the_socket.result(), with_little_time_left, patient]
        assert [connection.getresponse().status for connection in connections] == [503, 503, 503, 200]
        assert http2.finish(followed_by_another).status == 503
        eventually(lambda: http2.finish(http2.start(tenant.sign("POST", INVOKE))).status == 200)
