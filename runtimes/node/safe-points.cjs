// @ts-check
// The places at which an exact template can fork. A missing one only makes the fork earlier, since the watcher sees every step.
"use strict";

/** @type {any} Node's types leave out the loader's own functions. */
const Module = require("node:module");

const { defineProperty, getOwnPropertyDescriptor, set } = Reflect;
const global = globalThis;

/**
 * Has `pass` be called at each, until the returned function is. precompile.cjs adds one before each module's body.
 * @param {() => void} pass
 */
exports.add = function (pass) {
  for (const name of ["process", "Buffer", "crypto", "performance"]) {
    // Node has made them getters, so code can't tell that they are wrapped.
    const { get } = getOwnPropertyDescriptor(globalThis, name) ?? {};
    if (get) defineProperty(globalThis, name, { get: () => (pass(), get.call(global)) });
  }

  const { require: requireModule } = Module.prototype;
  /** @this {unknown} */
  function require(/** @type {string} */ name) {
    const exported = requireModule.call(this, name);
    pass();
    return exported;
  }
  Module.prototype.require = require;

  return function stop() {
    if (Module.prototype.require === require) set(Module.prototype, "require", requireModule);
  };
};
