// Sends the query's number of megabytes, or else one small chunk now and another a little later.
const { setTimeout: sleep } = require("node:timers/promises");

const MEGABYTE = Buffer.alloc(2 ** 20);

exports.handler = awslambda.streamifyResponse(async (event, stream) => {
  const megabytes = Number(event.rawQueryString);
  stream.write("first");
  if (!megabytes) await sleep(5);
  for (let count = 0; count < megabytes; count++) stream.write(MEGABYTE);
  stream.end("last");
});
