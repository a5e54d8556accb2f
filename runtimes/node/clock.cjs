// Notes which code reads the clock during a template's init, because the reading may have become a generator's seed.
"use strict";

const { File } = require("node:buffer");
const { Stats, statSync } = require("node:fs");
const os = require("node:os");
const { dirname } = require("node:path");
const { isProxy } = require("node:util").types;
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
  "its origin of time": { after: /^timeOrigin\)[^]{0,80}\(typeof performanceNow\b/ },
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

/** By the place that read the clock, its frame. */
const readings = new Map();
const restorers = [];
let isRecording = false;

/** This must come before the function's code, which may keep references to these functions. */
exports.record = function () {
  if (process.env.LANTERNFISH_ACCEPTED_DRAWS?.split(/[\s,]+/).some((name) => ["*", "clock:*"].includes(name))) return;
  isRecording = true;
  watch(Object.getPrototypeOf(performance), "now");
  replaceGetter(Object.getPrototypeOf(performance), "timeOrigin", watched);
  replaceGetter(PerformanceEntry.prototype, "startTime", watched);
  replaceGetter(Event.prototype, "timeStamp", watched);
  replaceGetter(File.prototype, "lastModified", watched);
  const { nodeTiming } = performance;
  for (const [name, { get, configurable }] of Object.entries(Object.getOwnPropertyDescriptors(nodeTiming))) {
    if (get && configurable) replaceGetter(nodeTiming, name, watched);
  }
  for (const owner of [performance, nodeTiming]) watch(Object.getPrototypeOf(owner), "toJSON");
  watch(PerformanceEntry.prototype, "toJSON");
  watch(process.hrtime, "bigint");
  for (const name of ["hrtime", "uptime", "cpuUsage", "resourceUsage"]) watch(process, name);
  watch(os, "uptime");
  watchFormats();
  watchFileTimes();
  watch(Date, "now");
  watchDate(globalThis);
};

/** A `vm` context has a `Date` of its own, unless it was given one. Only a plain object is sure not to notice its replacement. */
exports.watchContext = function (context, global) {
  if (!isRecording || isProxy(context) || ![Object.prototype, null].includes(Object.getPrototypeOf(context))) return;
  if ("Date" in context || !Object.isExtensible(context)) return;
  // This is never restored, since that would keep every context alive.
  global.Date.now = watched(global.Date.now);
  watchDate(global);
  // Node has copied the new global to the function's object.
  delete context.Date;
};

exports.watchRemainingTime = function (context) {
  if (isRecording) context.getRemainingTimeInMillis = watched(context.getRemainingTimeInMillis);
};

function watchDate(global) {
  const original = global.Date;
  // Clones keep this proxy, since `date.constructor` must stay equal to every reference to `Date`.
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
  global.Date = original.prototype.constructor = proxy;
}

function watched(original, isReading = () => true) {
  return new Proxy(original, {
    apply: function apply(_, receiver, values) {
      if (isReading(values[0])) noteReading(apply);
      return Reflect.apply(original, receiver, values);
    },
  });
}

function watch(owner, name, isReading) {
  const original = owner[name];
  const proxy = (owner[name] = watched(original, isReading));
  restorers.push(() => owner[name] === proxy && Reflect.set(owner, name, original));
}

function replaceGetter(owner, name, replace) {
  const original = Object.getOwnPropertyDescriptor(owner, name);
  Object.defineProperty(owner, name, { get: replace(original.get) });
  restorers.push(() => Reflect.defineProperty(owner, name, original));
}

/** These read the clock unless they are given a date. */
function watchFormats() {
  const lacksDate = (date) => date === undefined;
  watch(Intl.DateTimeFormat.prototype, "formatToParts", lacksDate);
  replaceGetter(Intl.DateTimeFormat.prototype, "format", (get) => {
    return function () {
      return watched(get.call(this), lacksDate);
    };
  });
}

/** Each sandbox has its own files in these folders, so their times are readings of the clock. */
function watchFileTimes() {
  const devices = ["/tmp", "/proc"].map((folder) => statSync(folder).dev);
  // The constructor of every kind of `Stats` sets `dev` and then these fields.
  const base = Object.getPrototypeOf(Stats.prototype);
  const times = ["atime", "birthtime", "ctime", "mtime"];
  for (const name of times.flatMap((time) => [time, `${time}Ms`, `${time}Ns`])) {
    function set(value) {
      const get = () => (noteReading(get), value);
      const field = devices.includes(Number(this.dev)) ? { get, set: (other) => (value = other) } : { value, writable: true };
      Object.defineProperty(this, name, { ...field, enumerable: true, configurable: true });
    }
    Object.defineProperty(base, name, { set, configurable: true });
    restorers.push(() => delete base[name]);
  }
}

function noteReading(callee) {
  if (!isRecording) return;
  // From Node 22 on, `stats.mtime` is a getter that reads `mtimeMs`.
  const frame = framesBelow(callee, MAX_FRAMES).find(({ file }) => file !== "node:internal/fs/utils");
  if (frame && !frame.isBuiltIn && frame.file !== BOOTSTRAP) readings.set(frame.site, frame);
}

/** The frames that may have taken a seed. Code that reads the clock in every priming call may still have kept one reading. */
exports.suspects = function () {
  const isHarmless = (frame) => Object.values(HARMLESS_READINGS).some((code) => matcher(code)(frame));
  return [...readings.values()].filter((frame) => !isHarmless(frame));
};

exports.stopRecording = function () {
  isRecording = false;
  for (const restore of restorers) restore();
};
