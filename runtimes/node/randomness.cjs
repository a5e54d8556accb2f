// Keeps clones from repeating one another's random values. journal/repeated-ids.md has the reasons for these rules.
//
// Node's own generators are reseeded in each clone, but libraries also keep what they have drawn from them. So every
// draw during init is recorded. A known library's pool of bytes that were fetched ahead is refilled in each clone, code that
// is known to keep other random state prevents cloning, and any other code is named in a warning unless it is known to be
// safe. A buffer of unknown code is never changed, because it may be a key.
"use strict";

const crypto = require("node:crypto");
const vm = require("node:vm");
const { framesBelow, lineOf, matcher, packageOf } = require("./callers.cjs");

// These are taken before they are wrapped, here or by the function's code.
const { randomInt, randomUUID, randomFillSync } = crypto;

// How many values Node makes from each batch of random bytes that it fetches.
const [UUIDS_PER_BATCH, INTEGERS_PER_BATCH] = [128, 1024];
// A stack trace takes microseconds, so a loop that draws more often than this is only sampled.
const MAX_DRAWS_TRACED = 2000;
const SAMPLING_INTERVAL = 1009;
const MAX_FRAMES = 6;

// Code is recognized by the source `before` and `after` one of the calls that led to a draw, in a way that survives
// bundling and minifying. `size` is that of the buffer which was drawn.
const UUID_POOL = { size: 256, before: /\.length\s*-\s*16\b[^]{0,60}$/, after: /^[^]{0,100}\+=\s*16\b/ };
const TAKES_FROM_UUID_POOL = { before: /\.length\s*-\s*16\b[^]{0,160}$/, after: /^slice\([^]{0,40}\+=\s*16\b/ };
const POOLS = {
  "bson's ID of the process": { size: 5, after: /^[^]{0,80}(PROCESS_UNIQUE|\[4\]\s*=\s*[\w$]+\[0\])/ },
  "the same from bson 7": { size: 5, before: /PROCESS_UNIQUE\s*(\?\?)?=\s*[\w$.]+$/ },
  "dd-trace": { size: 65536, after: /^[^]{0,80}\+\s*1\)\s*%\s*8192\b/ },
  nanoid: {
    before: /\.length\s*<[^]{0,60}Buffer\.allocUnsafe\([\w$]+\s*\*[^]{0,80}$/,
    after: /^[^]{0,120}\+\s*[\w$]+\s*>\s*[\w$]+\.length/,
  },
  "uid/secure": { size: 4096, after: /^[^]{0,80}\[[\w$]+\[[\w$]+\+\+\]\]/ },
  uuid: UUID_POOL,
  uuidv7: { size: 32, before: /\.cursor\s*>=\s*this\.buffer\.length[^]{0,40}$/ },
};
const UNSAFE_CODE = [
  { name: "bson 1, as in Mongoose 5,", before: /\.index\s*=\s*~~\(Math\.$/ },
  { name: "hyperid", after: /\.uuid\s*=[^]*\.startFrom/ },
  { name: "hyperid", before: /\.uuid\s*=[^]{0,100}$/, after: /\.startFrom/ },
  // Its first batch holds one ID. Later ones hold many, in a string, which can't be refilled.
  { name: "nanoid", after: /^getRandomValues\(\w+\.subarray\([^]*Wrong ID size/, minDraws: 2 },
  // These keep a node ID, which they take from the pool.
  { name: "uuid's v1 or v6", calls: TAKES_FROM_UUID_POOL, after: /^[^]{0,500}(\.nsecs|\[0\]\s*\|=?\s*(0x0)?1\b)/ },
];
// An ObjectId's counter may start anywhere, because the bytes that stand for the process differ.
const SAFE_CODE = { before: /\bindex\s*=\s*Math\.floor\(Math\.$/, after: /^random\(\)\s*\*\s*(0xffffff|0x1000000|1677721[56])\b/ };
// These keep nothing but pools, and hand what they draw to their caller.
const ID_PACKAGES = anyOf("uuid uuidv7 nanoid ulid @lukeed/csprng randombytes uid-safe random-bytes @smithy/uuid");
// What these draw during init is used at once, or only has to be unique within the process.
const SAFE_PACKAGES = anyOf(`@aws-sdk/.* @smithy/.* @aws-lambda-powertools/.* @opentelemetry/.* @sentry/.* dd-trace stripe
  axios avvio form-data express-session bcrypt bcryptjs argon2 cuid @paralleldrive/cuid2 bignumber.js core-js`);

/** By call stack and size: `{ frames, count, pool }`. `pool` is one of `POOLS`, if the draw filled one. */
const draws = new Map();
/** Weak references to the buffers that clones refill. */
const pools = [];
const kindOfPool = new WeakMap();
let isRecording = false;

function anyOf(names) {
  return new RegExp(`^(${names.split(/\s+/).join("|")})$`);
}

/** Starts to record draws. This must come before the function's code, which may keep references to these functions. */
exports.record = function () {
  isRecording = true;
  const webCrypto = Object.getPrototypeOf(crypto.webcrypto);
  for (const name of ["randomBytes", "randomFill", "randomFillSync", "randomInt", "randomUUID"]) watch(crypto, name);
  for (const name of ["getRandomValues", "randomUUID"]) watch(webCrypto, name);
  watch(Math, "random");
};

function watch(owner, name) {
  const original = owner[name];
  const { enumerable } = Object.getOwnPropertyDescriptor(owner, name) ?? {};
  const counts = new Map();
  const { [name]: watched } = {
    [name]() {
      const result = Reflect.apply(original, this, arguments);
      if (!isRecording) return result;
      // Each size is counted apart, so that a loop of other draws does not hide the one that fills a pool.
      const count = (counts.get(result?.byteLength) ?? 0) + 1;
      counts.set(result?.byteLength, count);
      if (count <= MAX_DRAWS_TRACED || count % SAMPLING_INTERVAL === 0) noteDraw(callersOf(watched), result);
      return result;
    },
  };
  Object.defineProperty(watched, "length", { value: original.length });
  Object.defineProperty(owner, name, { value: watched, enumerable, writable: true, configurable: true });
}

function noteDraw(frames, result) {
  if (frames.length === 0) return;
  const size = ArrayBuffer.isView(result) ? result.byteLength : undefined;
  const key = [size, ...frames.map(({ site }) => site)].join();
  if (!draws.has(key)) {
    const fills = (pool) => size === (pool.size ?? size) && frames.slice(0, pool.size ? 3 : 1).some(matcher(pool));
    draws.set(key, { frames, count: 0, pool: size && (kindOfPool.get(result) ?? Object.values(POOLS).find(fills)) });
  }
  const draw = draws.get(key);
  draw.count++;
  if (!draw.pool) return;
  // Taking bytes from a pool that is already full is no draw, but it shows which of uuid's functions are used.
  if (draw.pool === UUID_POOL && !Object.hasOwn(result, "slice")) watch(result, "slice");
  if (!kindOfPool.has(result)) pools.push(new WeakRef(result));
  kindOfPool.set(result, draw.pool);
}

const callersOf = (callee) => framesBelow(callee, MAX_FRAMES).filter(({ isBuiltIn }) => !isBuiltIn);

/** Returns `{ reason }` if cloning is not safe, or else `{ suspects }`, the code to warn of. */
exports.review = function () {
  const drawsBySite = new Map();
  for (const { frames, count } of draws.values()) {
    drawsBySite.set(frames[0].site, (drawsBySite.get(frames[0].site) ?? 0) + count);
  }
  const suspects = new Set();
  for (const { frames, pool } of draws.values()) {
    const [nearest, ...callers] = frames;
    const unsafe = UNSAFE_CODE.find((code) => {
      if (code.calls) return matcher(code.calls)(nearest) && callers.slice(0, 1).some(matcher(code));
      return drawsBySite.get(nearest.site) >= (code.minDraws ?? 1) && frames.slice(0, 3).some(matcher(code));
    });
    if (unsafe) return { reason: `it used ${unsafe.name} during init, whose IDs would repeat in every clone` };
    const isSafe = pool || matcher(SAFE_CODE)(nearest) || matcher(TAKES_FROM_UUID_POOL)(nearest);
    const suspect = !isSafe && findSuspect(frames);
    if (suspect) suspects.add(suspect);
  }
  return { suspects: [...suspects].join(", ") };
};

/** Returns a package's name, or a line of the function's own code, or nothing if the draw is known to be safe. */
function findSuspect(frames) {
  const packages = frames.map(packageOf);
  if (!packages[0]) return lineOf(frames[0]);
  const user = packages.find((name) => !ID_PACKAGES.test(name));
  return SAFE_PACKAGES.test(user) ? undefined : user;
}

exports.stopRecording = () => (isRecording = false);

/** Called in each clone, once OpenSSL has been reseeded. */
exports.renew = function (isBeforeImport) {
  randomFillSync(mathRandomState);
  if (isBeforeImport) return;
  // This uses up the bytes that Node has fetched ahead, so that the next value comes from a new batch.
  for (let count = 0; count < UUIDS_PER_BATCH; count++) randomUUID();
  for (let count = 0; count < INTEGERS_PER_BATCH; count++) randomInt(2);
  for (const pool of pools.map((reference) => reference.deref())) if (pool) randomFillSync(pool);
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
