import datadog from "dd-trace";

const tracer = datadog.init();

export const draw = () => ({ trace: tracer.startSpan("checkout").context().toTraceId() });
