import fcntl
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
import urllib3
from botocore.exceptions import ClientError

ROOT = Path(__file__).resolve().parents[2]


def run(*command, env=None, check=True, **options):
    """Runs a program and captures what it prints. `env` adds to our own."""
    command = [str(word) for word in command]
    done = subprocess.run(command, env=os.environ | (env or {}), capture_output=True, text=True, **options)
    assert not check or done.returncode == 0, f"{' '.join(command)}\n{done.stdout}{done.stderr}"
    return done


def require(program):
    skip_unless(shutil.which(program), f"{program} is not installed")


def skip_unless(possible, reason):
    """Skips a test that can't run here, except in CI, where that is a failure."""
    if not possible:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(reason)


def eventually(condition, within=60):
    """Polls until `condition` gives something true, and returns that."""
    deadline = time.monotonic() + within
    while not (result := condition()):
        assert time.monotonic() < deadline, f"still {result!r} after {within} s"
        time.sleep(0.05)
    return result


def at_once(count, task):
    """The results of `task(0)`, `task(1)` and so on, all started together."""
    together = threading.Barrier(count)

    def start(index):
        together.wait()
        return task(index)

    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(start, range(count)))


@contextmanager
def refused(status, code, saying=""):
    """Expects a boto3 call to fail with one of Lambda's errors."""
    with pytest.raises(ClientError) as raised:
        yield raised
    response = raised.value.response
    assert (response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]) == (status, code), (
        response
    )
    assert saying in response["Error"]["Message"]


@contextmanager
def exclusively(name):
    """A path that all of this run's processes share, and that one at a time may use."""
    path = Path(os.environ["LANTERNFISH_TEST_DIR"]) / name
    with open(f"{path}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield path


def browse(method, url, body=None, headers=None, **options):
    """Calls a function URL. Browsers and curl know that `*.localhost` is this machine, but Python doesn't."""
    url = urllib3.util.parse_url(url)
    local = url._replace(host="127.0.0.1").url
    return urllib3.request(
        method,
        local,
        body=body,
        headers={"Host": url.netloc} | (headers or {}),
        retries=False,
        timeout=120,
        **options,
    )
