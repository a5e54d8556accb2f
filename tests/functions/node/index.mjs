// The twin of ../python/index.py.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

if (process.env.INIT === "crash") throw new Error("init went wrong");
if (process.env.INIT === "hang") await sleep(3_600_000);

const sandbox = randomUUID();
process.env.LANTERNFISH_ACCEPTED_DRAWS = "index.mjs"; // Clones share that name.
let runs = 0;

export async function handler(event, context) {
  runs += 1;
  if ("print" in event) console.log(event.print);
  await sleep(event.sleep_ms ?? 0);
  if ("throw" in event) throw new RangeError(event.throw);
  if ("exit" in event) process.exit(event.exit);
  const hoard = [];
  while ("hoard" in event) hoard.push(Buffer.alloc(2 ** 24, 1));
  return {
    sandbox,
    runs,
    echo: event.echo ?? null,
    pad: "x".repeat(event.pad ?? 0),
    greeting: process.env.GREETING ?? "",
    request_id: context.awsRequestId,
    arn: context.invokedFunctionArn,
    name: context.functionName,
    version: context.functionVersion,
    memory_mb: Number(context.memoryLimitInMB),
    remaining_ms: context.getRemainingTimeInMillis(),
  };
}
