"""A function that has asked for it is run once more when its host is lost. No other function is."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from harness import Hold, eventually, refused, zip_of

TAG = "lanternfish:retry-on-host-loss"
HANDLER = """
import os, time

def handler(event, context):
    began = time.time()
    if os.environ.get("BROKEN"):
        raise RuntimeError("this version must not run")
    os.mknod(held := f"/tmp/{event['hold']}")
    while os.path.exists(held):
        time.sleep(0.02)
    return {"began": began, "id": context.aws_request_id, "arn": context.invoked_function_arn}
"""


class Checkout:
    """One invoke of an alias, held in its handler."""

    def __init__(self, cluster, pool, hold, limit, tags):
        self.cluster, self.tenant, self.hold = cluster, cluster.new_tenant(), hold
        client = self.tenant.client
        self.tenant.deploy(code=zip_of({"index.py": HANDLER}), Tags=tags, Publish=True, Timeout=20)
        client.create_alias(FunctionName="sample", Name="live", FunctionVersion="1")
        client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=limit)
        self.invoke = pool.submit(self.tenant.invoke, "sample:live", hold.event)
        eventually(lambda: hold.runs == 1)
        (host,) = eventually(lambda: [host for host in cluster.status()["hosts"] if host["running"]])
        self.worker = cluster.node(host["worker"])

    def signal_worker(self, signal):
        now = time.time()
        self.cluster.signal(self.worker, signal)
        return now

    def answer(self):
        """Lets every run end."""
        eventually(lambda: self.hold.release() or self.invoke.done())
        return self.invoke.result()


@pytest.fixture
def checkout(own_cluster):
    with ThreadPoolExecutor(1) as pool, Hold() as hold:
        yield lambda limit, tags: Checkout(own_cluster("--partitions", 1), pool, hold, limit, tags)


@pytest.mark.parametrize("fault", [SIGKILL, SIGSTOP], ids=["killed", "frozen"])
def test_the_second_run_has_the_same_version_and_request_id(checkout, fault):
    buyer = checkout(20, {TAG: "true"})
    client = buyer.tenant.client
    client.update_function_configuration(FunctionName="sample", Environment={"Variables": {"BROKEN": "1"}})
    client.publish_version(FunctionName="sample")
    client.update_alias(FunctionName="sample", Name="live", FunctionVersion="2")

    fault_at = buyer.signal_worker(fault)

    answer = buyer.answer()
    assert (answer.result["id"], answer.version) == (answer.request_id, "1")
    assert answer.result["arn"].endswith(":sample:live")
    assert answer.result["began"] > fault_at
    print(f"The second run began {answer.result['began'] - fault_at:.3f} s after the fault.")


@pytest.mark.parametrize("limit, tags", [(20, {}), (20, {TAG: "false"}), (1, {TAG: "true"})])
def test_without_the_tag_or_without_a_slot_the_outcome_is_unknown(checkout, limit, tags):
    buyer = checkout(limit, tags)

    buyer.signal_worker(SIGKILL)

    assert buyer.answer().error["errorType"] == "Lanternfish.OutcomeUnknown"


def test_a_first_run_whose_worker_wakes_still_answers(checkout):
    buyer = checkout(1, {TAG: "true"})

    fault_at = buyer.signal_worker(SIGSTOP)
    eventually(lambda: buyer.cluster.metric("frontend", "lanternfish_second_runs_total"))
    buyer.signal_worker(SIGCONT)

    assert buyer.answer().result["began"] < fault_at


def test_a_worker_that_answers_again_is_not_sent_the_second_run(checkout):
    buyer = checkout(20, {TAG: "true"})
    cluster = buyer.cluster
    others = [worker for worker in cluster.nodes("worker") if worker["name"] != buyer.worker["name"]]
    for worker in others:
        cluster.cli("worker", "drain", worker["name"])

    buyer.signal_worker(SIGSTOP)
    eventually(lambda: cluster.metric("frontend", "lanternfish_second_runs_total"))
    buyer.signal_worker(SIGCONT)

    # A second run would have been granted and started before two later invokes have.
    with ThreadPoolExecutor(2) as pool, Hold() as later:
        for count in (1, 2):
            pool.submit(buyer.tenant.invoke, "sample:live", later.event)
            eventually(lambda count=count: later.runs == count)
        assert buyer.hold.runs == 1
    assert buyer.answer().result


def test_a_silent_worker_gets_only_a_share_of_its_runs_repeated_at_first_and_then_all(own_cluster):
    runs = 40
    cluster = own_cluster("--partitions", 1, "--frontends", 1, "--set", "frontend_threads=1")
    tenant, workers = cluster.new_tenant(), cluster.nodes("worker")
    tenant.deploy(code=zip_of({"index.py": HANDLER}), Tags={TAG: "true"}, Timeout=120)

    def count(name):
        return cluster.metric("frontend", f"lanternfish_{name}_total")

    with ThreadPoolExecutor(runs) as pool, Hold() as hold:
        for number in range(runs):
            pool.submit(tenant.invoke, "sample", hold.event)
            eventually(lambda number=number: hold.runs > number)
        for worker in workers:
            cluster.signal(worker, SIGSTOP)
        # The links are given up only after 15 s, which is longer than most timeouts.
        eventually(lambda: count("second_runs") == runs, within=10)
        for worker in workers:
            cluster.signal(worker, SIGKILL)

    # Each thread may begin ten, and one more for every five first runs.
    assert count("second_runs_deferred") >= runs - (10 + runs // 5)


def test_deploy_sets_and_clears_the_tag_and_a_misspelt_value_is_refused(tenant, tmp_path):
    settings = dict(name="sample", runtime="python3.11", handler="index.handler", alias="live")
    settings |= dict(timeout_s=3, memory_mb=128)
    (tmp_path / "index.py").write_text(HANDLER)

    def deploy(**more):
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in (settings | more).items()]
        (tmp_path / "lanternfish.toml").write_text("".join(lines))
        tenant.cli("deploy", tmp_path)
        return tenant.client.get_function(FunctionName="sample").get("Tags", {})

    assert deploy() == {}
    assert deploy(retry_on_host_loss=True) == {TAG: "true"}
    assert deploy() == {TAG: "false"}
    arn = tenant.client.get_function_configuration(FunctionName="sample")["FunctionArn"]
    with refused(400, "InvalidParameterValueException"):
        tenant.client.tag_resource(Resource=arn, Tags={TAG: "True"})
