// Exercises what a cloned Node process could get wrong. The event names one of the exported checks.
"use strict";

const assert = require("node:assert");
const { execFile } = require("node:child_process");
const crypto = require("node:crypto");
const dns = require("node:dns/promises");
const { once } = require("node:events");
const fs = require("node:fs");
const http = require("node:http");
const { Duplex } = require("node:stream");
const { setTimeout: sleep } = require("node:timers/promises");
const tls = require("node:tls");
const { promisify } = require("node:util");
const v8 = require("node:v8");
const vm = require("node:vm");
const { Worker } = require("node:worker_threads");
const zlib = require("node:zlib");

const importId = crypto.randomUUID();
const savedRandom = Math.random;
const contextRandom = vm.runInNewContext("Math.random");
// A WebAssembly module that exports `add(a, b)`.
const ADDER = Buffer.from("0061736d0100000001070160027f7f017f030201000707010361646400000a09010700200020016a0b", "hex");

/** Each of these depends on another thread, or on one of the event loop's descriptors. */
const HEALTH = {
  timers: () => Promise.all([sleep(2), new Promise(setImmediate), new Promise(process.nextTick)]),
  async files() {
    await fs.promises.writeFile("/tmp/file", "saved");
    assert.equal(await fs.promises.readFile("/tmp/file", "utf8"), "saved");
  },
  dns: async () => assert.equal((await dns.lookup("localhost", 4)).address, "127.0.0.1"),
  async crypto() {
    const inputs = ["password", "salt", 100, 16, "sha256"];
    const keys = await Promise.all(Array.from({ length: 8 }, () => promisify(crypto.pbkdf2)(...inputs)));
    for (const key of keys) assert.deepEqual(key, crypto.pbkdf2Sync(...inputs));
  },
  zlib: async () => assert.equal(zlib.gunzipSync(await promisify(zlib.gzip)("packed")), "packed"),
  async fetch() {
    const server = http.createServer((_, response) => response.setHeader("connection", "close").end("served"));
    await once(server.listen(0, "127.0.0.1"), "listening");
    assert.equal(await (await fetch(`http://127.0.0.1:${server.address().port}`)).text(), "served");
    await once(server.close(), "close");
  },
  childProcess: async () => assert.equal((await promisify(execFile)("echo", ["child"])).stdout, "child\n"),
  async worker() {
    const worker = new Worker("require('worker_threads').parentPort.postMessage(42)", { eval: true });
    assert.deepEqual(await Promise.all([once(worker, "message"), once(worker, "exit")]), [[42], [0]]);
  },
  async signals() {
    const keepAlive = setInterval(() => {}, 1000);
    await Promise.all([once(process, "SIGUSR2"), process.kill(process.pid, "SIGUSR2")]);
    clearInterval(keepAlive);
  },
  webAssembly: async () => assert.equal((await WebAssembly.instantiate(ADDER)).instance.exports.add(2, 3), 5),
  dynamicImport: async () => assert.equal((await import("data:text/javascript,export default 7")).default, 7),
  async majorCollections() {
    const profiler = new v8.GCProfiler();
    profiler.start();
    const kept = [];
    for (let round = 0; round < 150; round++) {
      kept[round % 8] = Array.from({ length: 20000 }, (_, index) => ({ index, text: "a" + index }));
    }
    assert(profiler.stop().statistics.some(({ gcType }) => gcType === "MarkSweepCompact"));
  },
};

/** The random field of a TLS ClientHello. */
function tlsRandom() {
  return new Promise((resolve) => {
    const write = (hello) => resolve(hello.toString("hex", 11, 43));
    tls.connect({ socket: new Duplex({ read() {}, write }) });
  });
}

function draw() {
  return {
    mathRandom: Math.random(),
    savedMathRandom: savedRandom(),
    contextMadeAtImport: contextRandom(),
    uuid: crypto.randomUUID(),
    webUuid: crypto.webcrypto.randomUUID(),
    integer: crypto.randomInt(2 ** 47),
    bytes: crypto.randomBytes(16).toString("hex"),
    values: crypto.getRandomValues(Buffer.alloc(16)).toString("hex"),
    ecdhKey: crypto.createECDH("prime256v1").generateKeys("hex"),
  };
}

const CHECKS = {
  kind: () => process.env.AWS_LAMBDA_INITIALIZATION_TYPE,
  // Exiting joins every thread.
  exit: () => process.exit(3),
  async health() {
    for (const check of Object.values(HEALTH)) await check();
    return { importId, passed: Object.keys(HEALTH).length };
  },
  async quickHealth() {
    await Promise.all([HEALTH.timers(), HEALTH.crypto(), HEALTH.webAssembly()]);
    return importId;
  },
  /** `unique` must differ between any two sandboxes. */
  async randomness(context) {
    assert.equal(process.pid, fs.readlinkSync("/proc/self"));
    assert.equal(context.logStreamName, process.env.AWS_LAMBDA_LOG_STREAM_NAME);
    const unique = { ...draw(), tls: await tlsRandom(), logStream: context.logStreamName };
    unique.bytesFromPool = (await promisify(crypto.randomBytes)(16)).toString("hex");
    unique.newContext = vm.runInNewContext("Math.random()");
    unique.createdContext = vm.compileFunction("return Math.random()", [], { parsingContext: vm.createContext() })();
    return { importId, unique };
  },
};

// The template uses every generator and every helper thread first, so that clones inherit their state.
process.env.LANTERNFISH_ACCEPTED_DRAWS = "*";
draw();
globalThis.lanternfish.registerBeforeSnapshot(async () => {
  await Promise.all(Array.from({ length: 8 }, () => promisify(crypto.randomBytes)(16)));
  for (const name of ["files", "dns", "fetch", "childProcess", "worker", "signals", "webAssembly"]) await HEALTH[name]();
});

exports.handler = async ({ check, sleepMs = 0 }, context) => {
  await sleep(sleepMs);
  return CHECKS[check](context);
};
