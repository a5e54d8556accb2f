import os

from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor


def start(exporter):
    """Returns a function that records a span, once one of the import has been queued."""
    provider = TracerProvider()
    provider.add_span_processor(BatchSpanProcessor(exporter, schedule_delay_millis=500))
    tracer = provider.get_tracer("shop")
    tracer.start_span(f"import-of-{os.environ['SETUP']}").end()

    def sell(context):
        with tracer.start_as_current_span("sale") as span:
            span.set_attribute("id", id := f"{span.get_span_context().trace_id:032x}")
        return id

    return sell
