"""Clients that never retry, and record all that they send and get back."""

import base64
import contextlib
import http.client
import io
import itertools
import json
import threading
import time
import traceback
import urllib.parse
import uuid
import zipfile
from pathlib import Path

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from ..clients import digest
from . import witness

FUNCTIONS = "/2015-03-31/functions"
TIMEOUTS = {"capped/limited": 6, "tight/a": 5, "tight/b": 5, "mover/moving": 5, "fresh/rare": 900}
USUAL_TIMEOUT_S = 3


def signed(key, region, method, url, body, headers, service):
    request = AWSRequest(method, url, headers, body)
    SigV4Auth(Credentials(key["access_key_id"], key["secret_access_key"]), service, region).add_auth(request)
    return {**request.headers, "Host": urllib.parse.urlsplit(url).netloc}


def pack(files):
    packed = io.BytesIO()
    with zipfile.ZipFile(packed, "w") as archive:
        for name, content in files.items():
            archive.writestr(zipfile.ZipInfo(name), content)
    return base64.b64encode(packed.getvalue()).decode()


def insist(request, seconds=30):
    deadline = time.time() + seconds
    while not 200 <= (reply := request())["status"] < 300 and time.time() < deadline:
        time.sleep(0.5)
    return reply


class Clients:
    """Functions are named `tenant/function`, and builds of them `tenant/function/build`."""

    def __init__(self, cluster):
        self.cluster, self.keys = cluster, {}
        self.facts = {kind: [] for kind in ("calls", "changes", "faults", "findings", "stalls")}
        self.builds = itertools.count(1)
        self.stop, self.crashes = threading.Event(), []
        self.of_thread = threading.local()

    def note(self, what, **facts):
        self.facts["findings"].append(dict(what=what, **facts))

    def noted(self, what):
        return [finding for finding in self.facts["findings"] if finding["what"] == what]

    def send(self, key, frontend, method, path, body=b"", headers=None, wait_s=12, service="lambda"):
        """One request, with a key or a tenant's name. Its `status` is 0 if no whole answer came."""
        key = self.keys[key] if isinstance(key, str) else key
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        url = self.cluster.frontends[frontend].rstrip("/") + path
        headers = signed(key, self.cluster.region, method, url, body, headers, service)
        link, sent = self.link(frontend, wait_s), time.time()
        try:
            link.request(method, path, body, headers)
            reply = link.getresponse()
            status, got, text = reply.status, reply.headers, reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            vars(self.of_thread).pop(frontend).close()
            status, got, text = 0, {}, repr(error)
        done = link.used = time.time()
        try:
            answer = json.loads(text)
        except ValueError:
            answer = text
        error = answer.get("errorType", "?") if "x-amz-function-error" in got else None
        return dict(
            frontend=frontend,
            connected=link.since,
            sent=sent,
            done=done,
            status=status,
            error=got.get("x-amzn-errortype") or error,
            answer=answer,
            id=got.get("x-amzn-requestid"),
            version=got.get("x-amz-executed-version"),
        )

    def link(self, frontend, wait_s):
        """This thread's connection, which is new if it has been idle for 5 s."""
        links = vars(self.of_thread)
        if frontend in links and time.time() - links[frontend].used > 5:
            links.pop(frontend).close()
        if frontend not in links:
            host = urllib.parse.urlsplit(self.cluster.frontends[frontend]).netloc
            links[frontend] = http.client.HTTPConnection(host)
            links[frontend].since = time.time()
        link = links[frontend]
        link.timeout = wait_s
        if link.sock:
            link.sock.settimeout(wait_s)
        return link

    def invoke(
        self,
        function,
        frontend,
        seconds=0,
        act="finish",
        event=False,
        *,
        key=None,
        phase="load",
        parcel="",
        wait_s=None,
    ):
        """A parcel is text for the handler to send back. Only its digests are recorded."""
        tenant, name = function.split("/")
        token, timeout = uuid.uuid4().hex, TIMEOUTS.get(function.split(":")[0], USUAL_TIMEOUT_S)
        path = f"{FUNCTIONS}/{urllib.parse.quote(name)}/invocations"
        payload = dict(token=token, seconds=seconds, act=act, parcel=parcel)
        headers = {"X-Amz-Invocation-Type": "Event" if event else "RequestResponse"}
        call = self.send(key or tenant, frontend, "POST", path, payload, headers, wait_s or timeout + 4)
        if isinstance(call["answer"], dict) and "parcel" in call["answer"]:
            call["echo"] = digest(call["answer"].pop("parcel"))
        call.update(token=token, function=function, seconds=seconds, act=act, event=event, phase=phase)
        call.update(timeout=timeout, digest=digest(parcel))
        self.facts["calls"].append(call)
        if call["status"] not in (200, 202):
            time.sleep(0.2)
        return call

    def change(self, what, of, value, frontend, method, path, body=b""):
        """An error that says that nothing was changed is held to its word."""
        change = self.send(of.split("/")[0], frontend, method, path, body)
        refused = 400 <= change["status"] < 500 or "nothing was changed" in str(change["answer"])
        change.update(what=what, of=of, value=value, ok=200 <= change["status"] < 300, refused=refused)
        self.facts["changes"].append(change)
        return change

    def read(self, setting, of, frontend, path, pick):
        reply = self.send(of.split("/")[0], frontend, "GET", path, wait_s=5)
        if reply["status"] == 200:
            times = dict(sent=reply["sent"], done=reply["done"])
            self.note("read", setting=setting, of=of, value=pick(reply["answer"]), **times)

    def code(self, function, build):
        about = {"code": f"{function}/{build}", "witness": [self.cluster.witness, witness.PORT]}
        handler = Path(__file__).with_name("handler.py").read_text()
        return {"ZipFile": pack({"handler.py": handler, "build.json": json.dumps(about)})}

    def create(self, function, frontend="frontend-0", **settings):
        build = next(self.builds)
        body = dict(
            FunctionName=function.split("/")[1],
            Runtime="python3.13",
            Handler="handler.handle",
            Role="arn:aws:iam::123456789012:role/audit",
            Timeout=TIMEOUTS.get(function, USUAL_TIMEOUT_S),
            Code=self.code(function, build),
        )
        return self.change("code", function, build, frontend, "POST", FUNCTIONS, body | settings)

    def reserve(self, function, limit, frontend="frontend-0"):
        """A limit of None removes the reservation."""
        path = f"/2017-10-31/functions/{function.split('/')[1]}/concurrency"
        request = (
            ("DELETE", path) if limit is None else ("PUT", path, {"ReservedConcurrentExecutions": limit})
        )
        return self.change("limit", function, limit, frontend, *request)

    def thread(self, task, *arguments):
        def guarded():
            try:
                task(*arguments)
            except BaseException:
                self.crashes.append(traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    @contextlib.contextmanager
    def timing_own_stalls(self):
        """A call that spans a stall of this process says nothing of how long the cluster took."""
        ended = threading.Event()

        def watch():
            while not ended.is_set():
                before = time.time()
                time.sleep(0.05)
                if time.time() - before > 0.35:
                    self.facts["stalls"].append(dict(began=before, ended=time.time()))

        watcher = self.thread(watch)
        try:
            yield
        finally:
            ended.set()
            watcher.join()
