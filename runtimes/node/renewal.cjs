// @ts-check
// Gives each clone that is to seem a fresh process its own start time, and its own IDs for DNS queries.
"use strict";

/** @type {{ prepareRenewal(makeResolver: () => unknown): unknown, renew(uptime: number): number }} */
const native = require("node:module").createRequire(__filename)("./cloning.node");

let uptime = 0;
let timeOrigin = 0;

/** Called in the template, before the function's code. @param {() => void} [beforeReading] of the start time */
exports.prepare = function (beforeReading) {
  exports.defaultResolver = native.prepareRenewal(() => require("node:dns").resolve);
  uptime = process.uptime();
  // Clones go on from after the loop's start, so all of the milestones in `performance.nodeTiming` are in their past.
  setImmediate(() => (uptime = process.uptime()));
  /** @type {Performance} */
  const prototype = Object.getPrototypeOf(performance);
  const { toJSON } = prototype;
  Object.defineProperty(prototype, "timeOrigin", { get: () => (beforeReading?.(), timeOrigin) });
  prototype.toJSON = function () {
    beforeReading?.();
    return { ...toJSON.call(this), timeOrigin };
  };
};

/** Called in each clone. */
exports.renew = function () {
  timeOrigin = native.renew(uptime);
};
