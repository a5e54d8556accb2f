// Notes which code reads the clock during a template's init, because the reading may have become a generator's seed.
"use strict";

const { dirname } = require("node:path");
const { framesBelow, matcher } = require("./callers.cjs");

// Code that uses its reading only as a time. It is recognized as in randomness.cjs, and a test runs a pinned release of each.
const HARMLESS_READINGS = {
  "the AWS SDK's cache for S3, and its time of sending": { before: /\b(lastPurgeTime|_requestSentAt)\s*=\s*Date\.$/ },
  "the AWS SDK's time of signing": { before: /=>\s*new Date\(Date\.$/, after: /^now\(\)\s*\+\s*[\w$]+\)/ },
  "the AWS SDK's time of receiving": { after: /^now\(\)[^]{0,100}>\s*(900_?000|9e5)\b/ },
  "the clock of the AWS SDK's version 2": { before: /\bgetDate\b[^]{0,120}\.config\.systemClockOffset\b[^]{0,200}$/ },
  "axios's stopwatch": { before: /isFunction\(performance\.now\)\s*\?\s*\(\)\s*=>\s*performance\.$/ },
  "the seconds in bson's ObjectId": { after: /^now\(\)\s*\/\s*(1000|1e3)\)[^]{0,80}\.getInc\(\)/ },
  "Fastify's load times": { before: /\.emit\(["'](start|enqueue|loaded)["'],[^()]{0,80}Date\.$/ },
  "Fastify's start of a plugin": { after: /^now\(\)[^]{0,10}this\.emit\(["']start["']/ },
  "Fastify's timeout for a plugin's plugin": { after: /^now\(\)\s*-\s*[\w$]+\.startTime\b[^]{0,200}\.timeout\s*-\s*\(/ },
  "lambda-api's time of init": { before: /\._initTime\s*=\s*Date\.$/, after: /^now\(\)[^]{0,20}\._logLevels\b/ },
  "lodash's count of hot calls": {
    after: /^[\w$]+\(\),\s*[\w$]+\s*=\s*[\w$]+\s*-\s*\([\w$]+\s*-\s*[\w$]+\)[^]{0,160}return arguments\[0\]/,
  },
  "OpenTelemetry's time of a span": { before: /millisToHrTime\(typeof performanceNow\b[^;]{0,80}performance\.$/ },
  "OpenTelemetry's deadline for an export": { after: /^now\(\)\s*\+\s*[\w$]+[^]{0,60}\._transport\.send\(/ },
  "pino's timestamp": { before: /`,"time":\$\{Date\.$/ },
  "pino's origin of time": { before: /BigInt\(Date\.$/, after: /^now\(\)\)\s*\*[^]{0,60}process\.hrtime\.bigint\(\)/ },
  "the same on the monotonic clock": { before: /BigInt\(Date\.now\(\)\)\s*\*[^]{0,60}process\.hrtime\.$/ },
  "Powertools' timestamp": { after: /^new Date(\(\))?,\s*xRayTraceId\b/ },
  "winston's timestamp": { before: /\.timestamp\s*=\s*\(?$/, after: /^new Date(\(\))?\)*\.toISOString\(\)/ },
};
const BOOTSTRAP = `${dirname(__dirname)}/bootstrap.cjs`;
// A reading through `call`, `map` or `Reflect` has frames without a file above its caller's.
const MAX_FRAMES = 4;

/** By the place that read the clock, and again by that and its caller: `{ frame, calls }`, the IDs of the priming calls in which it did. The import's is undefined. */
const readings = new Map();
const restorers = [];
let currentCall;

/** This must come before the function's code, which may keep references to these functions. */
exports.record = function (getCurrentCall) {
  if (process.env.LANTERNFISH_ACCEPTED_DRAWS?.split(/[\s,]+/).some((name) => ["*", "clock:*"].includes(name))) return;
  currentCall = getCurrentCall;
  watch(Date, "now");
  watch(Object.getPrototypeOf(performance), "now");
  watch(process.hrtime, "bigint");
  watch(process, "hrtime");
  watch(process, "uptime");
  // Clones keep this proxy, since `date.constructor` must stay equal to every reference to `Date`.
  const original = Date;
  const proxy = new Proxy(original, {
    apply: function apply() {
      noteReading(apply);
      return original();
    },
    construct: function construct(_, values, newTarget) {
      if (values.length === 0) noteReading(construct);
      return Reflect.construct(original, values, newTarget === proxy ? original : newTarget);
    },
  });
  // A proxy's source has no name, and some code tells a date by its constructor's source.
  const { toString } = {
    toString() {
      return Function.prototype.toString.call(this === proxy ? original : this);
    },
  };
  Object.defineProperty(original, "toString", { value: toString, writable: true, configurable: true });
  globalThis.Date = Date.prototype.constructor = proxy;
};

function watch(owner, name) {
  const original = owner[name];
  const proxy = new Proxy(original, {
    apply: function apply(_, receiver, values) {
      noteReading(apply);
      return Reflect.apply(original, receiver, values);
    },
  });
  owner[name] = proxy;
  restorers.push(() => owner[name] === proxy && Reflect.set(owner, name, original));
}

function noteReading(callee) {
  if (!currentCall) return;
  const [frame, caller] = framesBelow(callee, MAX_FRAMES);
  if (!frame || frame.isBuiltIn || frame.file === BOOTSTRAP) return;
  const call = currentCall();
  const calls = callsOf(frame.site, frame);
  // Work that priming left is neither a call nor the import.
  if (call || !process.env.LANTERNFISH_PRIMING) calls.add(call);
  // One function may take the time for one caller in each call, and a seed for another.
  if (call && caller && !caller.isBuiltIn && !caller.isAsync) callsOf(`${frame.site} ${caller.site}`, frame).add(call);
}

function callsOf(key, frame) {
  if (!readings.has(key)) readings.set(key, { frame, calls: new Set() });
  return readings.get(key).calls;
}

/** The frames that may have taken a seed. That is done once: code that read afresh in several calls does so in each clone too. */
exports.suspects = function () {
  const once = [...readings.values()].filter(({ calls }) => calls.has(undefined) || calls.size < 2);
  const isHarmless = (frame) => Object.values(HARMLESS_READINGS).some((code) => matcher(code)(frame));
  return once.map(({ frame }) => frame).filter((frame) => !isHarmless(frame));
};

exports.stopRecording = function () {
  currentCall = undefined;
  for (const restore of restorers) restore();
};
