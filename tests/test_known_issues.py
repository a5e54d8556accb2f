"""Open bugs, each of which has a file in journal/bugs/. A test here says what should happen, and fails."""

from signal import SIGCONT, SIGSTOP

import pytest
import urllib3
from harness import etcd, known_bug, symptom


@pytest.fixture
def cluster(own_cluster):
    return own_cluster(*etcd.SMALL)


@known_bug("stopped_frontend_answers_late")
def test_a_front_end_that_is_stopped_answers_within_the_timeout(cluster):
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=1)
    request = tenant.sign("POST", "/2015-03-31/functions/sample/invocations", b"{}")

    cluster.signal(cluster.nodes("frontend")[0], SIGSTOP)
    try:
        urllib3.request(
            "POST", request.url, body=b"{}", headers=dict(request.headers), retries=False, timeout=2
        )
    except urllib3.exceptions.ReadTimeoutError as silence:
        symptom(True, silence)
    finally:
        cluster.signal(cluster.nodes("frontend")[0], SIGCONT)
