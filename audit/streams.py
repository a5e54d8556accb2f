"""Reads a streamed response to its end, and says whether it looked complete and whether it was."""

import contextlib
import http.client
import json
import time
import urllib.parse

import urllib3

PIECES = 12
PADDING = "x" * 8000  # As in handler.cjs. All the pieces together are more than the platform buffers.


class BrokeOff(Exception):
    """The response had begun, and had no end."""


def read_events(events):
    """The result and the error that InvokeWithResponseStream gave."""
    body, end = b"", None
    try:
        for event in events:
            body += event.get("PayloadChunk", {}).get("Payload", b"")
            end = event.get("InvokeComplete")
    except urllib3.exceptions.HTTPError as error:
        raise BrokeOff from error
    if end is None:
        raise BrokeOff
    return dict(result=result_of(body), error=end.get("ErrorCode"))


def post(endpoint, url, payload):
    """Calls a function's URL over HTTP/1.1, where only the last chunk says that a response is complete."""
    answer = dict(status=None, error=None, result=None, version=None, request_id=None, sent=time.time())
    headers = {"Host": urllib.parse.urlsplit(url).netloc, "Content-Type": "application/json"}
    link = http.client.HTTPConnection(urllib.parse.urlsplit(endpoint).netloc, timeout=20)
    try:
        with contextlib.closing(link):
            link.request("POST", "/", payload, headers)
            reply = link.getresponse()
            answer.update(result=result_of(reply.read()), status=reply.status)
            answer.update(request_id=reply.getheader("x-amzn-RequestId"))
    except (OSError, http.client.HTTPException) as error:
        answer["error"] = type(error).__name__
    done = time.time()
    return dict(answer, arrived=done, done=done)


def result_of(body):
    """The last line, if the lines before it are all of that run's pieces in order."""
    *pieces, last = body.decode(errors="replace").split("\n")
    with contextlib.suppress(ValueError, KeyError, TypeError):
        result = json.loads(last)
        if pieces == [f"{result['run']} {number} {PADDING}" for number in range(PIECES)]:
            return result
    return f"{len(pieces)} pieces, and then {last[:200]!r}"
