import os
import uuid

from psycopg_pool import ConnectionPool

pool = ConnectionPool(f"host={os.environ['SERVICES']}", open=True)


def sell(context):
    return uuid.uuid4().hex
