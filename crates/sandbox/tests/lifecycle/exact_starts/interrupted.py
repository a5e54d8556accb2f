"""Forces the fork at the POINT-th different place in the runtime's stand-ins, as a finalizer or a signal could."""

import os
import sys

exact = sys.modules["lanternfish_exact"]
fork, exact.fork = exact.fork, lambda *_: None
point, places = int(os.environ["POINT"]), set()


def trace(frame, event, argument):
    if "lanternfish_deferred" not in frame.f_code.co_filename:
        return None
    places.add((frame.f_code, frame.f_lineno, frame.f_back.f_code.co_name))
    if len(places) > point:
        sys.settrace(None)
        fork("is interrupted")
    return trace


sys.settrace(trace)
import datetime, logging, multiprocessing, random, secrets, time, uuid  # noqa: E401, E402, I001

generator = random.Random()
drawn = [os.urandom(16), random.random(), generator.getrandbits(64), random.randint(1, 1 << 60)]
drawn += [secrets.token_hex(), "id-" + str(uuid.uuid4())]
record = logging.makeLogRecord({})
logging.error("loading")
now, later, date, today = time.time(), time.time() + 60, time.gmtime(), datetime.datetime.now()
text = time.asctime(date)
sys.settrace(None)
exact.fork = fork


def handler(event, context):
    assert text == time.asctime(date) and record.relativeCreated > 0
    assert uuid.uuid4.__code__.co_names, "it still has its stand-in"
    more = [random.random(), generator.random(), uuid.uuid4(), multiprocessing.current_process().authkey]
    times = [now, later - 60, time.mktime(date), today.timestamp(), record.created]
    return {"drawn": [ascii(it) for it in drawn + more], "times": times}
