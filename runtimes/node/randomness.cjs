// Keeps clones from repeating one another's random values. journal/repeated-ids.md has the reasons for these rules.
//
// Node's own generators are reseeded in each clone, but libraries also keep what they have drawn from them. So every
// draw during init is recorded. A pool of bytes that were fetched ahead is refilled in each clone, code that is known to
// keep other random state prevents cloning, and any other code is named in a warning unless it is known to be safe.
"use strict";

const crypto = require("node:crypto");
const { readFileSync } = require("node:fs");
const { fileURLToPath } = require("node:url");
const vm = require("node:vm");

// These are taken before they are wrapped, here or by the function's code.
const { createHash, randomInt, randomUUID, randomFillSync } = crypto;

// How many values Node makes from each batch of random bytes that it fetches.
const [UUIDS_PER_BATCH, INTEGERS_PER_BATCH] = [128, 1024];
// Anything smaller may be a key, and anything larger is data. Neither may change in a clone.
const [MIN_POOL_BYTES, MAX_POOL_BYTES] = [128, 128 << 10];
// Code that keeps more buffers than this is making a table of data.
const MAX_POOLS_PER_SITE = 8;
// The part of an ObjectId that stands for its process. It is too short for a key, so it is refilled like a pool.
const PROCESS_ID_BYTES = 5;
// `randomBytes` is how keys and data are made, so its result is a pool only at the size that `uid/secure` fetches.
const UID_BATCH_BYTES = 4096;
// A stack trace takes microseconds, so a loop that draws more often than this is only sampled.
const MAX_DRAWS_TRACED = 2000;
const SAMPLING_INTERVAL = 1009;
const MAX_FRAMES = 6;

// Code is recognized by the source around its call, in a way that survives bundling and minifying.
const SOURCE_WINDOW = { before: 100, after: 900 };
const UNSAFE_CODE = [
  { name: "hyperid", source: /\.uuid\s*=[^]*\.startFrom/ },
  // Its first batch holds one ID. Later ones hold many, in a string, which can't be refilled.
  { name: "nanoid", source: /getRandomValues\(\w+\.subarray\([^]*Wrong ID size/, minDraws: 2 },
  { name: "uuid's v1 or v6", file: /node_modules\/uuid\/.*\bv[16]\.js$/ },
];
// An ObjectId's counter may start anywhere, because the bytes that stand for the process differ.
const SAFE_SOURCE = /\.index\s*=\s*Math\.floor\(Math\.random\(\)\s*\*/;
// These keep nothing but pools, and hand what they draw to their caller.
const ID_PACKAGES = anyOf("uuid uuidv7 nanoid ulid @lukeed/csprng randombytes uid-safe random-bytes @smithy/uuid");
// What these draw during init is used at once, or only has to be unique within the process.
const SAFE_PACKAGES = anyOf(`@aws-sdk/.* @smithy/.* @aws-lambda-powertools/.* @opentelemetry/.* @sentry/.* dd-trace stripe
  axios form-data express-session bcrypt bcryptjs argon2 cuid @paralleldrive/cuid2 bignumber.js core-js`);

/** By call stack: `{ frames, count, pools }`. `pools` is set if the buffers have the shape of one. */
const draws = new Map();
let isRecording = false;
let pools = [];

function anyOf(names) {
  return new RegExp(`^(${names.split(/\s+/).join("|")})$`);
}

/** Starts to record draws. This must come before the function's code, which may keep references to these functions. */
exports.record = function () {
  isRecording = true;
  const webCrypto = Object.getPrototypeOf(crypto.webcrypto);
  watch(crypto, "randomBytes", (buffer) => [PROCESS_ID_BYTES, UID_BATCH_BYTES].includes(buffer?.length));
  watch(crypto, "randomFillSync", isFilledPool);
  watch(webCrypto, "getRandomValues", isFilledPool);
  for (const name of ["randomFill", "randomInt", "randomUUID"]) watch(crypto, name);
  watch(webCrypto, "randomUUID");
  watch(Math, "random");
};

function isFilledPool(buffer, [, offset]) {
  const size = buffer.byteLength;
  // Keys are bytes. Words are a batch of numbers, or the state of a generator.
  const isBatch = size >= MIN_POOL_BYTES || (buffer instanceof Uint32Array && buffer.length > 1);
  return offset === undefined && size <= MAX_POOL_BYTES && (isBatch || size === PROCESS_ID_BYTES);
}

function watch(owner, name, isPool) {
  const original = owner[name];
  let count = 0;
  const { [name]: watched } = {
    [name]() {
      const result = Reflect.apply(original, this, arguments);
      if (!isRecording) return result;
      const pool = isPool?.(result, arguments) ? result : undefined;
      if (pool || ++count <= MAX_DRAWS_TRACED || count % SAMPLING_INTERVAL === 0) noteDraw(callersOf(watched), pool);
      return result;
    },
  };
  owner[name] = Object.defineProperty(watched, "length", { value: original.length });
}

function noteDraw(frames, pool) {
  if (frames.length === 0) return;
  const key = [Boolean(pool), ...frames.map(({ site }) => site)].join();
  if (!draws.has(key)) draws.set(key, { frames, count: 0, pools: pool && [] });
  const draw = draws.get(key);
  draw.count++;
  if (pool && draw.pools.at(-1)?.buffer.deref() === pool) draw.pools.pop();
  if (pool) draw.pools.push({ buffer: new WeakRef(pool), digest: digestOf(pool) });
}

function digestOf(buffer) {
  return createHash("sha256").update(ArrayBuffer.isView(buffer) ? buffer : new Uint8Array(buffer)).digest("hex");
}

/** The nearest frames of the function's code, up to the module that is being loaded. */
function callersOf(callee) {
  const { prepareStackTrace, stackTraceLimit } = Error;
  const trace = {};
  // Unlike an assignment, `Reflect.set` does not throw if the function has frozen `Error`.
  Reflect.set(Error, "prepareStackTrace", (_, calls) => calls);
  Reflect.set(Error, "stackTraceLimit", MAX_FRAMES);
  Error.captureStackTrace(trace, callee);
  const { stack } = trace;
  Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  if (!Array.isArray(stack)) return [{ file: "code with no stack trace", site: "" }];

  const frames = [];
  for (const call of stack) {
    const name = call.getFileName() ?? "";
    if (name.startsWith("node:internal/modules/")) break;
    if (!name || name.startsWith("node:") || name === __filename) continue;
    const [file, position] = [name.startsWith("file:///") ? fileURLToPath(name) : name, call.getPosition()];
    frames.push({ file, position, line: call.getLineNumber(), site: `${file}@${position}` });
  }
  return frames;
}

/**
 * Chooses the pools that clones will refill. Returns `{ reason }` if cloning is not safe, or else `{ suspects }`, the
 * code to warn of. Garbage must have been collected, because a buffer that was not kept has become something else.
 */
exports.review = function () {
  const poolsBySite = new Map();
  const drawsBySite = new Map();
  for (const { frames, count, pools = [] } of draws.values()) {
    const [{ site }] = frames;
    drawsBySite.set(site, (drawsBySite.get(site) ?? 0) + count);
    if (!poolsBySite.has(site)) poolsBySite.set(site, new Set());
    for (const { buffer, digest } of pools) {
      const kept = buffer.deref();
      if (kept?.byteLength && digestOf(kept) === digest) poolsBySite.get(site).add(kept);
    }
  }
  for (const kept of poolsBySite.values()) if (kept.size > MAX_POOLS_PER_SITE) kept.clear();
  pools = [...poolsBySite.values()].flatMap((kept) => [...kept]);

  const sourceAround = sourceReader();
  const suspects = new Set();
  for (const draw of draws.values()) {
    const [nearest] = draw.frames;
    const unsafe = UNSAFE_CODE.find(
      ({ file, source, minDraws = 1 }) =>
        drawsBySite.get(nearest.site) >= minDraws &&
        draw.frames.slice(0, 3).some((frame) => file?.test(frame.file) || source?.test(sourceAround(frame))),
    );
    if (unsafe) return { reason: `it used ${unsafe.name} during init, whose IDs would repeat in every clone` };
    const isRefilled = draw.pools && poolsBySite.get(nearest.site).size > 0;
    const isSafe = isRefilled || SAFE_SOURCE.test(sourceAround(nearest).slice(0, 2 * SOURCE_WINDOW.before));
    const suspect = !isSafe && findSuspect(draw.frames);
    if (suspect) suspects.add(suspect);
  }
  return { suspects: [...suspects].join(", ") };
};

/** Returns a package's name, or a line of the function's own code, or nothing if the draw is known to be safe. */
function findSuspect(frames) {
  const packages = frames.map(({ file }) => /.*node_modules\/((?:@[^/]+\/)?[^/]+)/.exec(file)?.[1]);
  const [{ file, line }] = frames;
  if (!packages[0]) return file.replace(`${process.env.LAMBDA_TASK_ROOT}/`, "") + (line ? `:${line}` : "");
  const user = packages.find((name) => !ID_PACKAGES.test(name));
  return SAFE_PACKAGES.test(user) ? undefined : user;
}

/** Returns a function that gives the source around a frame's call, and reads each file once. */
function sourceReader() {
  const sources = new Map();
  return ({ file, position }) => {
    try {
      if (!sources.has(file)) sources.set(file, readFileSync(file, "utf8"));
    } catch {
      return ""; // The code was generated.
    }
    return sources.get(file).slice(Math.max(0, position - SOURCE_WINDOW.before), position + SOURCE_WINDOW.after);
  };
}

exports.stopRecording = () => (isRecording = false);

/** Called in each clone, once OpenSSL has been reseeded. */
exports.renew = function (isBeforeImport) {
  randomFillSync(mathRandomState);
  if (isBeforeImport) return;
  // This uses up the bytes that Node has fetched ahead, so that the next value comes from a new batch.
  for (let count = 0; count < UUIDS_PER_BATCH; count++) randomUUID();
  for (let count = 0; count < INTEGERS_PER_BATCH; count++) randomInt(2);
  // A pool whose memory has been transferred is empty.
  for (const pool of pools) if (pool.byteLength) randomFillSync(pool);
};

/**
 * V8 has no public way to reseed `Math.random`, so it is replaced before any code can keep a reference to it. The
 * generator is sfc32, from Chris Doty-Humphrey's PractRand. This is also compiled in each `vm` context, so it may use
 * nothing else from this file.
 */
function replaceMathRandom(state) {
  function nextWord() {
    const word = (state[0] + state[1] + state[3]++) | 0;
    state[0] = state[1] ^ (state[1] >>> 9);
    state[1] = state[2] + (state[2] << 3);
    state[2] = ((state[2] << 21) | (state[2] >>> 11)) + word;
    return word;
  }
  // A context may have been given another `Math`, which is left alone.
  if (typeof Math === "undefined" || !(Math?.random instanceof nextWord.constructor)) return;
  Math.random = { random: () => ((nextWord() >>> 5) * 2 ** 26 + (nextWord() >>> 6)) / 2 ** 53 }.random;
}

/** All contexts draw from one state, so reseeding that covers those made in the template too. */
function replaceMathRandomInNewContexts() {
  const { createContext } = vm;
  const { runInContext } = vm.Script.prototype;
  const replacer = new vm.Script(`"use strict"; (${replaceMathRandom})`);
  const prepared = new WeakSet();
  function prepare(context) {
    if (prepared.has(context) || !vm.isContext(context)) return context;
    prepared.add(context);
    runInContext.call(replacer, context)(mathRandomState);
    return context;
  }
  vm.createContext = (...options) => prepare(createContext(...options));
  // `runInNewContext` makes its context without the exported function.
  vm.Script.prototype.runInContext = function (context, options) {
    return runInContext.call(this, prepare(context), options);
  };
}

const mathRandomState = randomFillSync(new Int32Array(4));
replaceMathRandom(mathRandomState);
replaceMathRandomInNewContexts();
