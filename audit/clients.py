"""Stock boto3 with retries off, recording all that it sends and gets back."""

import hashlib
import io
import json
import random
import time
import uuid
import zipfile
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from . import sockets, streams, witness

TIMEOUT_S = 4  # Of every function.
CONFIG = Config(
    retries={"total_max_attempts": 1}, read_timeout=20, connect_timeout=2, max_pool_connections=64
)


class Clients:
    """Functions are named `tenant/function`, and builds of them `tenant/function/version`."""

    def __init__(self, cluster, journal, config=CONFIG):
        self.cluster, self.journal, self.config = cluster, journal, config
        self.keys, self.sdks = {}, {}
        self.handlers = {}  # The file to pack for each function that is not a plain handler.py.
        self.session = boto3.Session()
        sockets.watch_botocore()

    def sdk(self, key, frontend, service="lambda"):
        if (key, frontend, service) not in self.sdks:
            self.sdks[key, frontend, service] = self.connect(key, frontend, service)
        return self.sdks[key, frontend, service]

    def connect(self, key, frontend, service):
        return self.session.client(
            service,
            endpoint_url=self.cluster.frontends[frontend],
            region_name=self.cluster.region,
            aws_access_key_id=self.keys[key]["access_key_id"],
            aws_secret_access_key=self.keys[key]["secret_access_key"],
            config=self.config,
        )

    def disconnect(self):
        """Makes every client, with no connection open, so that processes can fork and threads share them."""
        for key in self.keys:
            for frontend in self.cluster.frontends:
                self.sdk(key, frontend).close()

    def replace_key(self, name, key):
        self.keys[name] = key
        for frontend in self.cluster.frontends:
            if old := self.sdks.get((name, frontend, "lambda")):
                old.close()
            self.sdks[name, frontend, "lambda"] = self.connect(name, frontend, "lambda")

    def invoke(
        self,
        function,
        seconds=0.0,
        act="finish",
        mode="RequestResponse",
        key=None,
        phase="load",
        frontend=None,
        parcel=None,
        service=None,
    ):
        """A parcel is text for the handler to send back. Only its digests are recorded.

        A service is an address and a port, to which the handler tries to send its token.
        """
        token = uuid.uuid4().hex
        tenant, name = function.split("/")
        payload = {"token": token, "seconds": seconds, "act": act} | ({"parcel": parcel} if parcel else {})
        payload |= {"service": service} if service else {}
        request = dict(FunctionName=name, InvocationType=mode, Payload=json.dumps(payload))
        answer = self.send(key or tenant, "invoke", frontend, **request)
        call = dict(token=token, function=function, act=act, mode=mode, key=key, phase=phase, **answer)
        call.update(seconds=seconds, service=service)
        if parcel:
            echo = answer["result"].pop("parcel", "") if isinstance(answer["result"], dict) else ""
            call.update(parcel=digest(parcel), echo=digest(echo))
        self.journal.write("calls", **call)
        return call

    def stream(self, function, seconds, act, url=None):
        """Asks for a streamed response, from InvokeWithResponseStream or else from the function's URL."""
        token = uuid.uuid4().hex
        tenant, name = function.split("/")
        payload = json.dumps({"token": token, "seconds": seconds, "act": act, "pieces": streams.PIECES})
        if url:
            frontend = random.choice(list(self.cluster.frontends))
            answer = streams.post(self.cluster.frontends[frontend], url, payload) | {"frontend": frontend}
        else:
            answer = self.send(tenant, "invoke_with_response_stream", FunctionName=name, Payload=payload)
        mode = "URL" if url else "RequestResponse"
        call = dict(token=token, function=function, act=act, mode=mode, key=None, phase="stream")
        self.journal.write("calls", **call, **answer)

    def change(self, what, function, value, operation, **arguments):
        tenant, name = function.split("/")
        answer = self.send(tenant, operation, FunctionName=name, **arguments)
        acknowledged = answer["status"] in (200, 201, 202, 204)
        self.journal.write(
            "changes", what=what, of=function, value=value, acknowledged=acknowledged, **answer
        )
        return acknowledged

    def create(self, function, what="code", build=1, **own):
        settings = dict(Runtime="python3.11", Handler="handler.handle", Timeout=TIMEOUT_S, Publish=True) | own
        role, code = "arn:aws:iam::000000000000:role/audit", {"ZipFile": self.pack(function, build)}
        return self.change(what, function, build, "create_function", Role=role, Code=code, **settings)

    def publish(self, function, version, what="code"):
        code = self.pack(function, version)
        return self.change(what, function, version, "update_function_code", ZipFile=code, Publish=True)

    def point(self, function, version, operation="update_alias"):
        return self.change("alias", function, version, operation, Name="live", FunctionVersion=str(version))

    def reserve(self, function, limit):
        operation = "put_function_concurrency"
        return self.change("limit", function, limit, operation, ReservedConcurrentExecutions=limit)

    def pack(self, function, version):
        build = {"code": f"{function}/{version}", "witness": [self.cluster.witness, witness.PORT]}
        build["reports_memory"] = function in self.handlers
        handler = Path(__file__).with_name(self.handlers.get(function, "handler.py"))
        packed = io.BytesIO()
        with zipfile.ZipFile(packed, "w") as archive:
            archive.write(handler, f"handler{handler.suffix}")
            archive.writestr("build.json", json.dumps(build))
        return packed.getvalue()

    def send(self, key, operation, frontend=None, **arguments):
        """One request, by default to any front-end. `status` is None if no whole answer came.

        Nothing of it had left before `departed`. Its answer had reached this machine by `arrived`, and had been read by `done`.
        `took` is the kernel's own measure of the wait, if there is one.
        """
        frontend = frontend or random.choice(list(self.cluster.frontends))
        sdk = self.sdk(key, frontend)
        answer = dict(frontend=frontend, status=None, error=None, result=None, version=None, request_id=None)
        sockets.request.connected = sockets.request.departed = sockets.request.arrived = None
        sockets.request.took = None
        reply, sent = {}, time.time()
        try:
            reply = getattr(sdk, operation)(**arguments)
            body = reply["Payload"].read() if "Payload" in reply else b""
            answer.update(result=json.loads(body or "null"), version=reply.get("ExecutedVersion"))
            if "FunctionError" in reply:
                answer["error"] = answer["result"]["errorType"]
            if "EventStream" in reply:
                answer.update(streams.read_events(reply["EventStream"]))
        except ClientError as error:
            reply = error.response
            answer.update(error=reply["Error"]["Code"], result=reply["Error"].get("Message"))
        except (BotoCoreError, streams.BrokeOff) as error:
            reply, answer["error"] = {}, type(error).__name__
            for other in self.keys:  # Their idle connections may be just as dead.
                self.sdk(other, frontend).close()
        if metadata := reply.get("ResponseMetadata"):
            answer.update(status=metadata["HTTPStatusCode"], request_id=metadata.get("RequestId"))
        done, seen = time.time(), sockets.request
        times = dict(sent=sent, departed=seen.departed or sent, arrived=seen.arrived or done, done=done)
        return dict(answer, connected=seen.connected, took=seen.took, **times)

    def read_log(self, function, since, frontend):
        tenant, name = function.split("/")
        pages = self.sdk(tenant, frontend, "logs").get_paginator("filter_log_events")
        lines = pages.paginate(logGroupName=f"/aws/lambda/{name}", startTime=int(since * 1000))
        return [line["message"].strip() for line in lines.search("events[]")]


def digest(text):
    return hashlib.sha256(text.encode()).hexdigest()
