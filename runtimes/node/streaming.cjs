// Runs a handler that `awslambda.streamifyResponse` has marked. It is loaded only for such handlers.
"use strict";

const { Writable } = require("node:stream");
const { finished } = require("node:stream/promises");

const MAX_CHUNK_BYTES = 64 * 1024;

/**
 * Returns a promise of the bytes that have not been sent, once the handler has returned and its stream has ended.
 * `caller` has `sendContentType` and `sendChunk`, which block while the client is behind. Unless it `takesStream`, the
 * whole response is collected, and its content type is sent last, which tells it from a result.
 */
module.exports = async function runStreamingHandler(handler, event, context, caller) {
  const collected = [];
  let [hasWritten, collectedType] = [false, ""];
  const stream = new Writable({
    write(chunk, encoding, done) {
      hasWritten = true;
      if (!caller.takesStream) collected.push(Buffer.from(chunk));
      for (let at = 0; caller.takesStream && at < chunk.length; at += MAX_CHUNK_BYTES) {
        caller.sendChunk(chunk.subarray(at, at + MAX_CHUNK_BYTES));
      }
      done();
    },
  });
  // Lambda's stream takes any value, and sends it as JSON.
  const write = stream.write.bind(stream);
  stream.write = (chunk, ...rest) =>
    write(typeof chunk === "string" || chunk instanceof Uint8Array ? chunk : JSON.stringify(chunk), ...rest);
  stream.setContentType = (contentType) => {
    if (hasWritten) throw new Error("The content type can't be set after the first write");
    if (caller.takesStream) caller.sendContentType(String(contentType));
    else collectedType = String(contentType);
  };
  try {
    await Promise.all([handler(event, stream, context), finished(stream)]);
    if (!caller.takesStream) caller.sendContentType(collectedType);
    return Buffer.concat(collected);
  } finally {
    stream.destroy();
  }
};
