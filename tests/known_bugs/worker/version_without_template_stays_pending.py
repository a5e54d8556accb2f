"""A tenant publishes 45 SnapStart versions on a worker whose limit on open files is 4,096."""
from _worker import *
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
with small_cluster(1) as c:
    t = c.tenant("t")
    for n in range(45):
        t.create(f"f{n}", HELLO, Publish=True, SnapStart={"ApplyOn": "PublishedVersions"})
        state = lambda: t.must("GET", f"/2015-03-31/functions/f{n}/configuration?Qualifier=1")["State"]
        if not until(lambda: state() != "Pending", 40): verdict(True, f"version {n + 1} is Pending after 40 s")
    verdict(False, "no version stayed Pending")
