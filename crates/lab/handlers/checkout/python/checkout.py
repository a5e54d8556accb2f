"""A ticket checkout: it validates an order, charges for it over HTTP, and saves it in DynamoDB.

Both requests go through their library's whole call path, and are answered locally at the point where they would
be sent. The answer describes them, so that the lab can verify them (crates/lab/src/order.rs).
"""

import io
import json
import os
import time

import boto3
import probe
import requests
from botocore.awsrequest import AWSResponse
from pydantic import BaseModel, Field, field_validator
from urllib3 import HTTPResponse


class Seat(BaseModel):
    row: str = Field(pattern="^[A-Z]$")
    number: int = Field(gt=0)
    price_cents: int = Field(ge=0)


class Order(BaseModel):
    id: str = Field(min_length=1, max_length=64)
    email: str = Field(pattern=r"^[^@\s]+@[^@\s]+$")
    seats: list[Seat] = Field(min_length=1, max_length=8)

    @field_validator("email")
    @classmethod
    def lower_case(cls, email):
        return email.lower()


class ApproveLocally(requests.adapters.HTTPAdapter):
    """Stands in for the payment provider, which answers with the charge that it was sent."""

    def send(self, request, **options):
        body = HTTPResponse(io.BytesIO(request.body), status=200, preload_content=False)
        return self.build_response(request, body)


def save_locally(request, **context):
    """Stands in for DynamoDB, and keeps the signed request that it would have received."""
    global last_saved
    headers = {
        name: value.decode() if isinstance(value, bytes) else value for name, value in request.headers.items()
    }
    last_saved = {"url": request.url, "headers": headers, "body": request.body.decode()}
    return AWSResponse(request.url, 200, {}, HTTPResponse(io.BytesIO(b"{}"), preload_content=False))


last_saved = None
payments = requests.Session()
payments.mount("https://", ApproveLocally())
orders = boto3.client(
    "dynamodb",
    region_name="us-east-1",
    aws_access_key_id=os.environ["ORDERS_ACCESS_KEY_ID"],
    aws_secret_access_key=os.environ["ORDERS_SECRET_ACCESS_KEY"],
)
orders.meta.events.register("before-send", save_locally)


def buy(fields):
    order = Order.model_validate(fields)
    total_cents = sum(seat.price_cents for seat in order.seats)
    charge = payments.post("https://payments.example/charges", json={"order": order.id, "cents": total_cents})
    charge.raise_for_status()
    item = {"id": {"S": order.id}, "email": {"S": order.email}, "cents": {"N": str(total_cents)}}
    orders.put_item(TableName="orders", Item=item, ConditionExpression="attribute_not_exists(id)")
    return {"charge": charge.json(), "saved": last_saved}


def handler(event, context):
    """An event without an order is a health check."""
    cpu_before_us = time.process_time_ns() // 1000
    if "requestContext" in event:  # It came through a function URL.
        event = json.loads(event["body"])
    answer = probe.run(event, lambda: {"purchase": buy(event["order"])} if "order" in event else {})
    return {**answer, "cpu_before_us": cpu_before_us, "cpu_after_us": time.process_time_ns() // 1000}
