"""A proxy in front of Garage that makes calls go wrong in every way that the `bucket` crate allows a store."""

import http.client
import random
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FAULTS = ["refuse", "lose answer", "land late", "delay", "repeat"]
DELAY = 0.7


class Proxy(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, garage, seed):
        super().__init__(("127.0.0.1", 0), Handler)
        self.store, self.luck, self.rate = (
            garage.endpoints[0].removeprefix("http://"),
            random.Random(seed),
            0.3,
        )
        self.flag = garage.flag_for([f"http://127.0.0.1:{self.server_port}"])
        # By fault and method.
        self.injected = Counter()

    def handle_error(self, *_):
        """Clients give calls up."""


class Handler(BaseHTTPRequestHandler):
    def serve(self):
        body, proxy = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.server
        fault = proxy.luck.choice(FAULTS) if proxy.luck.random() < proxy.rate else None
        proxy.injected[fault, self.command] += 1

        def forward(after=0):
            time.sleep(after)
            with suppress(OSError):
                store = http.client.HTTPConnection(proxy.store, timeout=30)
                store.request(self.command, self.path, body or None, dict(self.headers))
                return (answer := store.getresponse()), answer.read()

        if fault in ("land late", "repeat"):
            threading.Thread(target=forward, args=[DELAY], daemon=True).start()
        if fault in ("refuse", "land late"):
            return self.send_error(500)
        answer, contents = forward(DELAY if fault == "delay" else 0)
        if fault != "lose answer":
            self.send_response_only(answer.status)
            for name, value in answer.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(contents)

    do_GET = do_HEAD = do_PUT = do_DELETE = serve

    def log_message(self, *_):
        pass


@contextmanager
def faulty_bucket(garage, seed):
    with Proxy(garage, seed) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
