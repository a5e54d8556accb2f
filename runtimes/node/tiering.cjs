// @ts-check
// Has V8 wait longer in a clone before it optimizes a function.
//
// Code that sets a framework up is hot for a few milliseconds, and is never called again. Each clone would optimize it for itself,
// just when a burst has made CPU scarce. journal/first-invokes.md has the figures.
"use strict";

const v8 = require("node:v8");
/** @type {{ findThreshold(flag: string): void, raiseThreshold(factor: number): void, setV8Flags(flags: string): void }} */
const addon = require("node:module").createRequire(__filename)("./addon.node");

const FACTOR = 6;
/** @type {Record<number, string>} By Node's version, the flag that says when its first optimizing compiler is used. */
const THRESHOLDS = { 20: "interrupt-budget", 22: "invocation-count-for-turbofan", 24: "invocation-count-for-maglev" };

const { apply } = Reflect;
let hasOwnFlags = false;

const flag = THRESHOLDS[parseInt(process.versions.node)];
if (flag) addon.findThreshold(flag);

// V8 would then count the raised one in its hash of the flags.
v8.setFlagsFromString = new Proxy(v8.setFlagsFromString, {
  apply(setFlags, self, values) {
    hasOwnFlags = true;
    addon.setV8Flags("");
    return apply(setFlags, self, values);
  },
});

exports.hasOwnFlags = () => hasOwnFlags;

/** Called once the template has set its last flag. */
exports.delay = () => void (hasOwnFlags || addon.raiseThreshold(FACTOR));
