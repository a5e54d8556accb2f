"""P57: updating a runtime fails no invoke, and every new sandbox then has the new image."""

import gzip
import hashlib
import io
import json
import tarfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from ..cluster import wait_until
from ..node import PROGRAM
from .cluster import FUNCTIONS, in_parallel, outcomes

READS_THE_MARK = """
import os, time

mark = open("/etc/mark").read() if os.path.exists("/etc/mark") else "none"

def handle(seconds, context):
    time.sleep(seconds)
    return mark
"""


def marked_image(folder, mark):
    """An OCI layout with Python 3.11, whose /etc/mark holds `mark`."""
    top, blobs = io.BytesIO(), folder / mark / "blobs/sha256"
    with tarfile.open(fileobj=top, mode="w") as archive:
        entry = tarfile.TarInfo("etc/mark")
        entry.size = len(mark)
        archive.addfile(entry, io.BytesIO(mark.encode()))
    blobs.mkdir(parents=True)

    def blob(data, kind):
        digest = hashlib.sha256(data).hexdigest()
        (blobs / digest).write_bytes(data)
        return {
            "mediaType": f"application/vnd.oci.image.{kind}",
            "digest": f"sha256:{digest}",
            "size": len(data),
        }

    base = next((PROGRAM.parent / "runtimes").glob("provided.al2023-*")).read_bytes()
    manifest = {
        "schemaVersion": 2,
        "mediaType": "application/vnd.oci.image.manifest.v1+json",
        "config": blob(b"{}", "config.v1+json"),
        "layers": [blob(base, "layer.v1.tar+zstd"), blob(gzip.compress(top.getvalue()), "layer.v1.tar+gzip")],
    }
    index = {"manifests": [blob(json.dumps(manifest).encode(), "manifest.v1+json")]}
    (folder / mark / "index.json").write_text(json.dumps(index))
    return folder / mark


def test_a_runtime_is_updated_under_load(up, tmp_path):
    cluster = up(workers=2)
    shop = cluster.tenant("shop")
    shop.create("plain", READS_THE_MARK, Timeout=90, Publish=True)
    shop.create("cloned", READS_THE_MARK, Publish=True, SnapStart={"ApplyOn": "PublishedVersions"})
    shop.create("provisioned", READS_THE_MARK, Publish=True)
    shop.provision("provisioned", 1, 3)
    cloned = f"{FUNCTIONS}/cloned/configuration?Qualifier=1"
    assert wait_until(lambda: shop.must("GET", cloned)["SnapStart"]["OptimizationStatus"] == "On", 30)
    names, seen, stop = ["plain", "cloned:1", "provisioned:1"], [], threading.Event()

    def load(name):
        while not stop.is_set():
            seen.append((time.time(), shop.invoke(name, 0.02)))

    def update(mark):
        cluster.operate("runtime", "add", "python3.11", marked_image(tmp_path, mark))

    with ThreadPoolExecutor(8) as pool:
        long_run = pool.submit(shop.invoke, "plain", 25)
        pool.map(load, names * 2)
        try:
            for mark in "first", "second":
                time.sleep(1)
                update(mark)
                returned = time.time()
                burst = in_parallel(lambda name: shop.invoke(name, 0.3), names * 6, 18)
                time.sleep(2)
                later = burst + [reply for sent, reply in seen if sent > returned]
                assert {reply.result for reply in later} == {mark}
        finally:
            stop.set()
    assert set(outcomes(reply for _, reply in seen)) == {200}
    assert long_run.result().result == "none"
    assert wait_until(lambda: shop.provision("provisioned", 1)["Status"] == "READY", 10)

    # A worker that was stopped during an update has the new image too.
    cluster.operate("node", "stop", "worker-1")
    update("third")
    cluster.operate("node", "stop", "worker-0")
    cluster.operate("node", "start", "worker-1")
    marks, deadline = [], time.time() + 60
    while len(marks) < 30 and time.time() < deadline:
        replies = in_parallel(lambda name: shop.invoke(name, 0.1), names * 2, 6)
        marks += [reply.result for reply in replies if reply.outcome == 200]
    assert set(marks) == {"third"}
