"""The probe, which computes for the time that it is meant to take. Its imports are an ordinary handler's."""

import decimal  # noqa: F401
import email.message  # noqa: F401
import hashlib
import http.client  # noqa: F401
import logging  # noqa: F401
import time
from typing import Any

import probe

BLOCK = bytes(20_000)


def handler(event: dict[str, Any], context: object) -> Any:
    def compute() -> dict[str, Any]:
        end = time.thread_time() + event["sleep_us"] / 1e6
        while time.thread_time() < end:
            hashlib.sha256(BLOCK).digest()
        return {}

    return probe.run(event | {"sleep_us": 0}, compute)
