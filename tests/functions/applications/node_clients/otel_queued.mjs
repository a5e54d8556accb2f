import { trace } from "@opentelemetry/api";
import { OTLPTraceExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { BasicTracerProvider, BatchSpanProcessor } from "@opentelemetry/sdk-trace-base";

const exporter = new OTLPTraceExporter({ url: `${process.env.COLLECTOR}/v1/traces` });
const spanProcessors = [new BatchSpanProcessor(exporter, { scheduledDelayMillis: 600_000 })];
const provider = new BasicTracerProvider({ spanProcessors });
trace.setGlobalTracerProvider(provider);

export async function sell() {
  const isPriming = "LANTERNFISH_PRIMING" in process.env;
  const span = trace.getTracer("shop").startSpan(isPriming ? "span-of-priming" : "sale");
  span.end();
  if (!isPriming) await provider.forceFlush();
  return span.spanContext().traceId;
}
