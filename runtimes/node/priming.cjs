// Finds the timers and callbacks that priming left, which every clone would otherwise run.
"use strict";

// These are taken before the function's code can replace them, as fake timers do.
const { clearTimeout, setTimeout } = require("node:timers");
const { getActiveResourcesInfo } = process;
const { framesBelow, lineOf, packageOf } = require("./callers.cjs");
const native = require("./cloning.node");

const MAX_FRAMES = 8;
const MAX_COLLECTIONS = 6;

/** By each timer that was set since priming began, the code that set it. It is undefined if there was no priming. */
let timers;
let stopWatching;
let collections = 0;

/** The variable stays set until the template is cloned, so that work which outlasts a call can also test it. */
exports.begin = function () {
  process.env.LANTERNFISH_PRIMING = "1";
  timers = new Map();
  const sample = setTimeout(() => {}, 1);
  clearTimeout(sample);
  const prototype = Object.getPrototypeOf(sample);
  const { refresh } = prototype;
  // Every timer's constructor sets this field. Wrapping `setTimeout` would miss the references that the import has kept,
  // and `async_hooks` would leave promises slower in every clone.
  Object.defineProperty(prototype, "_onTimeout", {
    configurable: true,
    set: function set(value) {
      Object.defineProperty(this, "_onTimeout", { value, writable: true, enumerable: true, configurable: true });
      noteTimer(this, set);
    },
  });
  prototype.refresh = function watched() {
    noteTimer(this, watched);
    return refresh.call(this);
  };
  stopWatching = () => {
    delete prototype._onTimeout;
    prototype.refresh = refresh;
  };
};

function noteTimer(timer, callee) {
  const isTimerCode = ({ file }) => /^node:(internal\/)?timers/.test(file);
  const caller = framesBelow(callee, MAX_FRAMES).find((frame) => !isTimerCode(frame));
  timers.set(timer, caller);
}

/** Every clone would send the spans that priming queued. The export has a timer and a request, which are waited for. */
exports.flush = async function () {
  try {
    if (timers) await globalThis[Symbol.for("opentelemetry.js.api.1")]?.trace?.getDelegate?.().forceFlush?.();
  } catch {
    // The exporter has dropped them.
  }
};

/** Returns a reason if something is left. Node's own timers, such as an idle connection's, count only if they have a `ref`. */
exports.findWork = function () {
  if (!timers) return;
  for (const [timer, caller] of timers) {
    const isSignals = caller?.file === "node:internal/abort_controller";
    if (timer._destroyed || (!timer.hasRef() && caller?.isBuiltIn && !isSignals)) continue;
    // `AbortSignal.timeout` clears its timer once nothing listens to the signal and that has been collected.
    if (isSignals && collections++ < MAX_COLLECTIONS) native.collectGarbage();
    const owner = caller && !caller.isBuiltIn ? `, in ${packageOf(caller) ?? lineOf(caller)}` : "";
    return `it left a timer that has not fired${owner}. Clear it in a hook of \`lanternfish.registerBeforeSnapshot\``;
  }
  if (getActiveResourcesInfo().includes("Immediate")) return "it keeps calling `setImmediate`";
};

exports.end = function () {
  stopWatching?.();
  timers = undefined;
  delete process.env.LANTERNFISH_PRIMING;
};
