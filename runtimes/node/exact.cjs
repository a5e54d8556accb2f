// @ts-check
// An exact template: it imports the handler until the next step could differ in a fresh process, or has an effect. It forks
// there, and each clone runs the rest.
//
// watcher.c denies such a step before it is taken. But the heap can be collected, and Node is sure to hold no lock, only
// between two statements. So the import counts the *safe points* that it passes. At a denial the process starts again, runs
// the same pure steps, and forks at the last safe point that it had passed.
"use strict";

/** @type {any} Node's types leave out the loader's own functions. */
const Module = require("node:module");
const crypto = require("node:crypto");
const callers = require("./callers.cjs");
const heap = require("./heap.cjs");
const mathRandom = require("./math-random.cjs");
const precompile = require("./precompile.cjs");
const renewal = require("./renewal.cjs");
const { add: addSafePoints } = require("./safe-points.cjs");
const tiering = require("./tiering.cjs");
/** @type {Record<string, (...values: any[]) => any> & { CLONE_PID: number }} */
const native = Module.createRequire(__filename)("./cloning.node");

// These are taken before the function's code can replace them.
const { apply, defineProperty } = Reflect;
const { cpuUsage, env: ENV, uptime } = process;
const copyBuffer = Buffer.from.bind(Buffer);

// How long V8's helper thread is given to finish its work.
const PARK_TIMEOUT_S = 3;
const MAX_FRAMES = 24;
const MAX_DEFERRED_BYTES = 64 << 10;
const STACK_TO_SPARE = Array.from({ length: 8192 });
const FIRST_LOG_STREAM = ENV.AWS_LAMBDA_LOG_STREAM_NAME;

/** The safe point at which to fork if the next step is denied. watcher.c reads it. Zero is before any of the import. */
const lastSafePoint = new Uint32Array(new ArrayBuffer(4));
/** @type {{ safePoint: number, reason: string } | undefined} What the first pass found, if this is the second. */
let plan;
/** @type {{ refuse(reason?: string): void, onClone(logStream: string): void, write(fd: number, bytes: Buffer): void }} */
let runtime;
/** @type {[fd: number, bytes: Buffer][]} What the import has printed, and each clone will. */
const output = [];
let outputBytes = 0;
let safePoints = 0;
let isWatching = false;
let isClone = false;
/** @type {NodeJS.CpuUsage} It includes any earlier pass. */
let cpuAtFirst;
/** @type {(() => void) | undefined} */
let removeSafePoints;

/** @param {string} mode `exact`, and in the second pass its plan. @param {typeof runtime} callbacks */
exports.prepare = function (mode, callbacks) {
  runtime = callbacks;
  const [, safePoint, reason] = /^exact (\d+) ([^]*)/.exec(mode) ?? [];
  if (safePoint) plan = { safePoint: Number(safePoint), reason };
  // Only a clone that shares nothing is better off with the compile cache.
  if (plan?.safePoint === 0) runtime.refuse(`it begins with ${plan.reason}`);

  // Making these and finding the time zone take steps that would be denied, and no code can tell when that was done.
  void [process.stdout, process.stderr, String(new Date(0))];
  defineProperty(process, "pid", { value: native.CLONE_PID });
  // The first call does OpenSSL's one-time setup, which clones then share.
  native.reseed();
  removeSafePoints = addSafePoints(passSafePoint);
  watchUnseenValues();
  deferIds();
  precompile.begin(passSafePoint);
};

/**
 * Begins the watch, and compiles the handler's module. The import is to follow.
 * @param {string} file @param {boolean} isEsModule
 */
exports.beforeImport = async function (file, isEsModule) {
  // Node notes the time at which its event loop starts.
  await new Promise(setImmediate);
  cpuAtFirst = cpuUsage();
  // The kernel's copy is gone if `--title` has been written over it.
  const commandLine = Buffer.from([process.argv0, ...process.execArgv, ...process.argv.slice(1), ""].join("\0"));
  runtime.refuse(native.beginWatch(lastSafePoint, describePlace, commandLine));
  if (!(await precompile.compileFrom(file, isEsModule))) native.restart("a module that can't be linked");
  isWatching = true;
  passSafePoint();
};

/** Returns only in clones. */
exports.afterImport = function () {
  fork("");
  precompile.release();
};

function passSafePoint() {
  if (!isWatching) return;
  safePoints++;
  // If a second pass is denied too, the import is not what it seemed, and none of it is shared.
  if (!plan) lastSafePoint[0] = safePoints;
  else if (safePoints === plan.safePoint) fork(`before ${plan.reason}`);
}
exports.passSafePoint = passSafePoint;

/** Returns whether clones will write it. @param {number} fd @param {Buffer} bytes */
exports.deferOutput = function (fd, bytes) {
  passSafePoint();
  if (!isWatching || (outputBytes += bytes.length) > MAX_DEFERRED_BYTES) return false;
  output.push([fd, copyBuffer(bytes)]);
  return true;
};

/** What Node drew or read as it started, and hands out without a system call, and waits. */
function watchUnseenValues() {
  const forkAt = (/** @type {string} */ what) => () => {
    if (isWatching) fork(`${describePlace() ?? "its code"}, which ${what}`);
    // The function's own code has been called for a stack trace.
    if (!isClone) native.restart(`a step that ${what}`);
  };
  mathRandom.beforeEachDraw(forkAt("draws a random number"));
  renewal.prepare(forkAt("reads the clock"));
  // To the watcher, these look like V8's own waits.
  const beforeWait = forkAt("sleeps");
  /** @type {any} */
  const atomics = Atomics;
  for (const name of ["wait", "waitAsync"]) {
    atomics[name] &&= new Proxy(atomics[name], { apply: (wait, self, values) => (beforeWait(), apply(wait, self, values)) });
  }
}

/** deferred_ids.h says how. A call that Node might refuse is left to it. */
function deferIds() {
  const { webcrypto } = crypto;
  for (const owner of [crypto, Object.getPrototypeOf(webcrypto)]) {
    owner.randomUUID = new Proxy(owner.randomUUID, {
      apply(draw, self, values) {
        passSafePoint();
        const isDeferred = isWatching && values.length === 0 && (owner === crypto || self === webcrypto);
        return (isDeferred && native.deferId(`the first use of the ID from ${describePlace() ?? "its code"}`)) || apply(draw, self, values);
      },
    });
  }
}

/** The line of the function's code that is running. */
function describePlace() {
  // The function's code may be called for a stack trace, and must pass no safe point there.
  isWatching = false;
  try {
    /** @type {any[]} */
    const frames = callers.framesBelow(describePlace, MAX_FRAMES);
    const frame = frames.find(({ isBuiltIn, file }) => !isBuiltIn && !file.startsWith("/var/runtime/"));
    return frame && callers.lineOf(frame);
  } finally {
    isWatching = true;
  }
}

/** Returns only in clones. @param {string} reason */
function fork(reason) {
  if (!isWatching) return;
  try {
    apply(() => {}, undefined, STACK_TO_SPARE);
  } catch {
    // Once the watch has ended, the function's code must not catch an error and go on in the template.
    native.restart(reason);
  }
  isWatching = false;
  try {
    native.endWatch();
    removeSafePoints?.();
    const { user, system } = cpuUsage(cpuAtFirst);
    precompile.finishCompiling();
    // Clones then find these compiled.
    mathRandom.reseed({ keepsContexts: false });
    renewal.renew();
    heap.collect();
    tiering.delay();
    const hasOwnLogStream = ENV.AWS_LAMBDA_LOG_STREAM_NAME === FIRST_LOG_STREAM;
    for (const deadline = uptime() + PARK_TIMEOUT_S; !native.park(); ) {
      if (uptime() > deadline) runtime.refuse("it left work running on another thread");
    }
    runtime.refuse(native.inspect());
    const logStream = native.serve(`${Math.round((user + system) / 1000)} ms;${reason}`);

    isClone = true;
    mathRandom.beforeEachDraw(undefined);
    if (native.getPid() !== native.CLONE_PID) runtime.refuse("its clone has another pid");
    mathRandom.reseed({ keepsContexts: false });
    renewal.renew();
    if (hasOwnLogStream) ENV.AWS_LAMBDA_LOG_STREAM_NAME = logStream;
    runtime.onClone(logStream);
    for (const [fd, bytes] of output) runtime.write(fd, bytes);
  } catch (error) {
    runtime.refuse(`it could not be forked (${error})`);
  }
}
