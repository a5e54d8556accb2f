import ddtrace.auto  # noqa: F401
from ddtrace.trace import tracer

tracer.trace("import-of-datadog").finish()


def sell(context):
    with tracer.trace("sale") as span:
        span.set_tag("id", id := f"{span.trace_id:032x}")
    return id
