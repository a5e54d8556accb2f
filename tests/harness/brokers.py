"""Real ElasticMQ and Kafka, which `make test` installs, on a machine of their own as far as a cluster can tell.

A poller may not connect to its own machine. So the brokers have a network namespace, and the cluster and the tests
another. Those are joined to each other, and have no route out.
"""

import functools
import json
import os
import shlex
import socket
import subprocess
import threading
import uuid
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

import boto3
import urllib3
from botocore.config import Config
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from .netns import in_network, in_new_network
from .relay import forward
from .support import ROOT, eventually, require, run, skip_unless

JARS = ROOT / "target/brokers"
NETWORK, MACHINE, BROKERS, OTHER_ADDRESS = "10.30.0.0/24", "10.30.0.1", "10.30.0.2", "10.30.0.3"
SQS_URL = f"http://{BROKERS}:9324"
# Kafka's listeners. The last advertises itself at the other address.
PLAIN, SECURE, MUTUAL, ELSEWHERE = (f"{BROKERS}:{port}" for port in (9092, 9094, 9096, 9095))
# One more listener advertises a port on which a test can stand in between.
RELAYED_PORT, RELAY_PORT = 9097, 7100
QUICK_START = ("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
LOGIN = {"username": "shop", "password": "open-sesame"}


@contextmanager
def running_brokers(folder, java_flags=QUICK_START):
    """Moves this thread, and all that it starts. Start and stop the cluster within."""
    require("java")
    skip_unless(JARS.exists(), "the brokers are not installed; `make test` does that")
    skip_unless(os.geteuid() == 0, "the brokers are run in a network of their own, which takes root")
    with in_new_network():
        with in_new_network() as machine:
            run("ip", "link", "add", "brokers", "type", "veth", "peer", "private", "netns", machine)
            _bring_up("brokers", BROKERS, OTHER_ADDRESS)
            brokers = Brokers(folder, java_flags)
        try:
            _bring_up("private", MACHINE)
            yield brokers
        finally:
            for process in brokers.processes:
                process.kill()
                process.wait()


def _bring_up(link, *addresses):
    commands = [
        "link set lo up",
        f"link set {link} up",
        *(f"address add {it}/24 dev {link}" for it in addresses),
    ]
    run("ip", "-batch", "-", input="\n".join(commands))


def _until_listening(address):
    def listens():
        with socket.socket() as probe:
            return probe.connect_ex((BROKERS, int(address.rsplit(":", 1)[1]))) == 0

    eventually(listens, within=180)


def self_signed(folder):
    """A certificate and its key, as a secret has them."""
    certificate, key = folder / "certificate.pem", folder / "key.pem"
    request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=kafka -addext"
    run("openssl", *request.split(), f"subjectAltName=IP:{BROKERS}", "-out", certificate, "-keyout", key)
    return {"certificate": certificate.read_text(), "privateKey": key.read_text()}


def _new_topic(addresses, replicas, config=None):
    for address in addresses:
        _until_listening(address)
    name = f"orders-{uuid.uuid4().hex[:8]}"
    topic = Topic(name, len(replicas), group=name, brokers=",".join(addresses))
    admin = topic.admin()
    new = NewTopic(name, len(replicas), replica_assignment=replicas, config=config or {})
    admin.create_topics([new])[name].result()
    return topic


class Brokers:
    def __init__(self, folder, java_flags):
        self.dir, self.java_flags, self.processes = folder, java_flags, []
        self.identity = self_signed(folder)
        self.network = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        (folder / "elasticmq.conf").write_text(
            f'include classpath("application.conf")\nnode-address.host = "{BROKERS}"\nrest-stats.enabled = false'
        )
        self.start(
            "elasticmq",
            self.java("elasticmq", f"-Dconfig.file={folder}/elasticmq.conf", "org.elasticmq.server.Main"),
        )
        self.start_kafka()

    def java(self, jars, *arguments):
        return ["java", *self.java_flags, "-cp", f"{JARS / jars}/*", *arguments]

    def start(self, name, command):
        with open(self.dir / f"{name}.log", "a") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=self.dir))

    def start_kafka(self):
        (self.dir / "keys.pem").write_text(self.identity["privateKey"] + self.identity["certificate"])
        modules = "org.apache.kafka.common.security"
        (self.dir / "kafka.properties").write_text(f"""
            process.roles=broker,controller
            node.id=1
            log.dirs=kafka
            controller.quorum.voters=1@127.0.0.1:9093
            controller.listener.names=CONTROLLER
            inter.broker.listener.name=PLAIN
            listeners=PLAIN://:9092,CONTROLLER://127.0.0.1:9093,SECURE://:9094,MUTUAL://:9096,RELAYED://:{RELAYED_PORT},ELSEWHERE://:9095
            advertised.listeners=PLAIN://{PLAIN},SECURE://{SECURE},MUTUAL://{MUTUAL},RELAYED://{BROKERS}:{RELAY_PORT},ELSEWHERE://{OTHER_ADDRESS}:9095
            listener.security.protocol.map=PLAIN:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURE:SASL_SSL,MUTUAL:SSL,RELAYED:PLAINTEXT,ELSEWHERE:PLAINTEXT
            ssl.keystore.type=PEM
            ssl.keystore.location=keys.pem
            ssl.truststore.type=PEM
            ssl.truststore.location=certificate.pem
            listener.name.mutual.ssl.client.auth=required
            sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
            listener.name.secure.scram-sha-256.sasl.jaas.config={modules}.scram.ScramLoginModule required;
            listener.name.secure.scram-sha-512.sasl.jaas.config={modules}.scram.ScramLoginModule required;
            listener.name.secure.plain.sasl.jaas.config={modules}.plain.PlainLoginModule required user_shop="open-sesame";
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            log.cleaner.backoff.ms=500
        """)
        logins = [f"--add-scram=SCRAM-SHA-{bits}=[name=shop,password=open-sesame]" for bits in (256, 512)]
        self.format_and_start("kafka", *logins)

    def format_and_start(self, name, *flags):
        storage = f"kafka.tools.StorageTool format -t MDEyMzQ1Njc4OWFiY2RlZg -c {name}.properties"
        prepare = self.java("kafka", *storage.split(), *flags)
        serve = self.java("kafka", "kafka.Kafka", f"{name}.properties")
        self.start(name, ["sh", "-c", f"{shlex.join(prepare)} && exec {shlex.join(serve)}"])
        return self.processes[-1]

    def start_replica(self, node):
        """One of `replicated_topic`'s brokers, with its disk if it has run before."""
        with in_network(self.network):
            return self.format_and_start(f"kafka-{node}", "--ignore-formatted")

    @contextmanager
    def replicated_topic(self, replicas=((1, 2, 3), (2, 3, 1), (3, 1, 2)), config=None):
        """A topic on three more brokers, and their processes by ID. A partition's first replica leads it."""
        nodes, processes, folder = (1, 2, 3), {}, uuid.uuid4().hex[:8]
        try:
            for node in nodes:
                (self.dir / f"kafka-{node}.properties").write_text(f"""
                    process.roles=broker,controller
                    node.id={node}
                    log.dirs=kafka-{folder}-{node}
                    controller.quorum.voters={",".join(f"{it}@127.0.0.1:920{it}" for it in nodes)}
                    controller.listener.names=CONTROLLER
                    listeners=PLAINTEXT://{BROKERS}:910{node},CONTROLLER://127.0.0.1:920{node}
                    offsets.topic.num.partitions=1
                    broker.heartbeat.interval.ms=500
                    broker.session.timeout.ms=3000
                """)
                processes[node] = self.start_replica(node)
            addresses = [f"{BROKERS}:910{node}" for node in nodes]
            yield _new_topic(addresses, [list(it) for it in replicas], config), processes
        finally:
            for process in processes.values():
                process.kill()
                process.wait()

    @contextmanager
    def topic_with_remote_leader(self):
        """A topic that a second broker leads, and an event that is set while that reaches Kafka's controller."""
        is_linked, admin = threading.Event(), self.topic(partitions=1).admin()
        is_linked.set()
        with in_network(self.network):
            forward(
                listener := socket.create_server(("127.0.0.1", 0)),
                ("127.0.0.1", 9093),
                lambda *_: is_linked.wait(),
            )
            (self.dir / "second.properties").write_text(f"""
                process.roles=broker
                node.id=2
                log.dirs=second
                controller.quorum.voters=1@127.0.0.1:{listener.getsockname()[1]}
                controller.listener.names=CONTROLLER
                inter.broker.listener.name=PLAIN
                listeners=PLAIN://{BROKERS}:9110
                listener.security.protocol.map=PLAIN:PLAINTEXT,CONTROLLER:PLAINTEXT
            """)
            process = self.format_and_start("second")
        try:
            eventually(lambda: len(admin.list_topics(timeout=30).brokers) == 2, within=180)
            yield _new_topic([PLAIN], [[2, 1]]), is_linked
        finally:
            process.kill()
            process.wait()

    @functools.cached_property
    def sqs(self):
        _until_listening(SQS_URL)
        return boto3.Session("x", "x").client(
            "sqs", "us-east-1", endpoint_url=SQS_URL, config=Config(proxies={})
        )

    def queue(self, suffix="", **attributes):
        name = f"orders-{uuid.uuid4().hex[:8]}{suffix}"
        url = self.sqs.create_queue(QueueName=name, Attributes={k: str(v) for k, v in attributes.items()})[
            "QueueUrl"
        ]
        return Queue(self.sqs, url, f"arn:aws:sqs:us-east-1:000000000000:{name}")

    def topic(self, partitions):
        return _new_topic([PLAIN], [[1]] * partitions)

    @contextmanager
    def listening(self, port):
        """A socket on the brokers' machine."""
        with in_network(self.network):
            listener = socket.create_server((BROKERS, port))
        with listener:
            yield listener

    @contextmanager
    def slow_link(self, rate):
        """Limits what the brokers' machine sends."""
        require("tc")
        with in_network(self.network):
            run(*f"tc qdisc add dev brokers root tbf rate {rate} burst 64k latency 200ms".split())
        try:
            yield
        finally:
            with in_network(self.network):
                run(*"tc qdisc del dev brokers root".split())

    @contextmanager
    def sqs_proxy(self, refusal):
        """A mapping's settings for a proxy before ElasticMQ. `refusal(operation)` may give a status."""

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                status, answer = refusal(self.headers["x-amz-target"].split(".")[1]), b"{}"
                if not status:
                    passed = urllib3.request(
                        "POST", SQS_URL, body=body, headers=dict(self.headers), timeout=60
                    )
                    status, answer = passed.status, passed.data
                self.send_response(status)
                self.send_header("content-length", len(answer))
                self.end_headers()
                self.wfile.write(answer)

        Handler.protocol_version = "HTTP/1.1"
        with in_network(self.network):
            server = ThreadingTCPServer((BROKERS, 0), Handler)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        access = {"Type": "VIRTUAL_HOST", "URI": f"http://{BROKERS}:{server.server_address[1]}"}
        with server:
            try:
                yield {"SourceAccessConfigurations": [access]}
            finally:
                server.shutdown()


@dataclass
class Queue:
    sqs: object
    url: str
    arn: str

    @property
    def source(self):
        """For CreateEventSourceMapping."""
        return {
            "EventSourceArn": self.arn,
            "SourceAccessConfigurations": [{"Type": "VIRTUAL_HOST", "URI": SQS_URL}],
        }

    def send(self, bodies):
        """In a FIFO queue, a body's `lane` is its group."""
        for start in range(0, len(bodies), 10):
            entries = [
                {"Id": str(n), "MessageBody": json.dumps(it)}
                for n, it in enumerate(bodies[start : start + 10])
            ]
            for entry in entries if self.arn.endswith(".fifo") else []:
                entry["MessageGroupId"] = str(json.loads(entry["MessageBody"])["lane"])
            assert not self.sqs.send_message_batch(QueueUrl=self.url, Entries=entries).get("Failed")

    def is_drained(self):
        names = ["ApproximateNumberOfMessages", "ApproximateNumberOfMessagesNotVisible"]
        return set(
            self.sqs.get_queue_attributes(QueueUrl=self.url, AttributeNames=names)["Attributes"].values()
        ) == {"0"}


@contextmanager
def unless_leaders_change():
    passing = """NOT_LEADER_FOR_PARTITION LEADER_NOT_AVAILABLE OFFSET_NOT_AVAILABLE UNKNOWN_LEADER_EPOCH
        FENCED_LEADER_EPOCH NOT_COORDINATOR COORDINATOR_NOT_AVAILABLE COORDINATOR_LOAD_IN_PROGRESS
        _WAIT_COORD _TRANSPORT _TIMED_OUT""".split()
    try:
        yield
    except KafkaException as error:
        if error.args[0].code() not in [getattr(KafkaError, name) for name in passing]:
            raise


@dataclass
class Topic:
    name: str
    partitions: int
    group: str
    brokers: str = PLAIN

    @property
    def source(self):
        return self.at(*self.brokers.split(","))

    def at(self, *brokers):
        return {
            "SelfManagedEventSource": {"Endpoints": {"KAFKA_BOOTSTRAP_SERVERS": list(brokers)}},
            "SelfManagedKafkaEventSourceConfig": {"ConsumerGroupId": self.group},
            "Topics": [self.name],
            "StartingPosition": "TRIM_HORIZON",
        }

    def admin(self):
        return AdminClient({"bootstrap.servers": self.brokers})

    def producer(self, **settings):
        return Producer({"bootstrap.servers": self.brokers, "enable.idempotence": True} | settings)

    def send(self, bodies, producer=None, **fields):
        """A body's `lane` is its partition."""
        producer = self.producer() if producer is None else producer
        for body in bodies:
            producer.produce(self.name, json.dumps(body), partition=body.get("lane", 0), **fields)
        assert producer.flush(60) == 0

    def consumer(self):
        return closing(Consumer({"bootstrap.servers": self.brokers, "group.id": self.group}))

    def is_drained(self):
        """As Kafka's own tools would see it. `None` while a leader or the coordinator is changing."""
        with self.consumer() as consumer, unless_leaders_change():
            committed = consumer.committed(
                [TopicPartition(self.name, it) for it in range(self.partitions)], 30
            )
            return all(it.offset == consumer.get_watermark_offsets(it, 30)[1] for it in committed)
