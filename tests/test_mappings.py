"""Event source mappings against real ElasticMQ and Kafka, and every kind of trigger through OpenTofu."""

import itertools
import json
import select
import signal
import socket
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from dataclasses import replace

import pytest
from confluent_kafka import KafkaException
from harness import ROOT, eventually, refused, tofu, zip_of
from harness.brokers import (
    BROKERS,
    ELSEWHERE,
    LOGIN,
    MACHINE,
    MUTUAL,
    NETWORK,
    OTHER_ADDRESS,
    RELAY_PORT,
    RELAYED_PORT,
    SECURE,
    SQS_URL,
    running_brokers,
    self_signed,
)
from harness.events import runs
from harness.relay import relay
from harness.triggers import DispatcherFaults, tenant_of_each_dispatcher, triggers

pytestmark = pytest.mark.xdist_group("mappings")

# A message fails on its first `fail` deliveries: from Kafka, which does not count them, until the time `fail_until`.
HANDLER = """
import base64, json, os, time

def handler(event, context):
    records = event["Records"] if "Records" in event else sum(event["records"].values(), [])
    bodies = [json.loads(it["body"] if "body" in it else base64.b64decode(it["value"])) for it in records]
    began = time.time()
    time.sleep(max(body.get("sleep", 0) for body in bodies))
    for hold in (f"/tmp/{body['hold']}" for body in bodies if "hold" in body):
        open(hold, "w").close()
        while os.path.exists(hold):
            time.sleep(0.01)
    failed = [
        record for record, body in zip(records, bodies)
        if int(record.get("attributes", {}).get("ApproximateReceiveCount", 1)) <= body.get("fail", 0)
        or time.time() < body.get("fail_until", 0)
    ]
    shown = event if "show" in bodies[0] else None
    print("ran", json.dumps({"bodies": bodies, "failed": len(failed), "began": began, "ended": time.time(), "event": shown}))
    if failed and "throw" in bodies[0]:
        raise RuntimeError("out of stamps")
    name = lambda it: it.get("messageId") or {"partition": f"{it['topic']}-{it['partition']}", "offset": it["offset"]}
    return {"batchItemFailures": [{"itemIdentifier": name(it)} for it in failed]}
"""
REPORTS = {"FunctionResponseTypes": ["ReportBatchItemFailures"]}


@pytest.fixture(scope="module")
def brokers(tmp_path_factory):
    with running_brokers(tmp_path_factory.mktemp("brokers")) as brokers:
        yield brokers


@pytest.fixture(scope="module")
def cluster(brokers, module_cluster):
    return module_cluster(*tofu.UP_FLAGS)


@pytest.fixture
def tenant(cluster):
    return set_up(cluster.new_tenant())


def set_up(tenant, network=NETWORK):
    if network:
        tenant.cluster.cli("tenant", "grant", tenant.name, network)
    tenant.deploy("mail", code=zip_of({"index.py": HANDLER}))
    return tenant


def connect(tenant, source, **settings):
    return tenant.client.create_event_source_mapping(FunctionName="mail", **source | settings)["UUID"]


def numbers(tenant):
    """Of each message that the handler got, in the order of the runs."""
    return [body["n"] for run in sorted(runs(tenant), key=lambda run: run["began"]) for body in run["bodies"]]


def until_problem(tenant, uuid, saying):
    eventually(
        lambda: (
            saying in (result := last_result(tenant, uuid)) and result.startswith("PROBLEM") or print(result)
        )
    )


def last_result(tenant, uuid):
    return tenant.client.get_event_source_mapping(UUID=uuid)["LastProcessingResult"]


def test_a_queue_is_drained_in_lambdas_event_shape(tenant, brokers):
    queue = brokers.queue()
    attributes = {"buyer": {"DataType": "String", "StringValue": "Åse"}}
    sent = queue.sqs.send_message(
        QueueUrl=queue.url, MessageBody='{"show": "ü"}', MessageAttributes=attributes
    )
    uuid = connect(tenant, queue.source)

    [run] = eventually(lambda: runs(tenant))

    [record] = run["event"]["Records"]
    assert record.pop("receiptHandle") and record.pop("attributes")["ApproximateReceiveCount"] == "1"
    assert record == {
        "messageId": sent["MessageId"],
        "body": '{"show": "ü"}',
        "md5OfBody": sent["MD5OfMessageBody"],
        "md5OfMessageAttributes": sent["MD5OfMessageAttributes"],
        "messageAttributes": {
            "buyer": {
                "dataType": "String",
                "stringValue": "Åse",
                "stringListValues": [],
                "binaryListValues": [],
            }
        },
        "eventSource": "aws:sqs",
        "eventSourceARN": queue.arn,
        "awsRegion": "us-east-1",
    }
    eventually(queue.is_drained)
    assert last_result(tenant, uuid) == "OK"

    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=False)
    # The dispatcher forgets the last result as it stops the poller.
    eventually(lambda: tenant.client.get_event_source_mapping(UUID=uuid).get("LastProcessingResult") != "OK")
    queue.send([{"n": n} for n in range(25)])
    filters = {"Filters": [{"Pattern": json.dumps({"body": {"n": [{"numeric": [">=", 5]}]}})}]}
    window = {"BatchSize": 100, "MaximumBatchingWindowInSeconds": 2}
    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True, FilterCriteria=filters, **window)
    eventually(queue.is_drained)
    [_, batch] = eventually(lambda: (it := runs(tenant))[1:] and it)
    assert sorted(body["n"] for body in batch["bodies"]) == list(range(5, 25))


def test_only_what_succeeded_is_deleted(tenant, brokers):
    queue = brokers.queue(VisibilityTimeout=1)
    queue.send([{"n": 0}, {"n": 1, "fail": 2}, {"n": 2}])
    uuid = connect(tenant, queue.source, **REPORTS)
    eventually(queue.is_drained)
    eventually(lambda: sorted(numbers(tenant)) == [0, 1, 1, 1, 2])

    queue.send([{"n": 3, "fail": 1, "throw": True}])
    eventually(lambda: numbers(tenant).count(3) == 2)
    assert "out of stamps" in triggers(tenant)[uuid]["last_error"]


def test_long_runs_keep_to_the_maximum_concurrency_and_their_messages_stay_hidden(tenant, brokers):
    queue = brokers.queue(VisibilityTimeout=2)
    queue.send([{"n": n, "sleep": 3 if n == 0 else 0.5} for n in range(12)])
    connect(tenant, queue.source, BatchSize=1, ScalingConfig={"MaximumConcurrency": 3})

    eventually(queue.is_drained)

    done = eventually(lambda: len(it := runs(tenant)) >= 12 and it)
    assert sorted(numbers(tenant)) == list(range(12))
    assert max(sum(other["began"] <= run["began"] < other["ended"] for other in done) for run in done) == 3


def test_a_fifo_group_keeps_its_order_through_a_failure(tenant, brokers):
    queue = brokers.queue(".fifo", FifoQueue="true", ContentBasedDeduplication="true", VisibilityTimeout=2)
    queue.send([{"n": n, "lane": n % 3, "fail": int(n == 4)} for n in range(60)])
    connect(tenant, queue.source, **REPORTS)

    eventually(queue.is_drained)

    got = eventually(lambda: len(set(it := numbers(tenant))) == 60 and it.count(4) == 2 and it)
    by_last_run = list(dict.fromkeys(reversed(got)))[::-1]
    for lane in range(3):
        assert [n for n in by_last_run if n % 3 == lane] == list(range(lane, 60, 3))


def test_a_topic_is_read_in_lambdas_event_shape_whatever_its_compression(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": -1}], timestamp=1000)
    uuid = connect(tenant, topic.source, StartingPosition="LATEST")
    later = int(time.time() * 1000) + 1
    topic.send([{"n": 0, "show": 1}], key=b"\xff", headers={"via": b"a"}, timestamp=later)
    [run] = eventually(lambda: runs(tenant))
    record = {
        "topic": topic.name,
        "partition": 0,
        "offset": 1,
        "timestamp": later,
        "timestampType": "CREATE_TIME",
    }
    record |= {"key": "/w==", "value": "eyJuIjogMCwgInNob3ciOiAxfQ==", "headers": [{"via": [97]}]}
    assert run["event"] == {
        "eventSource": "SelfManagedKafka",
        "bootstrapServers": f"{BROKERS}:9092",
        "records": {f"{topic.name}-0": [record]},
    }

    for n, codec in enumerate(["gzip", "snappy", "lz4", "zstd"], 1):
        topic.send([{"n": n, "pad": "x" * 500}], topic.producer(**{"compression.type": codec}))
    producer = topic.producer(**{"transactional.id": topic.name})
    producer.init_transactions()
    for n, end in (99, producer.abort_transaction), (5, producer.commit_transaction):
        producer.begin_transaction()
        topic.send([{"n": n}], producer)
        end()

    eventually(lambda: 5 in numbers(tenant))
    assert numbers(tenant) == list(range(6))
    eventually(topic.is_drained)
    eventually(lambda: triggers(tenant)[uuid]["lag"] == 0)


def test_a_failed_record_holds_up_its_own_partition_until_it_succeeds(tenant, brokers):
    topic = brokers.topic(partitions=2)
    bodies = [{"n": n, "lane": n % 2, "fail_until": time.time() + 3600 * (n == 4)} for n in range(20)]
    topic.send([body if body["n"] == 4 else {"n": body["n"], "lane": body["lane"]} for body in bodies])
    uuid = connect(tenant, topic.source, BatchSize=3, **REPORTS)

    eventually(lambda: 19 in numbers(tenant) and numbers(tenant).count(4) > 2)
    assert (numbers(tenant).count(2), numbers(tenant).count(10)) == (1, 0)
    eventually(lambda: triggers(tenant)[uuid]["lag"] == 8)

    others = {"Filters": [{"Pattern": json.dumps({"value": {"n": [{"anything-but": 4}]}})}]}
    tenant.client.update_event_source_mapping(UUID=uuid, FilterCriteria=others)
    eventually(topic.is_drained)
    eventually(lambda: set(numbers(tenant)) == set(range(20)))
    assert numbers(tenant).count(2) == 1


@pytest.mark.parametrize(
    "kind", ["SASL_SCRAM_256_AUTH", "SASL_SCRAM_512_AUTH", "BASIC_AUTH", "CLIENT_CERTIFICATE_TLS_AUTH"]
)
def test_credentials_are_secrets_that_the_functions_role_may_read(tenant, brokers, kind, tmp_path):
    topic, secrets, iam = brokers.topic(partitions=1), tenant.connect("secretsmanager"), tenant.connect("iam")
    topic.send([{"n": 0}])
    source, right, refusal = topic.at(SECURE), LOGIN, "the username or password is wrong"
    wrong = LOGIN | {"password": "a-wrong-guess"}
    if kind == "CLIENT_CERTIFICATE_TLS_AUTH":
        source, right, refusal = topic.at(MUTUAL), brokers.identity, MUTUAL
        wrong = self_signed(tmp_path)
    stored = {
        kind: wrong,
        "SERVER_ROOT_CA_CERTIFICATE": {"certificate": brokers.identity["certificate"]},
    }
    access = [
        {"Type": it, "URI": secrets.create_secret(Name=it, SecretString=json.dumps(stored[it]))["ARN"]}
        for it in stored
    ]
    with refused(400, "InvalidParameterValueException", "does not allow secretsmanager:GetSecretValue"):
        connect(tenant, source, SourceAccessConfigurations=access)

    def policy(**statement):
        return json.dumps({"Version": "2012-10-17", "Statement": [{"Effect": "Allow"} | statement]})

    trust = policy(Action="sts:AssumeRole", Principal={"Service": "lambda.amazonaws.com"})
    role = iam.create_role(RoleName="mail", AssumeRolePolicyDocument=trust)["Role"]["Arn"]
    iam.put_role_policy(
        RoleName="mail", PolicyName="read", PolicyDocument=policy(Action="secretsmanager:*", Resource="*")
    )
    tenant.client.update_function_configuration(FunctionName="mail", Role=role)
    uuid = connect(tenant, source, SourceAccessConfigurations=access)
    until_problem(tenant, uuid, refusal)
    assert numbers(tenant) == []

    secrets.put_secret_value(SecretId=kind, SecretString=json.dumps(right))
    eventually(lambda: numbers(tenant) == [0])
    for file in (tenant.cluster.dir / "logs").iterdir():
        assert LOGIN["password"] not in file.read_text(errors="replace")


def test_a_poller_reaches_only_what_its_tenants_sandboxes_may(cluster, brokers):
    tenant, queue, topic = (
        set_up(cluster.new_tenant(), network=None),
        brokers.queue(),
        brokers.topic(partitions=1),
    )
    queue.send([{"n": 0}])
    topic.send([{"n": 1}])
    sqs, kafka = connect(tenant, queue.source), connect(tenant, topic.at(ELSEWHERE))
    for uuid in sqs, kafka:
        until_problem(tenant, uuid, f"{BROKERS} is in a private network that the operator has not granted")

    cluster.cli("tenant", "grant", tenant.name, BROKERS)
    eventually(lambda: numbers(tenant) == [0])
    until_problem(tenant, kafka, f"{OTHER_ADDRESS} is in a private network")
    cluster.cli("tenant", "withdraw", tenant.name, BROKERS)
    until_problem(tenant, sqs, "has not granted")

    cluster.cli("tenant", "grant", tenant.name, NETWORK)
    eventually(lambda: numbers(tenant) == [0, 1])
    # The next test counts all connections to that address.
    tenant.client.delete_event_source_mapping(UUID=kafka)
    with socket.create_server(("", 0)) as own:
        for host, ip in [(MACHINE, MACHINE), ("localhost", "")]:
            access = [{"Type": "VIRTUAL_HOST", "URI": f"http://{host}:{own.getsockname()[1]}"}]
            tenant.client.update_event_source_mapping(UUID=sqs, SourceAccessConfigurations=access)
            until_problem(tenant, sqs, f"{host}:{own.getsockname()[1]}: {ip}")
            assert "is closed to functions" in last_result(tenant, sqs)
        assert not select.select([own], [], [], 0)[0], "nothing has connected"


def test_a_withdrawal_ends_a_pollers_connections_though_its_run_goes_on(cluster, tenant, brokers):
    def connections():
        listing = subprocess.check_output(["ss", "-Htnp", "state", "established", "dst", OTHER_ADDRESS])
        return listing.count(b"lanternfish")

    tenant.client.update_function_configuration(FunctionName="mail", Timeout=90)
    topic = brokers.topic(partitions=1)
    topic.send([{"n": 0}, {"n": 1, "sleep": 60}])
    uuid = connect(tenant, topic.at(ELSEWHERE), BatchSize=1)
    eventually(lambda: numbers(tenant) == [0] and connections())

    cluster.cli("tenant", "withdraw", tenant.name, NETWORK)

    eventually(lambda: not connections(), within=10)
    until_problem(tenant, uuid, "has not granted")


def test_dispatchers_that_are_cut_off_from_etcd_poll_on_until_a_withdrawal(cluster, tenant, brokers):
    queue, is_connected = brokers.queue(), threading.Event()
    is_connected.set()

    def hang_up_if_cut(*_):
        if not is_connected.is_set():
            raise ConnectionError

    for node in cluster.nodes("dispatcher"):
        relay(cluster, node["name"], "etcd", hang_up_if_cut)
    uuid = connect(tenant, queue.source)
    queue.send([{"n": 0}])
    eventually(lambda: numbers(tenant) == [0])
    is_connected.clear()
    try:
        eventually(lambda: cluster.metric("dispatcher", "lanternfish_etcd_reachable") == 0)
        queue.send([{"n": 1}])
        eventually(lambda: numbers(tenant) == [0, 1])

        cluster.cli("tenant", "withdraw", tenant.name, NETWORK)

        until_problem(tenant, uuid, "has not granted")
        cluster.cli("tenant", "grant", tenant.name, NETWORK)
        eventually(lambda: last_result(tenant, uuid) == "OK")
    finally:
        is_connected.set()


def test_an_idle_partitions_offset_is_committed_again_so_that_kafka_keeps_it(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": 0}])
    connect(tenant, topic.source)
    eventually(topic.is_drained)
    admin = topic.admin()

    admin.delete_consumer_groups([topic.group])[topic.group].result()

    eventually(topic.is_drained)
    eventually(lambda: numbers(tenant) == [0])


def test_each_record_runs_once_and_in_order_while_leaders_and_the_coordinator_change(tenant, brokers):
    with brokers.replicated_topic() as (topic, processes):
        uuid, sent = connect(tenant, topic.source, BatchSize=5), 0

        def send_more():
            nonlocal sent
            topic.send([{"n": n, "lane": n % 3, "sleep": 0.1} for n in range(sent, sent + 90)])
            sent += 90

        def coordinator():
            eventually(topic.is_drained)
            admin = topic.admin()
            return admin.describe_consumer_groups([topic.group])[topic.group].result().coordinator.id

        def is_in_sync(node):
            """For each partition, as a broker that answers has it."""
            admin = topic.admin()
            with suppress(KafkaException):
                partitions = admin.list_topics(topic.name, 1).topics[topic.name].partitions.values()
                return {node in it.isrs for it in partitions}

        send_more()
        paused = coordinator()
        send_more()
        processes[paused].send_signal(signal.SIGSTOP)
        eventually(lambda: is_in_sync(paused) == {False})
        processes[paused].send_signal(signal.SIGCONT)
        eventually(lambda: all(is_in_sync(node) == {True} for node in processes))
        send_more()
        killed = coordinator()
        send_more()
        processes[killed].kill()
        send_more()

        eventually(topic.is_drained)
        got = eventually(lambda: len(set(it := numbers(tenant))) == sent and it)
        for lane in range(3):
            assert [n for n in got if n % 3 == lane] == list(range(lane, sent, 3))
        tenant.client.delete_event_source_mapping(UUID=uuid)


def test_records_that_replace_those_lost_in_an_unclean_election_run_too(cluster, tenant, brokers):
    """One mapping polls throughout. The other is disabled meanwhile, and knows only what it committed."""
    with brokers.replicated_topic([(1, 2)], {"unclean.leader.election.enable": "true"}) as (topic, processes):
        # The third broker has no replica, and is never stopped.
        topic = replace(topic, brokers=topic.brokers.split(",")[2])
        other, others_topic = set_up(cluster.new_tenant()), replace(topic, group="other")

        def in_sync():
            admin = topic.admin()
            with suppress(KafkaException, KeyError):
                return set(admin.list_topics(topic.name, 5).topics[topic.name].partitions[0].isrs)

        def send(sent):
            topic.send([{"n": n} for n in sent])

        uuid, others_uuid = connect(tenant, topic.source), connect(other, others_topic.source)
        send(range(5))
        eventually(lambda: topic.is_drained() and others_topic.is_drained())
        # It is not paused, or the test's own clients might wait a minute for its answer.
        processes[2].kill()
        processes[2].wait()
        eventually(lambda: in_sync() == {1})
        send(range(5, 10))
        eventually(lambda: topic.is_drained() and others_topic.is_drained())
        other.client.update_event_source_mapping(UUID=others_uuid, Enabled=False)

        processes[1].kill()
        processes[1].wait()
        processes[2] = brokers.start_replica(2)
        eventually(lambda: in_sync() == {2})
        send(range(10, 20))
        other.client.update_event_source_mapping(UUID=others_uuid, Enabled=True)

        for it, its_uuid in (tenant, uuid), (other, others_uuid):
            assert eventually(lambda it=it: len(got := numbers(it)) >= 20 and got) == list(range(20))
            it.client.delete_event_source_mapping(UUID=its_uuid)


def test_a_filter_drops_no_record_that_it_cannot_read(tenant, brokers):
    topic = brokers.topic(partitions=1)
    tenant.deploy(
        "any", code=zip_of({"index.py": "def handler(event, context): raise RuntimeError('got it')"})
    )
    producer = topic.producer()
    for value in b'{"n": 0}', b"\x00\xff Avro":
        producer.produce(topic.name, value)
    producer.flush()
    ones = {"Filters": [{"Pattern": '{"value": {"n": [1]}}'}]}

    mapping = tenant.client.create_event_source_mapping(
        FunctionName="any", FilterCriteria=ones, **topic.source
    )

    eventually(lambda: triggers(tenant)[mapping["UUID"]]["lag"] == 1, within=20)
    until_problem(tenant, mapping["UUID"], "got it")


def answer_all(listener, answer, connections):
    with suppress(OSError):
        while True:
            connections.append(listener.accept()[0])
            connections[-1].recv(65536)
            connections[-1].sendall(answer)


def test_a_broker_that_redirects_stalls_or_talks_nonsense_holds_up_nobody(cluster, tenant, brokers):
    other, queue, topic = set_up(cluster.new_tenant()), brokers.queue(), brokers.topic(partitions=1)
    redirect = f"HTTP/1.1 307 Moved\r\nLocation: {SQS_URL}/\r\nContent-Length: 0\r\n\r\n".encode()
    # The right length and number for a first call, and then a name that is longer than all of it.
    lying = bytes.fromhex("00000010 00000001 00000000 0000 7fff 00000000")
    answers = [
        (redirect, "307"),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n[[[", "is not SQS's"),
        (b"", None),
    ]
    answers += [(b"\xff" * 64, "too long"), (lying, "ends too soon"), (b"", None)]
    with ExitStack() as stack:
        for port, (answer, saying) in enumerate(answers, 7000):
            listener = stack.enter_context(brokers.listening(port))
            threading.Thread(target=answer_all, args=(listener, answer, []), daemon=True).start()
            access = [{"Type": "VIRTUAL_HOST", "URI": f"http://{BROKERS}:{port}"}]
            source = topic.at(f"{BROKERS}:{port}") | {"SelfManagedKafkaEventSourceConfig": {}}
            uuid = connect(
                other, source if port > 7002 else queue.source | {"SourceAccessConfigurations": access}
            )
            if saying:
                until_problem(other, uuid, saying)

        own_queue = brokers.queue()
        own_queue.send([{"n": 0}])
        connect(other, own_queue.source)
        topic.send([{"n": 1}])
        connect(tenant, topic.source)
        eventually(lambda: (numbers(other), numbers(tenant)) == ([0], [1]))


def test_each_record_runs_once_and_in_order_though_answers_to_every_call_are_spoilt(tenant, brokers):
    def framed(body):
        return len(body).to_bytes(4) + body

    # An answer begins with its call's number.
    faults = [lambda it: framed(it)[:-1], lambda it: framed(it[:4] + b"\x7f" * 64)]
    calls = defaultdict(itertools.count)

    def converse(near):
        with suppress(OSError), near, socket.create_connection((BROKERS, RELAYED_PORT)) as far:
            while length := near.recv(4, socket.MSG_WAITALL):
                far.sendall(length + (request := near.recv(int.from_bytes(length), socket.MSG_WAITALL)))
                answer = far.recv(int.from_bytes(far.recv(4, socket.MSG_WAITALL)), socket.MSG_WAITALL)
                if (number := next(calls[request[:2]])) < len(faults):
                    near.sendall(faults[number](answer))
                    return
                for start in range(0, len(answer) + 4, 100):
                    near.sendall(framed(answer)[start : start + 100])
                    time.sleep(0.01)

    def accept(listener):
        with suppress(OSError):
            while True:
                threading.Thread(target=converse, args=[listener.accept()[0]], daemon=True).start()

    topic = brokers.topic(partitions=1)
    topic.send([{"n": n} for n in range(50)])
    with brokers.listening(RELAY_PORT) as listener:
        threading.Thread(target=accept, args=[listener], daemon=True).start()
        uuid = connect(tenant, topic.at(f"{BROKERS}:{RELAY_PORT}"), BatchSize=7)

        eventually(topic.is_drained)

        eventually(lambda: numbers(tenant) == list(range(50)))
        assert len(calls) == 7
        tenant.client.delete_event_source_mapping(UUID=uuid)


def test_what_we_would_not_do_is_refused(tenant, brokers):
    queue, topic = brokers.queue(), brokers.topic(partitions=1)
    for source, settings, saying in [
        (queue, {"EventSourceArn": "arn:aws:kinesis:us-east-1:000000000000:stream/a"}, "kinesis"),
        (queue, {"KMSKeyArn": "arn:aws:kms:us-east-1:000000000000:key/a"}, "KMSKeyArn"),
        (topic, {"MaximumRetryAttempts": 3}, "MaximumRetryAttempts"),
        (topic, {"SourceAccessConfigurations": [{"Type": "IAM_AUTH", "URI": "a"}]}, "IAM_AUTH"),
    ]:
        with refused(400, "UnsupportedOperationException", saying):
            connect(tenant, source.source, **settings)
    for source, settings, saying in [
        (queue, {"SourceAccessConfigurations": []}, "VIRTUAL_HOST"),
        (queue, {"BatchSize": 11}, "window"),
        (queue, {"FilterCriteria": {"Filters": [{"Pattern": '{"body": 1}'}]}}, "must have a list"),
        (topic, {"FilterCriteria": {"Filters": [{"Pattern": '{"partition": [0]}'}]}}, "only on value"),
        (topic, topic.at("no-port"), "HOST:PORT"),
    ]:
        with refused(400, "InvalidParameterValueException", saying):
            connect(tenant, source.source, **settings)
    assert tenant.client.list_event_source_mappings()["EventSourceMappings"] == []
    uuid = connect(tenant, queue.source | {"EventSourceArn": queue.arn + "-gone"})
    until_problem(tenant, uuid, "does not exist")
    with refused(409, "ResourceConflictException", uuid):
        connect(tenant, queue.source | {"EventSourceArn": queue.arn + "-gone"})


def test_opentofu_creates_changes_and_deletes_each_kind(tenant, brokers, tmp_path):
    tenant.client.publish_version(FunctionName="mail")
    alias = tenant.client.create_alias(FunctionName="mail", Name="live", FunctionVersion="1")["AliasArn"]
    queue, topic = brokers.queue(), brokers.topic(partitions=1)
    sources = {"queue_arn": queue.arn, "sqs_url": SQS_URL, "topic": topic.name, "broker": f"{BROKERS}:9092"}
    module = tofu.Module(tenant, ROOT / "tests/modules/triggers", tmp_path, alias_arn=alias, **sources)

    module.apply(is_changed="false")
    assert sorted(it["kind"] for it in triggers(tenant).values()) == [
        "booking",
        "kafka",
        "rule",
        "schedule",
        "sqs",
    ]
    module.apply(is_changed="true")
    queue.send([{"n": 0}])
    topic.send([{"n": 1}])
    eventually(lambda: sorted(numbers(tenant)) == [0, 1])

    module.destroy()
    assert triggers(tenant) == {}


def test_no_message_is_lost_whatever_befalls_its_dispatcher(cluster, brokers):
    tenant = set_up(tenant_of_each_dispatcher(cluster)[0])
    queue, topic, sent = brokers.queue(VisibilityTimeout=2), brokers.topic(partitions=3), 0
    for source in queue, topic:
        connect(tenant, source.source, BatchSize=5)

    def send_more():
        """Even numbers go by the queue. Each half takes a second or more to run."""
        nonlocal sent
        for parity, source in enumerate([queue, topic]):
            source.send([{"n": n, "lane": n % 3, "sleep": 0.2} for n in range(sent + parity, sent + 200, 2)])
        sent += 200

    for fault in DispatcherFaults(cluster).each():
        send_more()
        eventually(lambda: sent - 199 in numbers(tenant))
        with fault:
            send_more()
            eventually(lambda: set(numbers(tenant)) == set(range(sent)))

    eventually(lambda: queue.is_drained() and topic.is_drained())
    first_runs = defaultdict(list)
    for n in dict.fromkeys(n for n in numbers(tenant) if n % 2):
        first_runs[n % 3].append(n)
    assert all(lane == sorted(lane) for lane in first_runs.values())
