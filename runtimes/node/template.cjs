// Node's part in making clones. ../README.md has the protocol, and ../native/ the part that all runtimes share.
"use strict";

// These are taken before the function's code can replace them, as fake timers and tracing libraries do.
const { subscribe, unsubscribe } = require("node:diagnostics_channel");
const { readdirSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");
const { uptime } = process;
const callers = require("./callers.cjs");
const clock = require("./clock.cjs");
const native = require("./cloning.node");
const { compileFunctions } = require("./compile-ahead.cjs");
const connections = require("./connections.cjs");
const priming = require("./priming.cjs");
const randomness = require("./randomness.cjs");
const renewal = require("./renewal.cjs");
const tiering = require("./tiering.cjs");

const TESTED_NODE_VERSIONS = [20, 22, 24];
// The main thread, V8's timer and its one helper, and the thread that waits to start the debugger.
const OWN_THREADS = countThreads();
// How long sockets, child processes and worker threads that are already closing are given to finish.
const CLOSE_TIMEOUT_MS = 200;
// How long background work, such as V8's compiler, a hash on libuv's pool or an HTTP request, is given to finish.
const BUSY_TIMEOUT_S = 3;
const WORK_ON_A_THREAD = "it left work running on another thread";
const HOOK_ADVICE =
  "Close it in a hook, as in `lanternfish.registerBeforeSnapshot(() => client.end())`," +
  " and make a new one in a hook of `lanternfish.registerAfterRestore`";
const LOADER_ADVICE =
  "That is the thread of `module.register`, which can't be stopped. A newer Node may not need it." +
  " Or start the package in each clone, as in `lanternfish.registerAfterRestore(() => library.init())`";

/** By each Worker that is running: `{ name, isLoader }`. */
const workers = new Map();
/** How many threads libuv's pool is known to have. The function can choose that at any time before the pool starts. */
let poolThreads = 0;

/** Returns why this process can't be a template, if that is known before the function's code is loaded. */
exports.checkPlatform = function () {
  if (!TESTED_NODE_VERSIONS.includes(parseInt(process.versions.node))) {
    return `cloning has not been tested with Node ${process.versions.node}`;
  }
  return native.init() ?? (native.findOrigins() ? undefined : "this build of Node keeps its start time in an unknown place");
};

/** Starts to note what the function's code does that matters to clones. */
exports.recordInit = function () {
  randomness.record();
  clock.record();
  connections.record();
  subscribe("worker_threads", noteWorker);
};

exports.beginPriming = priming.begin;
exports.watchContext = function (context) {
  randomness.watchIds(context);
  clock.watchRemainingTime(context);
};

function noteWorker({ worker }) {
  randomness.noteWorker();
  const frames = callers.framesBelow(noteWorker, 24);
  const starters = frames.filter(({ isBuiltIn }) => !isBuiltIn);
  // The package that the function called means more to its author than the one that made the Worker.
  const name = starters.map(callers.packageOf).findLast(Boolean) ?? (starters[0] && callers.lineOf(starters[0]));
  workers.set(worker, { name, isLoader: frames.some(({ file }) => file.startsWith("node:internal/modules/esm/")) });
  worker.once("exit", () => workers.delete(worker));
}

function describeThreads() {
  const advice = [...workers.values()].some(({ isLoader }) => isLoader) ? LOADER_ADVICE : HOOK_ADVICE;
  const owners = inPackages([...workers.values()].map(({ name }) => name));
  return `it started a thread that is still running${owners || ", such as a Worker"}. ${advice}`;
}

function inPackages(names) {
  const known = [...new Set(names)].filter(Boolean);
  return known.length ? `, in ${known.join(" and ")}` : "";
}

/**
 * Presents the template as a startup snapshot that is being built, which is how Node tells libraries to reset their
 * state. Returns their callbacks for the template, and `finish`, which returns those for each clone.
 */
exports.emulateStartupSnapshot = function () {
  const v8 = require("node:v8");
  const original = v8.startupSnapshot;
  const [serialize, deserialize, main] = [[], [], []];
  let isBuilding = true;
  const register = (name, list) => (callback, data) =>
    isBuilding ? void list.push(() => callback(data)) : original[name](callback, data);
  // Node's own modules share the original object, and would drop state that clones need if it were changed.
  v8.startupSnapshot = {
    isBuildingSnapshot: () => isBuilding,
    addSerializeCallback: register("addSerializeCallback", serialize),
    addDeserializeCallback: register("addDeserializeCallback", deserialize),
    setDeserializeMainFunction: register("setDeserializeMainFunction", main),
  };
  function finish() {
    isBuilding = false;
    return [...deserialize, ...main];
  }
  return { serialize, finish };
};

/** Makes this process a template. It resolves to `{ logStream }` in each clone, or else once to `{ reason }`. */
exports.serve = async function (isBeforeImport) {
  // The first call does OpenSSL's one-time setup, which clones then share.
  native.reseed();
  if (isBeforeImport) renewal.prepare();
  else prepareImportedHeap();
  priming.flush();

  // This goes by the clock, because on a slow machine the rounds would outlast the timeout of init.
  const busyDeadline = uptime() + BUSY_TIMEOUT_S;
  for (let round = 0, waitedMs = 0; ; round++) {
    await sleep(round && 10);
    // The function's timers run while this waits, so nothing is awaited between here and `serve`.
    const open = connections.review();
    const mayWait = uptime() < busyDeadline;
    if (open.isBusy && mayWait) continue;
    const unfinished = priming.findWork() ?? (!open.isBusy && !workers.size && findBackgroundWork());
    if (unfinished && mayWait) continue;
    let reason = unfinished || (workers.size > 0 && describeThreads());
    const draws = !reason && open.culprits.size === 0 && randomness.review();
    if (draws) return { reason: draws };
    callers.forgetSources();
    if (!reason) {
      open.closable.forEach((fd) => native.allowClosing(fd));
      const isParked = native.park();
      if (!isParked && mayWait) continue;
      reason = isParked ? native.inspect() : WORK_ON_A_THREAD;
    }
    if (!reason) break;
    if (reason.startsWith("it has a connection open")) reason += `${inPackages(open.culprits)}. ${HOOK_ADVICE}`;
    if (reason.startsWith("it has a file in /tmp open")) reason += `. ${HOOK_ADVICE}`;
    if ((waitedMs += 10) > CLOSE_TIMEOUT_MS) return { reason };
  }

  randomness.stopRecording();
  clock.stopRecording();
  connections.stopRecording();
  priming.end();
  unsubscribe("worker_threads", noteWorker);
  tiering.delay();
  const logStream = native.serve();
  Object.defineProperty(process, "pid", { value: native.getPid() });
  randomness.renew(isBeforeImport);
  if (isBeforeImport) renewal.renew();
  connections.dropPooled();
  return { logStream };
};

/** Does once what every clone of an imported handler would otherwise do for itself. */
function prepareImportedHeap() {
  compileFunctions();
  // This also ends any collection that is under way, and shrinks the young generation.
  native.collectGarbage();
  // These rounds make V8 optimize the function. A collection would discard that code, so they come last.
  for (let round = 0; round < 20; round++) randomness.renew(false);
}

/** A native library's thread may depend on its own ID, or have generators that could not be reseeded. */
function findBackgroundWork() {
  if (native.countRequests() > 0) return WORK_ON_A_THREAD;
  const extraThreads = countThreads() - OWN_THREADS;
  if (extraThreads <= poolThreads) return;
  // This starts the pool if nothing else has, and makes requests, so the next round counts again.
  poolThreads = Math.max(poolThreads, native.countPoolThreads(extraThreads));
  return describeThreads();
}

function countThreads() {
  return readdirSync("/proc/self/task").length;
}
