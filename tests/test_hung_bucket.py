"""Calls that wait for the bucket hold up no others."""

import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from harness import SAMPLE
from harness.etcd import SMALL


def test_changes_go_on_while_reads_of_history_wait_for_the_bucket(garage, own_cluster):
    tenant = own_cluster(*SMALL, garage.flag).new_tenant()
    tenant.deploy()
    history = f"/lanternfish/v1/history?from=1&until={int(time.time())}"
    garage.signal(SIGSTOP, 0, 1, 2)

    with ThreadPoolExecutor(48) as pool:
        reads = [pool.submit(tenant.http, "GET", history) for _ in range(48)]
        try:
            for number in range(10):
                tenant.client.update_function_configuration(**SAMPLE, Description=str(number))
            # A read waits 7 s for the bucket, and 10 s for its turn. Changes that queued behind them would end later.
            assert sum(read.done() for read in reads) < 24
        finally:
            garage.signal(SIGCONT, 0, 1, 2)
