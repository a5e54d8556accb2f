"""A crowd that all buy at once: python3 sale.py URL BUYERS. Whoever gets a 429 tries again."""

import http.client
import json
import random
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

url, buyers = urlsplit(sys.argv[1]), int(sys.argv[2])
# Browsers and curl know that *.localhost is this machine, but Python doesn't.
host = "127.0.0.1" if url.hostname.endswith(".localhost") else url.hostname
connect = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
throttled = []


def buy(buyer):
    order = json.dumps({"id": str(uuid.uuid4()), "section": "floor", "tickets": 2, "card": "test"})
    connection = connect(host, url.port, timeout=30)
    for _ in range(100):
        connection.request("POST", "/orders", order, {"Host": url.netloc, "Content-Type": "application/json"})
        response = connection.getresponse()
        body = response.read()
        if response.status == 201:
            answer = json.loads(body)
            return f"paid ${answer['total_cents'] / 100:.2f} on version {answer['version']}"
        if response.status != 429:
            return f"failed with {response.status}"
        throttled.append(buyer)
        time.sleep(random.uniform(0.1, 0.5))
    return "gave up"


with ThreadPoolExecutor(buyers) as crowd:
    for outcome, count in sorted(Counter(crowd.map(buy, range(buyers))).items()):
        print(f"{count} {outcome}")
print(f"{len(set(throttled))} had to try again")
