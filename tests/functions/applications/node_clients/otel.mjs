import { OTLPTraceExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { BasicTracerProvider, BatchSpanProcessor } from "@opentelemetry/sdk-trace-base";

const exporter = new OTLPTraceExporter({ url: `${process.env.COLLECTOR}/v1/traces` });
const spanProcessors = [new BatchSpanProcessor(exporter, { scheduledDelayMillis: 50 })];
const provider = new BasicTracerProvider({ spanProcessors });

export async function sell() {
  const span = provider.getTracer("shop").startSpan("sale");
  span.end();
  return span.spanContext().traceId;
}

await sell();
await provider.forceFlush();
