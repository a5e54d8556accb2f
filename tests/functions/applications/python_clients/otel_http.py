import os

import otel
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter

sell = otel.start(OTLPSpanExporter(endpoint=f"{os.environ['COLLECTOR']}/v1/traces"))
