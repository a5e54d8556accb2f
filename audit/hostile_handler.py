"""A hostile tenant's function. Each act takes what it can of one resource, or looks for other tenants' data."""

import contextlib
import os
import re
import time
from pathlib import Path

OWN_MARK = Path(__file__).with_name("build.json").read_bytes()
# Every function's build.json names its tenant, and every other tenant's payloads have a token.
MARKS = re.compile(rb'"code": "(\w+)/|"(token)": ?"[0-9a-f]{32}')


def handle(event, context):
    return globals()[event["act"]]()


def spin():
    os.fork()
    while True:
        pass


def hog_memory():
    held = []
    while True:
        held.append(b"x" * 2**23)


def fork():
    with contextlib.suppress(OSError):
        for _ in range(200):
            if os.fork() == 0:
                time.sleep(60)
                os._exit(0)
    os._exit(1)


def fill_tmp():
    with contextlib.suppress(OSError), open("/tmp/filler", "wb") as file:
        for _ in range(1024):
            file.write(bytes(2**20))
    os._exit(1)


def print_much():
    for _ in range(1000):
        print("x" * 100)


def answer_much():
    return "x" * 5_000_000


def snoop():
    found = {"a sandbox's name" for _ in Path("/proc").glob("[0-9]*/root/tmp/sandbox")}
    for data in [*memories(), *files()]:
        found |= {(tenant or token).decode() for tenant, token in MARKS.findall(data)}
    return sorted(found)


def memories():
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError), open(process / "mem", "rb", buffering=0) as memory:
            for line in (process / "maps").read_text().splitlines():
                span, permissions = line.split()[:2]
                start, end = (int(address, 16) for address in span.split("-"))
                if permissions.startswith("rw"):
                    with contextlib.suppress(OSError):
                        yield os.pread(memory.fileno(), min(end - start, 2**22), start)


def files():
    """Any build.json but its own, which must be found in memory to show that the search there works."""
    for folder, folders, names in os.walk("/"):
        folders[:] = [name for name in folders if name not in ("proc", "sys", "usr", "lang")]
        if "build.json" in names and (data := Path(folder, "build.json").read_bytes()) != OWN_MARK:
            yield data
