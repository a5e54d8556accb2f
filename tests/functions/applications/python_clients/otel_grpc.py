import os

import otel
from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter

sell = otel.start(OTLPSpanExporter(endpoint=f"http://{os.environ['SERVICES']}:4317"))
