"""A SnapStart version whose template is slow to build, or can't be built, does no worse than an ordinary version."""

import time

from harness import SAMPLE, Hold, at_once, eventually, zip_of
from harness.code import SAMPLES

FIRST = SAMPLE | {"Qualifier": "1"}


def publish(tenant, setup, **settings):
    """The sample function, which also runs `setup` at import."""
    code = zip_of({"index.py": (SAMPLES / "python/index.py").read_text() + "\n" + setup})
    tenant.deploy(code=code, SnapStart={"ApplyOn": "PublishedVersions"}, Publish=True, **settings)


def log(tenant):
    return tenant.cli("logs", "sample").stdout


def test_invokes_do_not_wait_for_a_slow_hook(tenant):
    hook = "import snapshot_restore_py as hooks\nhooks.register_before_snapshot(time.sleep, 1000)"
    publish(tenant, f"import time\n{hook}\nprint('imported', flush=True)", Timeout=60)
    eventually(lambda: "imported" in log(tenant))

    began = time.monotonic()
    assert all(at_once(4, lambda _: tenant.invoke("sample:1").result))
    assert time.monotonic() - began < 30, "they waited for the template's init to time out"


def test_traffic_does_not_build_a_template_that_is_known_to_fail(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()

    def failures():
        return cluster.metric("worker", "lanternfish_sandbox_start_failures_total")

    publish(tenant, "import threading\nthreading.Thread(target=threading.Event().wait, daemon=True).start()")
    eventually(lambda: tenant.client.get_function_configuration(**FIRST)["State"] != "Pending")
    eventually(lambda: "can't be cloned" in log(tenant))

    with Hold() as hold:

        def run_or_release(index):
            if index > 0:
                return tenant.invoke("sample:1", hold.event).result
            eventually(lambda: hold.runs == 4)
            return hold.release() or True

        before = failures()
        assert all(at_once(5, run_or_release))

    assert failures() == before


def test_a_failed_build_is_tried_again_without_any_invoke(tenant):
    outage = f"import time\nif time.time() < {time.time() + 5}: raise OSError('the database is down')"
    publish(tenant, f"{outage}\nprint('imported', flush=True)")

    eventually(lambda: "imported" in log(tenant))
