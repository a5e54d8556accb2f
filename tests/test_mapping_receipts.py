"""What a handler does with its SQS messages: it may hide them itself, and may send more, in a loop or not."""

import json
import time

import pytest
import test_mappings
from harness import Hold, eventually, zip_of
from harness.brokers import SQS_URL
from harness.events import runs
from harness.triggers import DispatcherFaults, tenant_of_each_dispatcher, triggers
from test_mapping_progress import peak
from test_mappings import REPORTS, connect, numbers, set_up

pytestmark = pytest.mark.xdist_group("mapping-receipts")

brokers, cluster, tenant = test_mappings.brokers, test_mappings.cluster, test_mappings.tenant

FIFO = {"FifoQueue": "true", "ContentBasedDeduplication": "true"}
# As AWS's SDKs do, it passes its trace header on.
CALLS_SQS = f"""
import json, os, time, urllib.request

def sqs(operation, **request):
    headers = {{"X-Amz-Target": "AmazonSQS." + operation, "X-Amzn-Trace-Id": os.environ["_X_AMZN_TRACE_ID"]}}
    headers["Content-Type"] = "application/x-amz-json-1.0"
    urllib.request.urlopen(urllib.request.Request("{SQS_URL}", json.dumps(request).encode(), headers)).read()
"""
BACKS_OFF = """
def handler(event, context):
    for record in event["Records"]:
        body = json.loads(record["body"])
        if "queue" in body:
            sqs("ChangeMessageVisibility", QueueUrl=body["queue"], ReceiptHandle=record["receiptHandle"], VisibilityTimeout=600)
        time.sleep(body.get("sleep", 0) * (record["attributes"]["ApproximateReceiveCount"] == "1"))
        print("ran", json.dumps({"bodies": [body], "began": time.time()}))
    return {"batchItemFailures": [{"itemIdentifier": it["messageId"]} for it in event["Records"]]}
"""
# A message is sent on to the first of its `queues`, with the next number, until that is `last`.
SENDS_ON = """
def handler(event, context):
    bodies = [json.loads(record["body"]) for record in event["Records"]]
    print("ran", json.dumps({"bodies": bodies, "began": time.time()}))
    for body in bodies:
        if body["n"] < body["last"]:
            first, *others = body["queues"]
            sqs("SendMessage", QueueUrl=first, MessageBody=json.dumps(body | {"n": body["n"] + 1, "queues": [*others, first]}))
        if body.get("with_new") and body["n"] < body["last"]:
            new = {"n": 0, "last": 0}
            os.environ["_X_AMZN_TRACE_ID"], trace = "Root=1-00000000-000000000000000000000000", os.environ["_X_AMZN_TRACE_ID"]
            sqs("SendMessage", QueueUrl=first, MessageBody=json.dumps(new))
            os.environ["_X_AMZN_TRACE_ID"] = trace
"""


def use(tenant, handler, **settings):
    tenant.client.update_function_code(FunctionName="mail", ZipFile=zip_of({"index.py": CALLS_SQS + handler}))
    tenant.client.update_function_configuration(FunctionName="mail", **settings)


@pytest.mark.parametrize("case", ["window", "fifo", "long_run", "longer_timeout"])
def test_a_message_that_its_handler_has_hidden_stays_hidden(tenant, brokers, case):
    """The witness fails later, in the same way, and without backing off."""
    use(tenant, BACKS_OFF, Timeout=60 if case == "longer_timeout" else 12)
    suffix, attributes = (".fifo", FIFO) if case == "fifo" else ("", {})
    queue = brokers.queue(suffix, VisibilityTimeout=12, **attributes)
    window = int(case in ("window", "longer_timeout"))
    uuid = connect(tenant, queue.source, MaximumBatchingWindowInSeconds=window, **REPORTS)
    queue.send([{"n": 0, "lane": 0, "queue": queue.url, "sleep": 7 * (case == "long_run")}])
    eventually(lambda: numbers(tenant))

    queue.send([{"n": 1, "lane": 1}])

    assert eventually(lambda: (it := numbers(tenant)).count(1) >= 2 and it).count(0) == 1
    tenant.client.delete_event_source_mapping(UUID=uuid)


def test_a_failure_does_not_wait_out_a_window_that_its_batch_did_not_need(tenant, brokers):
    queue = brokers.queue(VisibilityTimeout=2)
    queue.send([{"n": 0, "fail": 1}])

    connect(tenant, queue.source, BatchSize=1, MaximumBatchingWindowInSeconds=300, **REPORTS)

    eventually(queue.is_drained)
    eventually(lambda: numbers(tenant).count(0) >= 2)


@pytest.mark.parametrize(("size", "window"), [(1, 300), (10, 1)], ids=["full early", "gathered late"])
def test_a_key_that_may_not_set_the_visibility_before_a_run_shows_no_problem(tenant, brokers, size, window):
    tenant.client.update_function_configuration(FunctionName="mail", Timeout=60)
    queue = brokers.queue(VisibilityTimeout=60)
    queue.send([{"n": 0}])

    def refusal(operation):
        time.sleep(operation == "ReceiveMessage")
        return "Visibility" in operation and 403

    with brokers.sqs_proxy(refusal) as access:
        uuid = connect(tenant, queue.source, BatchSize=size, MaximumBatchingWindowInSeconds=window, **access)

        eventually(queue.is_drained)
        assert "Visibility" not in (triggers(tenant)[uuid]["last_error"] or "")
        tenant.client.delete_event_source_mapping(UUID=uuid)


def test_a_fifo_group_does_not_overlap_a_killed_dispatchers_run(cluster, brokers):
    tenant, faults = set_up(tenant_of_each_dispatcher(cluster)[0]), DispatcherFaults(cluster)
    tenant.client.update_function_configuration(FunctionName="mail", Timeout=120)
    queue = brokers.queue(".fifo", VisibilityTimeout=2, **FIFO)
    faults.until_working()
    connect(tenant, queue.source)
    with Hold() as hold:
        queue.send([{"n": 0, "lane": 0} | hold.event])
        eventually(lambda: hold.runs)

        with faults.killed():
            # Longer than the message was hidden for.
            time.sleep(25)
            assert hold.runs == 1
            eventually(lambda: hold.release() or queue.is_drained())

    assert peak(eventually(lambda: len(it := runs(tenant)) >= 2 and it)) == 1


def with_dead_letters(brokers):
    dead = brokers.queue()
    policy = json.dumps({"deadLetterTargetArn": dead.arn, "maxReceiveCount": 2})
    return brokers.queue(VisibilityTimeout=5, RedrivePolicy=policy), dead


def first_dead_letter(tenant, dead, unless_it_runs):
    def find():
        assert unless_it_runs not in numbers(tenant)
        return dead.sqs.receive_message(QueueUrl=dead.url, VisibilityTimeout=600).get("Messages")

    return json.loads(eventually(find, within=120)[0]["Body"])


@pytest.mark.parametrize("beside_new_messages", [False, True])
def test_a_loop_through_a_queue_is_stopped_after_sixteen_runs(tenant, brokers, beside_new_messages):
    use(tenant, SENDS_ON)
    queue, dead = with_dead_letters(brokers)
    uuid = connect(tenant, queue.source, MaximumBatchingWindowInSeconds=int(beside_new_messages))

    queue.send([{"n": 1, "last": 20, "queues": [queue.url], "with_new": beside_new_messages}])

    assert first_dead_letter(tenant, dead, unless_it_runs=17)["n"] == 17
    assert "PutFunctionRecursionConfig" in triggers(tenant)[uuid]["last_error"]
    eventually(lambda: queue.is_drained() and numbers(tenant).count(0) >= 16 * beside_new_messages)
    assert not dead.sqs.receive_message(QueueUrl=dead.url).get("Messages")


def test_so_is_one_through_two_queues_and_two_functions(tenant, brokers):
    use(tenant, SENDS_ON)
    tenant.deploy("other", code=zip_of({"index.py": CALLS_SQS + SENDS_ON}))
    (first, dead), second = with_dead_letters(brokers), brokers.queue()
    connect(tenant, first.source)
    tenant.client.create_event_source_mapping(FunctionName="other", **second.source)

    first.send([{"n": 1, "last": 40, "queues": [second.url, first.url]}])

    assert first_dead_letter(tenant, dead, unless_it_runs=33)["n"] == 33


def test_a_function_that_allows_recursion_may_loop_through_a_queue(tenant, brokers):
    use(tenant, SENDS_ON)
    tenant.client.put_function_recursion_config(FunctionName="mail", RecursiveLoop="Allow")
    queue = brokers.queue()
    connect(tenant, queue.source)

    queue.send([{"n": 1, "last": 20, "queues": [queue.url]}])

    eventually(lambda: 20 in numbers(tenant))


def test_a_short_chain_inherits_no_count_from_a_long_one_in_its_batch(tenant, brokers):
    use(tenant, SENDS_ON)
    queue = brokers.queue()
    connect(tenant, queue.source, MaximumBatchingWindowInSeconds=1)
    queue.send([{"n": 1, "last": 16, "queues": [queue.url]}])
    eventually(lambda: 8 in numbers(tenant))

    queue.send([{"n": 101, "last": 116, "queues": [queue.url]}])

    eventually(lambda: {16, 116} <= set(numbers(tenant)), within=120)
