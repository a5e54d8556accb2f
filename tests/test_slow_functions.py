"""Functions that are slow to initialize or slow to die."""

from harness import SAMPLE, eventually, scenes, zip_of

HANDLER = """
import time, uuid
time.sleep({init_s})
SANDBOX, heap = uuid.uuid4().hex, []
print("initialized", SANDBOX, flush=True)

def handler(event, context):
    heap.append(b"x" * (event.get("heap_mb", 0) << 20))
    time.sleep(event.get("sleep_s", 0))
    return SANDBOX
"""


def deploy(tenant, init_s=0, **settings):
    tenant.deploy(code=zip_of({"index.py": HANDLER.format(init_s=init_s)}), **settings)


def test_an_init_may_take_over_ten_seconds_if_the_timeout_allows(tenant):
    deploy(tenant, init_s=11, Timeout=60)
    assert tenant.invoke().result


def test_a_sandbox_that_timed_out_is_replaced_before_the_next_invoke_asks(tenant):
    """The init and the handler together take longer than the timeout, so only a warm sandbox can succeed."""
    deploy(tenant, init_s=2, Timeout=3)

    def warm_sandbox():
        return "FunctionError" not in (answer := tenant.invoke()).response and answer.result

    def logged():
        return tenant.cli("logs", "sample").stdout

    for scene in scenes(tenant.cluster):
        first = eventually(warm_sandbox)
        before = eventually(lambda first=first: first in (log := logged()) and log.count("initialized"))
        overrun = scene.watch(tenant.invoke, event={"sleep_s": 60})
    assert overrun.error["errorType"] == "Sandbox.Timedout", overrun.error
    eventually(lambda: logged().count("initialized") > before)

    assert tenant.invoke(event={"sleep_s": 1.5}).result != first


def test_a_timeout_with_a_large_heap_does_not_give_the_next_caller_a_429(tenant, client):
    deploy(tenant, Timeout=4, MemorySize=3008)
    client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=1)

    for _ in range(2):
        for scene in scenes(tenant.cluster):
            overrun = scene.watch(tenant.invoke, event={"heap_mb": 2048, "sleep_s": 60})
            assert tenant.invoke().result
        assert overrun.error["errorType"] == "Sandbox.Timedout", overrun.error
