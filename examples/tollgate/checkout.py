"""Tollgate Tickets' checkout: shows the page, prices an order, charges for it, and issues the tickets."""

import hmac
import json
import os
import re
import time
import urllib.error
import urllib.request
from pathlib import Path

PRICES_CENTS = {"floor": 12000, "stands": 7500}
FEE_PERCENT = 8
MOST_TICKETS = 6

# This runs once for each template, and not for each sandbox or buyer.
PAGE = Path(__file__).with_name("page.html").read_text()
TICKET_KEY = os.environ["TICKET_KEY"].encode()


def handler(event, context):
    match event["requestContext"]["http"]["method"], event["rawPath"]:
        case "GET", "/":
            return {"statusCode": 200, "headers": {"content-type": "text/html; charset=utf-8"}, "body": PAGE}
        case "POST", "/orders":
            return sell(event.get("body", ""), context)
    return reply(404, error="There is nothing here.")


def sell(body, context):
    try:
        order = json.loads(body)
        order_id, section, count, card = order["id"], order["section"], order["tickets"], order["card"]
        price = PRICES_CENTS[section]
        if not re.fullmatch(r"[\w-]{1,64}", order_id) or count not in range(1, MOST_TICKETS + 1):
            raise ValueError(order_id, count)
    except (KeyError, TypeError, ValueError):
        return reply(400, error=f"An order needs an id, a section, a card and 1 to {MOST_TICKETS} tickets.")

    total = price * int(count) * (100 + FEE_PERCENT) // 100
    if not charge(order_id, card, total, context):
        return reply(402, error="The card was declined.")
    print(f"sold {count} {section} for {total} cents in order {order_id}")
    tickets = [ticket(f"{order_id}.{section}.{number}") for number in range(int(count))]
    return reply(201, total_cents=total, tickets=tickets, version=context.function_version)


def charge(order_id, card, cents, context):
    """A buyer may click twice, and an invoke runs again if its host is lost: hence the idempotency key."""
    if "LANTERNFISH_PRIMING" in os.environ:
        return True  # The order is the one in priming-event.json, and its answer is discarded.
    if "PAYMENTS_URL" not in os.environ:
        time.sleep(0.2)
        return card != "declined"
    request = urllib.request.Request(
        os.environ["PAYMENTS_URL"],
        json.dumps({"card": card, "cents": cents}).encode(),
        {"Content-Type": "application/json", "Idempotency-Key": order_id},
    )
    try:
        with urllib.request.urlopen(request, timeout=context.get_remaining_time_in_millis() / 1000):
            return True
    except urllib.error.HTTPError as error:
        if error.code == 402:
            return False
        raise


def ticket(name):
    return f"{name}.{hmac.new(TICKET_KEY, name.encode(), 'sha256').hexdigest()[:16]}"


def reply(status, **fields):
    return {"statusCode": status, "body": json.dumps(fields)}
