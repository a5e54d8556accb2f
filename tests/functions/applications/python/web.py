from aws_lambda_powertools import Logger
from fastapi import FastAPI
from mangum import Mangum
from pydantic import BaseModel

app = FastAPI()
logger = Logger(service="tickets")


class Order(BaseModel):
    seats: int


@app.post("/shows/{show}")
def buy(show: str, order: Order):
    logger.info("sold")
    return {"show": show, "seats": order.seats}


handler = logger.inject_lambda_context(Mangum(app, lifespan="off"))
