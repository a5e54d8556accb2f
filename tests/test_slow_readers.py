"""A client that reads at the listed pace gets its whole answer."""

import http.client
import signal
import time
from urllib.parse import urlsplit

from harness import SAMPLE, open_url, zip_of


def test_a_steady_reader_gets_all_of_its_answer_from_a_front_end_that_stops(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)
    tenant = cluster.new_tenant()
    tenant.deploy(code=zip_of({"index.py": "handler = lambda *_: 'x' * 5_900_000"}), Timeout=60)
    url = urlsplit(open_url(tenant.client, **SAMPLE))
    connection = http.client.HTTPConnection(urlsplit(cluster.endpoints[0]).netloc, timeout=60)
    connection.request("GET", "/", headers={"Host": url.netloc})
    answer, received = connection.getresponse(), 0

    cluster.signal(cluster.node("frontend-0"), signal.SIGTERM)
    for _ in range(150):
        received += len(answer.read(4096))
        time.sleep(0.1)

    assert received + len(answer.read()) == 5_900_000
