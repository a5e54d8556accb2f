import os
import uuid

import redis

cache = redis.Redis(os.environ["SERVICES"])
cache.ping()


def sell(context):
    cache.incr(id := uuid.uuid4().hex)
    return id
