"""Neither client retries, so a request fails if it is sent on the template's connection."""

import asyncio
import os
import ssl
import uuid

import httpx
import requests

URLS = [os.environ["COLLECTOR"], f"https://{os.environ['SERVICES']}"]
client, session = httpx.Client(verify=ssl.create_default_context()), requests.Session()
session.verify = os.environ["SSL_CERT_FILE"]


def sell(context):
    id = uuid.uuid4().hex
    for url in URLS:
        client.post(url, json=id).raise_for_status()
        session.post(url, json=id).raise_for_status()
    return id


async def ask_once():
    async with httpx.AsyncClient() as once:
        await once.post(URLS[0], json="")


sell(None)
asyncio.run(ask_once())
