// Runs a Node function. README.md has the protocol.
//
// It waits for an event with a blocking read. That is the cheapest way, and it also holds back the function's
// timers and callbacks between invokes, as Lambda's freezing does. Only a function with extensions waits in the event loop.
"use strict";

// NODE_OPTIONS can forbid addons. The function then starts more slowly, and can't be cloned.
let addon;
try {
  addon = require("./node/addon.node");
} catch {}
// V8 has sized its heap by now. While any of its flags differs from the default, it rejects the compiled code that
// Node ships for its own modules, and loading `fetch` alone takes 45 ms longer.
for (const flag of process.execArgv) {
  if (flag.includes("-space-size=")) addon?.setV8Flags(flag.replace(/\d+$/, "0"));
}

const fs = require("node:fs");
const path = require("node:path");
const { format, types } = require("node:util");

const [CHANNEL, MODE] = [3, 5];
const [READY, RESULT, ERROR, FATAL, NOT_CLONEABLE, CONTENT_TYPE, CHUNK] = [0, 1, 2, 3, 5, 6, 7];
// Lambda's own mark, which some frameworks set by themselves.
const STREAMING = Symbol.for("aws.lambda.runtime.handler.streaming");
const HIGH_WATER_MARK = Symbol.for("aws.lambda.runtime.handler.streaming.highWaterMark");
// Where loggers and tracers look for the current invoke.
const REQUEST_ID = Symbol.for("aws.lambda.runtime.requestId");
const STORED_REQUEST_ID = Symbol.for("_AWS_LAMBDA_REQUEST_ID");
const STORED_TRACE = Symbol.for("_AWS_LAMBDA_X_RAY_TRACE_ID");
/** From Node 24 on, Lambda uses version 4 of `aws-lambda-ric`, and before that version 3. */
const IS_CLIENT_4 = parseInt(process.versions.node) >= 24;
const EVENT_HEADER_BYTES = 60;
const NO_EXTRAS = ["", "", "", "", ""];
const HAS_EXTENSION_NOTICE = 2;
const [REPLY_HEADER_BYTES, TOKEN_BYTES] = [8, 8];

// A warm invoke starts with cold caches, and a new sandbox has optimized nothing, so its cost follows the amount of
// code that it passes through. The channel therefore avoids `fs`, and allocates no buffer for a small message.
const readChannel = addon?.readChannel ?? ((bytes, start, end) => fs.readSync(CHANNEL, bytes, start, end - start));
const writeChannel = addon?.writeChannel ?? ((bytes, start, end) => fs.writeSync(CHANNEL, bytes, start, end - start));
const exportTrace =
  addon?.exportTrace ?? ((bytes, start, end) => (process.env._X_AMZN_TRACE_ID = bytes.latin1Slice(start, end)));
// The addon needs room for a whole mailbox.
const smallMessage = Buffer.allocUnsafeSlow(16 * 1024);
const smallMessageFields = new DataView(smallMessage.buffer);

// Copied, because each look at `process.env` is a call into C++.
const SETTINGS = { ...process.env };
// Libraries replace these.
const [PROCESS_ENV, setImmediate] = [process.env, globalThis.setImmediate];

const HAS_EXTENSIONS = Boolean(SETTINGS.LANTERNFISH_NO_COMPILE_CACHE);

const OWN_RUNTIME_API = "127.0.0.1:901";
/** If a wrapper has named another Runtime API, every event and reply must go by that. */
const proxy =
  (SETTINGS.AWS_LAMBDA_RUNTIME_API ?? OWN_RUNTIME_API) !== OWN_RUNTIME_API &&
  new (require("./node/runtime-api.cjs"))(SETTINGS.AWS_LAMBDA_RUNTIME_API, SETTINGS.LANTERNFISH_FUNCTION_ARN);

// Tracers register these in a preloaded module, and `require` would load an ES module without them.
const MAY_HAVE_IMPORT_HOOKS = HAS_EXTENSIONS || Boolean(SETTINGS.NODE_OPTIONS);

const LOG_LEVELS = ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"];
const MUTED_LEVELS = LOG_LEVELS.slice(0, Math.max(0, LOG_LEVELS.indexOf(SETTINGS.AWS_LAMBDA_LOG_LEVEL?.toUpperCase())));
const LOGS_JSON = SETTINGS.AWS_LAMBDA_LOG_FORMAT === "JSON";
const [RECORD_MARK, RECORD_LINE_BREAK] = [0xff, 0xfe];
/** A wrapper may pipe the output through a filter, which must get plain text. */
const IS_OUTPUT_FILTERED = HAS_EXTENSIONS && !fs.fstatSync(1).isSocket();

const hooks = { beforeSnapshot: [], afterRestore: [] };
let current = { token: 0n, traceparent: "" };
let whenLoopEmpties = () => {};
/** Set during priming. */
let watchContext;
/** Set in an exact template, and so in its clones. */
let exact;
let preloadedStore;
let waitsInEventLoop = HAS_EXTENSIONS;

async function main() {
  searchLayersAfterNodePath();
  // So it is with `--frozen-intrinsics`.
  if (Object.isFrozen(console)) globalThis.console = { ...console };
  for (const level of LOG_LEVELS) console[level.toLowerCase()] = (...values) => log(level, values);
  console.log = console.info;
  for (const name of ["stdout", "stderr"]) makeSynchronous(name);
  process.on("uncaughtException", (error) => die("Uncaught Exception", error));
  process.on("unhandledRejection", (reason, promise) => {
    const error = fault("UnhandledPromiseRejection", textOf(reason));
    die("Unhandled Promise Rejection", Object.assign(error, { reason, promise }));
  });
  process.on("beforeExit", () => whenLoopEmpties());

  if (addon) globalThis.gc ??= collectGarbage;

  globalThis.lanternfish = {
    registerBeforeSnapshot: (hook) => void hooks.beforeSnapshot.unshift(hook),
    registerAfterRestore: (hook) => void hooks.afterRestore.push(hook),
  };

  if (!["1", "true"].includes(SETTINGS.AWS_LAMBDA_NODEJS_NO_GLOBAL_AWSLAMBDA)) addLambdasGlobal();

  const steps = await prepareImport();
  // In a promise's callback, the import's own promises would run before its `process.nextTick`, unlike in plain Node.
  setImmediate(() => importAndServe(steps).catch(failInit));
}

/** Every kind of start comes this way, so the handler always runs in the asynchronous context that its import left. */
async function importAndServe({ load, finish }) {
  const handler = await load();
  serveEvents(handler, (await finish?.(handler)) ?? "");
}

function failInit(error) {
  die(IS_CLIENT_4 ? "Init Error" : "Uncaught Exception", error);
}

/** Lambda starts Node with `--expose-gc`. Here that flag would cost every start the compiled code of Node's own modules. */
function collectGarbage(...options) {
  addon.setV8Flags("--expose-gc");
  globalThis.gc = require("node:vm").runInNewContext("gc");
  addon.setV8Flags("--no-expose-gc");
  return globalThis.gc(...options);
}

function addLambdasGlobal() {
  // A preloaded module may have put a store there, and kept it.
  preloadedStore = globalThis.awslambda?.InvokeStore;
  globalThis.awslambda = {
    ...globalThis.awslambda,
    ...(IS_CLIENT_4 && { InvokeStore: preloadedStore ?? makeInvokeStore() }),
    streamifyResponse: (handler, options) =>
      Object.assign(handler, { [STREAMING]: "response", [HIGH_WATER_MARK]: options?.highWaterMark }),
    HttpResponseStream: class HttpResponseStream {
      static from = withHttpPrelude;
    },
  };
}

/** What `@aws/lambda-invoke-store`, and so the AWS SDK and Powertools, take in place of a store of their own. */
function makeInvokeStore() {
  // An invoke's fields are made at their first use, so that other handlers don't pay for them.
  let [event, fields] = [current];
  const stored = () => (event === current ? fields : (fields = storedFields((event = current))));
  return {
    getContext: stored,
    hasContext: () => stored() !== undefined,
    get: (key) => stored()?.[key],
    set(key, value) {
      if (typeof key === "symbol" && Symbol.keyFor(key)?.startsWith("_AWS_LAMBDA_")) {
        throw new Error(`Cannot modify protected Lambda context field: ${String(key)}`);
      }
      (fields = stored() ?? {})[key] = value;
    },
    getRequestId: () => stored()?.[STORED_REQUEST_ID] ?? "-",
    getXRayTraceId: () => stored()?.[STORED_TRACE],
    getTenantId: () => undefined,
    run(context, work) {
      [event, fields] = [current, context];
      return work();
    },
  };
}

function storedFields({ requestId, trace }) {
  return requestId && { [STORED_REQUEST_ID]: requestId, [STORED_TRACE]: trace };
}

/**
 * Init links only the first folder of each name where Node looks by itself. This finds the rest of a layer's package, even in
 * an added image, which lacks the built-in ones' link at /usr/lib/node.
 */
function searchLayersAfterNodePath() {
  const [layers, { NODE_PATH, LAMBDA_TASK_ROOT }] = ["/opt/nodejs/node_modules", SETTINGS];
  if (!NODE_PATH || NODE_PATH === LAMBDA_TASK_ROOT || NODE_PATH.split(":").includes(layers)) return;
  process.env.NODE_PATH = `${NODE_PATH}:${layers}`;
  require("node:module")._initPaths();
  process.env.NODE_PATH = NODE_PATH;
}

/** Node would queue what the socket can't take at once, and write it during some later invoke. */
function makeSynchronous(name) {
  const { get } = Object.getOwnPropertyDescriptor(process, name);
  let stream;
  function prepare() {
    stream = get.call(process);
    stream._handle?.setBlocking?.(true);
    stream._writev = null;
    stream._write = (chunk, encoding, done) => {
      writeAll(stream.fd, typeof chunk === "string" ? Buffer.from(chunk, encoding) : chunk);
      done();
    };
    return stream;
  }
  if (!get) return;
  // Making the stream takes milliseconds, so that waits for its first use, unless a preloaded module may already have it.
  Object.defineProperty(process, name, { get: () => stream ?? prepare() });
  if (process.moduleLoadList.includes("NativeModule net")) prepare();
}

/** Reports `ready`, and runs invokes. `onEndOfPriming` is called at the event that has no token. */
function serveEvents(handler, readyBody, onEndOfPriming) {
  // The loop gets a turn before each reply, so that a stray rejection fails the invoke that caused it.
  const replyAndGoOn = (kind, body) =>
    setImmediate(() => {
      reply(kind, body);
      if (proxy) proxy.nextEvent().then(begin);
      else if (waitsInEventLoop) awaitEvent(begin);
      else begin(readEvent(0));
    });
  function begin(event) {
    if (!event.token && event.deadlineMs === HAS_EXTENSION_NOTICE) {
      waitsInEventLoop = true;
      // The first event may have been read with it.
      smallMessage.copyWithin(0, EVENT_HEADER_BYTES);
      return event.surplusBytes > 0 ? begin(readEvent(event.surplusBytes)) : awaitEvent(begin);
    }
    if (!event.token) return onEndOfPriming();
    if (event.traceparent !== current.traceparent) exportTraceparent(event.traceparent);
    if (proxy) exportTrace(Buffer.from(event.trace), 0, event.trace.length);
    if (process.env !== PROCESS_ENV) process.env._X_AMZN_TRACE_ID = PROCESS_ENV._X_AMZN_TRACE_ID;
    current = event;
    globalThis[REQUEST_ID] = event.requestId;
    // The loop has been held since the last reply. It first takes a whole turn, to run the timers that are due and to
    // see which sockets have been closed. Their close callbacks come after the first immediate.
    setImmediate(() => setImmediate(invoke, handler, event, replyAndGoOn));
  }
  replyAndGoOn(READY, readyBody);
}

async function prime(template, handler) {
  const outsideInvokes = current;
  template.beginPriming();
  watchContext = template.watchContext;
  await new Promise((resolve) => serveEvents(handler, "", resolve));
  watchContext = undefined;
  current = outsideInvokes;
}

/**
 * Does what must come before the import in this kind of start. Of the steps that it resolves to, `load` imports the handler.
 * `finish` is given that, and resolves to any compile cache. In a template, it does so once in each clone.
 */
async function prepareImport() {
  const templateMode = takeTemplateMode();
  const template = templateMode && loadTemplateSupport();
  const load = () => loadHandler(SETTINGS._HANDLER);

  if (templateMode?.startsWith("exact")) {
    await watchImport(templateMode);
    return { load, finish: exact.afterImport };
  }
  if (templateMode?.startsWith("after-")) return prepareSnapshot(template, templateMode, load);

  const useCompileCache = addon && require("./node/compile-cache.cjs");
  if (template) await becomeClone(template, true);
  if (HAS_EXTENSIONS) return { load };
  const cache = readExactly(readExactly(4).readUInt32LE(0));
  return { load, finish: useCompileCache?.(cache) };
}

function takeTemplateMode() {
  try {
    if (fs.readlinkSync(`/proc/self/fd/${MODE}`) !== "/memfd:template-mode (deleted)") return;
  } catch {
    return;
  }
  const mode = fs.readFileSync(MODE, "utf8");
  fs.closeSync(MODE);
  return mode;
}

function prepareSnapshot(template, mode, load) {
  const snapshot = template.emulateStartupSnapshot();
  return {
    load() {
      template.recordInit();
      return load();
    },
    async finish(handler) {
      if (mode === "after-priming") await prime(template, handler);
      await runHooks(hooks.beforeSnapshot, "BeforeSnapshotError");
      // Libraries reset their state after the function's hooks have used them, and restore it before those use them again.
      await runHooks(snapshot.serialize, "BeforeSnapshotError");
      hooks.afterRestore.unshift(...snapshot.finish());
      await becomeClone(template, false);
      await runHooks(hooks.afterRestore, "AfterRestoreError");
    },
  };
}

function watchImport(mode) {
  let file;
  try {
    file = findModule(SETTINGS._HANDLER);
  } catch {
    refuseToCloneIf("its handler's module was not found");
  }
  const isEsModule = file.endsWith(".mjs") || (!file.endsWith(".cjs") && isInModulePackage(file));
  exact = require("./node/exact.cjs");
  const onClone = (logStream) => (SETTINGS.AWS_LAMBDA_LOG_STREAM_NAME = logStream);
  exact.prepare(mode, { refuse: refuseToCloneIf, onClone, write: writeAll });
  return exact.beforeImport(file, isEsModule);
}

function loadTemplateSupport() {
  refuseToCloneIf(Object.isFrozen(Math) && "`--frozen-intrinsics` would give all clones the same random numbers");
  try {
    const template = require("./node/template.cjs");
    refuseToCloneIf(template.checkPlatform());
    return template;
  } catch (error) {
    refuseToCloneIf(`Node could not load the code that clones it (${error.message})`);
  }
}

async function becomeClone(template, isBeforeImport) {
  const { reason, logStream } = await template.serve(isBeforeImport);
  refuseToCloneIf(reason);
  process.env.AWS_LAMBDA_LOG_STREAM_NAME = SETTINGS.AWS_LAMBDA_LOG_STREAM_NAME = logStream;
}

function refuseToCloneIf(reason) {
  if (!reason) return;
  reply(NOT_CLONEABLE, reason);
  // The function's own exit handlers are not meant for a process that never served.
  process.reallyExit(0);
}

async function runHooks(list, faultName) {
  try {
    for (const hook of list) await hook();
  } catch (error) {
    throw fault(faultName, String(error), error?.stack);
  }
}

/** Calls `done` once, whether the handler returns a promise, calls back, throws, or does none of these. */
function invoke(handler, event, done) {
  let finished = false;
  const finish = (kind, makeBody) => {
    if (finished) return;
    finished = true;
    try {
      done(kind, makeBody());
    } catch (cause) {
      const message = "Unable to stringify response body";
      const error = IS_CLIENT_4 ? fault("JSONStringifyError", message) : new Error(message);
      done(ERROR, report("Invoke Error", Object.assign(error, { cause })));
    }
  };
  const succeed = (result) =>
    finish(RESULT, () => (handler.returnsBytes ? Buffer.from(result) : (JSON.stringify(result) ?? "null")));
  const fail = (error) => finish(ERROR, () => report("Invoke Error", error));
  const reject = (error) => fail(IS_CLIENT_4 ? error : (error ?? "handled"));
  const settle = (error, result) => (error == null ? succeedNow(result) : fail(error));
  // As in Lambda, a result that waits for the loop to empty is not replaced by a later one.
  let calledBack = false;
  let waitingResult;
  const succeedNow = (result) => succeed(calledBack ? waitingResult : result);
  const callback = (error, result) => {
    if (finished || calledBack) return;
    [calledBack, waitingResult] = [true, result];
    if (error == null && context.callbackWaitsForEmptyEventLoop) whenLoopEmpties = () => succeed(result);
    else settle(error, result);
  };
  // Spreading the fixed fields into this would take as long as all the rest of an invoke.
  const context = {
    functionName: SETTINGS.AWS_LAMBDA_FUNCTION_NAME,
    functionVersion: SETTINGS.AWS_LAMBDA_FUNCTION_VERSION,
    memoryLimitInMB: SETTINGS.AWS_LAMBDA_FUNCTION_MEMORY_SIZE,
    logGroupName: SETTINGS.AWS_LAMBDA_LOG_GROUP_NAME,
    logStreamName: SETTINGS.AWS_LAMBDA_LOG_STREAM_NAME,
    awsRequestId: event.requestId,
    invokedFunctionArn: SETTINGS.LANTERNFISH_FUNCTION_ARN + event.arnSuffix,
    clientContext: undefined,
    identity: undefined,
    tenantId: undefined,
    callbackWaitsForEmptyEventLoop: true,
    getRemainingTimeInMillis: () => Math.max(0, event.deadlineMs - Date.now()),
    done: settle,
    succeed: succeedNow,
    fail: reject,
  };
  if (IS_CLIENT_4) context.xRayTraceId = event.trace;
  watchContext?.(context);
  whenLoopEmpties = () => succeed(null);
  try {
    if (event.clientContext) context.clientContext = JSON.parse(event.clientContext);
    const payload = event.payload ? JSON.parse(event.payload) : {};
    const returned = preloadedStore
      ? preloadedStore.run(storedFields(event), () => handler(payload, context, callback))
      : handler(payload, context, callback);
    if (typeof returned?.then === "function") {
      if (!calledBack) whenLoopEmpties = () => fail(fault("NodeJsExit", "The handler's promise can never be settled"));
      returned.then((result) => calledBack || succeed(result), reject);
    } else if (!calledBack && handler.length < 3) {
      // A wrapper's length hides that it passes the callback on, so the value counts only once no callback can come.
      whenLoopEmpties = () => succeed(IS_CLIENT_4 || canStringify(returned) ? returned : null);
      const isFinal = IS_CLIENT_4
        ? !/\.(succeed|fail|done)\b/.test(Function.prototype.toString.call(handler))
        : returned !== undefined && !context.callbackWaitsForEmptyEventLoop;
      if (isFinal && !mayTakeCallback(handler)) whenLoopEmpties();
    }
  } catch (error) {
    // The handler has given its answer, and version 3 takes the first.
    if (calledBack && !IS_CLIENT_4) report("Invoke Error", error);
    else fail(error);
  }
}

/** Version 3 ignores what a handler returns without a promise, so it may be anything, such as a timer or a request. */
function canStringify(value) {
  try {
    JSON.stringify(value);
    return true;
  } catch {
    return false;
  }
}

/** For a handler whose `length` is under three. It says yes unless the parameters are plain names or patterns. */
function mayTakeCallback(handler) {
  const source = Function.prototype.toString.call(handler);
  return !/^[\w$\s]*(\([\w$\s,{}:]*\)|=>)/.test(source) || /\barguments\b|\[native code\]/.test(source);
}

/** OpenTelemetry's libraries look for W3C's header in this variable. */
function exportTraceparent(traceparent) {
  if (traceparent) process.env.TRACEPARENT = traceparent;
  else delete process.env.TRACEPARENT;
}

async function loadHandler(name) {
  if (name.includes("..")) {
    const advice = "Use absolute paths when specifying root directories in handler names.";
    throw fault("MalformedHandlerName", `'${name}' is not a valid handler name. ${advice}`);
  }
  const [, ...properties] = path.basename(name).split(".");
  if (properties.length === 0) throw fault("MalformedHandlerName", "Bad handler");
  const exported = await loadModule(name);
  const findIn = (module) => properties.reduce((object, property) => object?.[property], module);
  const handler = findIn(exported) || findIn(exported?.default);
  if (!handler) throw fault("HandlerNotFound", `${name} is undefined or not exported`);
  if (typeof handler !== "function") throw fault("HandlerNotFound", `${name} is not a function`);
  if (!handler[STREAMING]) return handler;
  if (handler[STREAMING] !== "response") throw fault("MalformedStreamingHandler", "Only response streaming is supported.");
  return adaptStreamingHandler(handler);
}

function adaptStreamingHandler(handler) {
  const run = require("./node/streaming.cjs");
  const adapted = (payload, context) => {
    const event = current;
    // A write that comes after the run's reply must not reach a later run's client.
    const send = (kind) => (body) => event === current && reply(kind, body);
    const caller = { takesStream: event.acceptsStream, sendContentType: send(CONTENT_TYPE), sendChunk: send(CHUNK) };
    return run(handler, payload, context, caller, parseInt(handler[HIGH_WATER_MARK]) || undefined);
  };
  return Object.assign(adapted, { returnsBytes: true });
}

/** Starts a function URL's response with its status, headers and cookies. */
function withHttpPrelude(stream, prelude) {
  stream.setContentType("application/vnd.awslambda.http-integration-response");
  const text = JSON.stringify(prelude) + "\0".repeat(8);
  stream._onBeforeFirstWrite = (write) => write(text);
  return stream;
}

function findModule(handlerName) {
  const folder = path.resolve(SETTINGS.LAMBDA_TASK_ROOT, path.dirname(handlerName));
  const [name] = path.basename(handlerName).split(".");
  const isFile = (file) => fs.existsSync(file) && !fs.existsSync(`${file}/`);
  const files = ["", ".js", ".mjs", ".cjs"].map((extension) => path.join(folder, name + extension));
  return files.find(isFile) ?? findPackage(folder, name);
}

async function loadModule(handlerName) {
  try {
    const file = findModule(handlerName);
    try {
      // `import` takes both kinds of module, but its loader is slow to start.
      if (!file.endsWith(".mjs") && !(MAY_HAVE_IMPORT_HOOKS && isInModulePackage(file))) return require(file);
    } catch (error) {
      if (!["ERR_REQUIRE_ESM", "ERR_REQUIRE_ASYNC_MODULE"].includes(error?.code)) throw error;
    }
    return await import(require("node:url").pathToFileURL(file).href);
  } catch (error) {
    if (error instanceof SyntaxError) throw fault("UserCodeSyntaxError", String(error), error.stack);
    if (error?.code === "MODULE_NOT_FOUND") throw fault("ImportModuleError", String(error), error.stack);
    throw error;
  }
}

/** The handler's module may be a folder, or a package of the function's or of a layer's. */
function findPackage(folder, name) {
  const inFolder = path.join(folder, name);
  return require.resolve(fs.existsSync(inFolder) ? inFolder : name, { paths: [SETTINGS.LAMBDA_TASK_ROOT, folder] });
}

function isInModulePackage(file) {
  const folder = path.dirname(file);
  try {
    return JSON.parse(fs.readFileSync(`${folder}/package.json`, "utf8").trim()).type === "module";
  } catch {
    return folder !== "/" && isInModulePackage(folder);
  }
}

/** An error of the kind that Lambda names `Runtime.<name>`. */
function fault(name, message, stack = `Runtime.${name}: ${message}`) {
  const error = Object.assign(new Error(message), { stack });
  return Object.defineProperties(error, { name: { value: `Runtime.${name}` }, constructor: { value: { name } } });
}

/** Logs an error, and returns it in Lambda's form. */
function report(title, error) {
  const body = describeError(error);
  try {
    const logged = isError(error) ? error : Object.assign(new Error(format(error)), { stack: undefined });
    log("ERROR", LOGS_JSON ? [logged] : [title, `\t${errorAsJson(logged) ?? JSON.stringify(body)}`]);
  } catch {
    // The function has closed its output, or the error can't be read. It must still be answered.
  }
  return JSON.stringify(body);
}

function describeError(error) {
  try {
    const looksLikeError = () => ["name", "message", "stack"].every((key) => error?.[key] && typeof error[key] === "string");
    return isError(error) || looksLikeError()
      ? { errorType: String(error.name), errorMessage: format(error.message), trace: ownStackLines(error) }
      : { errorType: typeof error, errorMessage: String(error), trace: [] };
  } catch {
    const problem = "there was a problem while retrieving one or more of its message, name, and stack";
    return { errorType: "handled", errorMessage: `callback called with Error argument, but ${problem}`, trace: [] };
  }
}

function isError(value) {
  return value instanceof Error || types.isNativeError(value);
}

function textOf(value) {
  try {
    return String(value);
  } catch {
    return format(value);
  }
}

/** With its own properties, and the errors among them. It is undefined if the error holds itself. */
function errorAsJson(error) {
  const expand = (it) => ({ errorType: it.name, errorMessage: it.message, code: it.code, ...it, stack: ownStackLines(it) });
  try {
    return JSON.stringify(error, (_, value) => (isError(value) ? expand(value) : value));
  } catch {}
}

function ownStackLines(error) {
  const lines = typeof error.stack === "string" ? error.stack.split("\n") : [];
  return lines.filter((line) => !(line.startsWith("    at ") && line.includes(`${__dirname}/`)));
}

/** Writes one record, however many lines it has. README.md describes the marks. */
function log(level, values) {
  if (MUTED_LEVELS.includes(level)) return;
  exact?.passSafePoint();
  if (IS_OUTPUT_FILTERED) return writeAll(1, Buffer.from(`${(LOGS_JSON ? jsonRecord : textRecord)(level, values)}\n`));
  const bytes = Buffer.from(LOGS_JSON ? ` -${jsonRecord(level, values)}\n` : ` ${level[0]}${format(...values)}\n`);
  bytes[0] = RECORD_MARK;
  for (let at = bytes.indexOf(10); at < bytes.length - 1; at = bytes.indexOf(10, at)) bytes[at] = RECORD_LINE_BREAK;
  writeAll(1, bytes);
}

function textRecord(level, values) {
  return `${new Date().toISOString()}\t${current.requestId}\t${level}\t${format(...values)}`;
}

/** As on Lambda, a lone value keeps its structure, and several are formatted as text. */
function jsonRecord(level, values) {
  const fieldsOf = (error) => ({
    errorType: error.constructor?.name ?? "UnknownError",
    errorMessage: error.message,
    stackTrace: ownStackLines(error),
  });
  const expandErrors = (_, value) => (value instanceof Error ? { ...fieldsOf(value), ...value } : value);
  const record = { timestamp: new Date().toISOString(), level, requestId: current.requestId };
  try {
    const [message] = values;
    if (values.length <= 1) return JSON.stringify({ ...record, message }, typeof message === "object" ? expandErrors : null);
  } catch {
    // It holds itself, or a BigInt.
  }
  const error = values.find((value) => value instanceof Error);
  return JSON.stringify({ ...record, message: format(...values), ...(error && fieldsOf(error)) });
}

function die(title, error) {
  reply(FATAL, report(title, error));
  if (proxy) proxy.exitOnceSent();
  else process.exit(1);
}

let channelSocket, onEvent;

/** Lets the loop run meanwhile, because the last reply is held until an extension in this process has asked for its next event. */
function awaitEvent(callback) {
  onEvent = callback;
  if (channelSocket) return channelSocket.resume();
  // Returning false pauses the socket, so that it does not keep the loop from emptying during the invoke.
  const onread = { buffer: smallMessage, callback: (filled) => (onEvent(readEvent(filled)), false) };
  channelSocket = new (require("node:net").Socket)({ fd: CHANNEL, writable: false, onread });
  channelSocket.on("end", () => process.exit())._handle.setBlocking(true);
}

/** `received` bytes of it are in `smallMessage` already. */
function readEvent(received) {
  let bytes = smallMessage;
  const filled = fill(bytes, received, EVENT_HEADER_BYTES);
  const payloadStart = EVENT_HEADER_BYTES + smallMessageFields.getUint32(0, true);
  const end = payloadStart + smallMessageFields.getUint32(4, true);
  if (end > bytes.length) bytes = Buffer.concat([bytes], end);
  fill(bytes, filled, end);
  // Most often the trace header is the only line that is not empty, and then nothing need be decoded.
  const hasOnlyTrace =
    bytes[EVENT_HEADER_BYTES] === 10 && bytes[payloadStart - 1] === 10 && bytes[payloadStart - 2] === 10 && bytes[payloadStart - 3] === 10;
  const extras = hasOnlyTrace ? NO_EXTRAS : bytes.utf8Slice(EVENT_HEADER_BYTES, payloadStart).split("\n");
  // The first two lines are ASCII.
  const traceStart = EVENT_HEADER_BYTES + extras[0].length + 1;
  const traceEnd = hasOnlyTrace ? payloadStart - 3 : traceStart + (extras[1]?.length ?? 0);
  if (traceEnd > traceStart) exportTrace(bytes, traceStart, traceEnd);
  return {
    token: smallMessageFields.getBigUint64(8),
    deadlineMs: Number(smallMessageFields.getBigUint64(16, true)),
    requestId: bytes.latin1Slice(24, EVENT_HEADER_BYTES),
    arnSuffix: extras[0],
    trace: IS_CLIENT_4 || preloadedStore ? bytes.latin1Slice(traceStart, traceEnd) : "",
    clientContext: extras[2],
    traceparent: extras[3],
    acceptsStream: Boolean(extras[4]),
    payload: bytes.utf8Slice(payloadStart, end),
    surplusBytes: filled - end,
  };
}

function readExactly(length) {
  const bytes = Buffer.allocUnsafeSlow(length);
  fill(bytes, 0, length);
  return bytes;
}

/** Reads until at least `wanted` bytes are filled, and returns how many are. */
function fill(bytes, filled, wanted) {
  while (filled < wanted) filled += readChannel(bytes, filled, bytes.length) || process.exit();
  return filled;
}

/** `body` is a string or a Buffer. */
function reply(kind, body) {
  if (proxy) return proxy.reply(kind, body, current.requestId);
  const length = Buffer.byteLength(body);
  const end = REPLY_HEADER_BYTES + length + TOKEN_BYTES;
  const isSmall = end <= smallMessage.length;
  const bytes = isSmall ? smallMessage : Buffer.allocUnsafeSlow(end);
  const fields = isSmall ? smallMessageFields : new DataView(bytes.buffer);
  fields.setUint32(0, kind, true);
  fields.setUint32(4, length, true);
  if (typeof body === "string") bytes.utf8Write(body, REPLY_HEADER_BYTES, length);
  else bytes.set(body, REPLY_HEADER_BYTES);
  fields.setBigUint64(end - TOKEN_BYTES, current.token);
  for (let written = 0; written < end; ) written += writeChannel(bytes, written, end) || process.exit();
}

function writeAll(fd, bytes) {
  if (exact?.deferOutput(fd, bytes)) return;
  for (let written = 0; written < bytes.length; ) {
    try {
      written += fs.writeSync(fd, bytes, written);
    } catch (error) {
      // A child process may have made the socket non-blocking, or the worker may be short of memory for a moment.
      if (!["EAGAIN", "ENOBUFS", "ENOMEM"].includes(error.code)) throw error;
    }
  }
}

main().catch(failInit);
