// Writes "first", then does what the event or the URL's query says, and then writes "last". So does ../go/streaming.
import { existsSync, writeFileSync } from "node:fs";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

async function* rest(options) {
  if (options.hold) {
    writeFileSync(`/tmp/${options.hold}`, "");
    while (existsSync(`/tmp/${options.hold}`)) await sleep(20);
  }
  for (let count = 0; count < options.megabytes; count++) yield Buffer.alloc(2 ** 20, count);
  if (options.fail === "throw") throw new RangeError("sold out");
  if (options.fail === "exit") process.exit(1);
  if (options.fail === "hang") await sleep(3_600_000);
  yield "last";
}

export const handler = awslambda.streamifyResponse(async (event, stream) => {
  const options = event.queryStringParameters ?? event;
  if (options.fail === "early") throw new RangeError("sold out");
  if (event.rawPath) {
    const prelude = { statusCode: 201, headers: { "content-type": "text/event-stream" }, cookies: ["a=1"] };
    stream = awslambda.HttpResponseStream.from(stream, prelude);
  }
  stream.write("first");
  await pipeline(Readable.from(rest(options)), stream);
  if (options.fail === "late") throw new RangeError("sold out");
  console.log("finished");
});
