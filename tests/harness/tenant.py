import functools
import json
import sys
import threading
from dataclasses import dataclass
from pathlib import Path

import boto3
import urllib3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

from .code import sample_code
from .service_model import check_response
from .support import eventually, run

ROLE = "arn:aws:iam::000000000000:role/test"
# The function that `Tenant.deploy` makes unless told otherwise: as boto3 names it, and its path for invokes.
SAMPLE = {"FunctionName": "sample"}
INVOKE = "/2015-03-31/functions/sample/invocations"

# One session, because loading the service model is slow. Sessions are not safe for threads; clients are.
_SESSION, _SESSION_LOCK = boto3.Session(), threading.Lock()
_CONFIG = Config(retries={"total_max_attempts": 1}, max_pool_connections=200, read_timeout=120)
# A fresh process, a clone of a `SnapStart` template, and a clone of the exact template that needs no setting.
SANDBOX_KINDS = ["ordinary", "clone", "default"]


class Caller:
    """Whoever holds a key."""

    def __init__(self, cluster, key):
        self.cluster = cluster
        self.access_key_id = key["access_key_id"]
        self.secret_access_key = key["secret_access_key"]
        self.region = cluster.description["region"]

    @functools.cached_property
    def client(self):
        return self.connect()

    def connect(self, service="lambda", frontend=0):
        with _SESSION_LOCK:
            client = _SESSION.client(
                service,
                endpoint_url=self.cluster.endpoints[frontend],
                region_name=self.region,
                aws_access_key_id=self.access_key_id,
                aws_secret_access_key=self.secret_access_key,
                config=_CONFIG,
            )
        client.meta.events.register("after-call.lambda", check_response)
        return client

    @functools.cached_property
    def env(self):
        """What command-line clients read."""
        return {
            "AWS_ENDPOINT_URL": self.cluster.endpoints[0],
            "AWS_ACCESS_KEY_ID": self.access_key_id,
            "AWS_SECRET_ACCESS_KEY": self.secret_access_key,
            "AWS_REGION": self.region,
            "AWS_DEFAULT_REGION": self.region,
        }

    def cli(self, *arguments, **options):
        return run(self.cluster.description["binary"], *arguments, env=self.env, **options)

    def aws(self, *arguments, **options):
        return run(Path(sys.executable).with_name("aws"), *arguments, env=self.env, **options)

    def sign(self, method, path, body=b"", headers=None):
        url = path if "://" in path else self.cluster.endpoints[0] + path
        request = AWSRequest(method, url, data=body, headers=headers)
        SigV4Auth(Credentials(self.access_key_id, self.secret_access_key), "lambda", self.region).add_auth(
            request
        )
        return request

    def http(self, method, path, body=b"", headers=None):
        """A signed request that boto3 can't or won't make. Gives urllib3's response."""
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        request = self.sign(method, path, body, headers)
        return urllib3.request(
            method, request.url, body=body, headers=dict(request.headers), retries=False, timeout=120
        )


class Tenant(Caller):
    def __init__(self, cluster, created):
        super().__init__(cluster, created)
        self.name = created["name"]

    def deploy(self, name="sample", runtime="python3.11", code=None, **settings):
        """Creates a function: `code` is a zip with `index.handler`, by default the sample in tests/functions."""
        settings = {"Role": ROLE, "Handler": "index.handler", "Timeout": 30} | settings
        code = sample_code(runtime) if code is None else code
        return self.client.create_function(
            FunctionName=name, Runtime=runtime, Code={"ZipFile": code}, **settings
        )

    def deploy_without_templates(self, name="sample", **settings):
        """Each of its sandboxes is a fresh process, because it has a library preloaded."""
        variables = settings.pop("Environment", {}).get("Variables", {}) | {"LD_PRELOAD": "libm.so.6"}
        return self.deploy(name, Environment={"Variables": variables}, **settings)

    def deploy_with_snap_start(self, name="sample", **settings):
        """Also publishes version 1, and waits until a worker has built its template or has failed to."""
        self.deploy(name, SnapStart={"ApplyOn": "PublishedVersions"}, Publish=True, **settings)
        version = {"FunctionName": name, "Qualifier": "1"}
        eventually(
            lambda: self.client.get_function_configuration(**version)["State"] != "Pending", within=120
        )

    def deploy_as(self, kind, name="sample", **settings):
        """Returns the qualifier whose sandboxes are of that one of the `SANDBOX_KINDS`."""
        if kind == "clone":
            self.deploy_with_snap_start(name, **settings)
            return "1"
        if kind == "ordinary":
            self.deploy_without_templates(name, **settings)
        else:
            self.deploy(name, **settings)
            template = f"/lanternfish/v1/functions/{name}/template"
            eventually(lambda: self.http("GET", template).json()["state"] == "ready", within=120)
        return "$LATEST"

    def invoke(self, name="sample", event=None, **options):
        response = self.client.invoke(FunctionName=name, Payload=json.dumps(event or {}), **options)
        return Answer(response, json.loads(response["Payload"].read() or "null"))


@dataclass
class Answer:
    response: dict
    payload: object

    @property
    def result(self):
        """What the handler returned, which it must have."""
        assert "FunctionError" not in self.response, self.payload
        return self.payload

    @property
    def error(self):
        """How the function failed, which it must have."""
        assert (self.response["StatusCode"], self.response.get("FunctionError")) == (200, "Unhandled"), self
        return self.payload

    @property
    def version(self):
        return self.response["ExecutedVersion"]

    @property
    def request_id(self):
        return self.response["ResponseMetadata"]["RequestId"]
