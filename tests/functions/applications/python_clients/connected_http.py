"""Neither client retries, so a request fails if it is sent on the template's connection."""

import os
import uuid

import httpx
import requests

COLLECTOR = os.environ["COLLECTOR"]
clients = [httpx.Client(), requests.Session()]


def sell(context):
    id = uuid.uuid4().hex
    for client in clients:
        client.post(COLLECTOR, json=id if client is clients[-1] else "").raise_for_status()
    return id


sell(None)
