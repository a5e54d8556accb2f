// Accepts telemetry of any format over HTTP, HTTPS and gRPC, and tells how many requests have held a given text.
//
// Usage: collector.cjs CERTIFICATE KEY. `GET /count/TEXT` on the HTTP port gives that number.
// It serves until its standard input closes.
"use strict";

const { readFileSync } = require("node:fs");
const http = require("node:http");
const http2 = require("node:http2");
const https = require("node:https");
const { buffer } = require("node:stream/consumers");
const { gunzipSync, brotliDecompressSync } = require("node:zlib");

const [HTTP_PORT, HTTPS_PORT, GRPC_PORT] = [4318, 443, 4317];
const keepAliveTimeout = 600_000;
const [cert, key] = process.argv.slice(2).map((file) => readFileSync(file));
const DECODERS = { gzip: gunzipSync, br: brotliDecompressSync };
const EMPTY_GRPC_MESSAGE = Buffer.alloc(5);
const bodies = [];

async function keepBody(request) {
  // A client that is killed in the middle of a request has delivered nothing.
  const body = await buffer(request).catch(() => null);
  if (body) bodies.push(DECODERS[request.headers["content-encoding"]]?.(body) ?? body);
}

async function serveWeb(request, response) {
  await keepBody(request);
  const text = /^\/count\/(.+)/.exec(request.url)?.[1];
  response.setHeader("Content-Type", "application/json");
  response.end(JSON.stringify(text ? bodies.filter((body) => body.includes(text)).length : {}));
}

const web = http.createServer({ keepAliveTimeout }, serveWeb);
const secureWeb = https.createServer({ keepAliveTimeout, cert, key }, serveWeb);

const grpc = http2.createServer(async (request, response) => {
  await keepBody(request);
  response.setHeader("Content-Type", "application/grpc");
  response.addTrailers({ "grpc-status": 0 });
  response.end(EMPTY_GRPC_MESSAGE);
});

web.listen(HTTP_PORT, () => secureWeb.listen(HTTPS_PORT, () => grpc.listen(GRPC_PORT, () => console.log("serving"))));
process.stdin.resume().on("end", () => process.exit());
