// @ts-check
// Spares an exact template's clones the finding and reading of the modules that it has found and read. Those files never change.
"use strict";

/** @type {any} Node's types leave out the loader's own functions. */
const Module = require("node:module");

/** @typedef {{ source: string, folders: string, found: Map<string, string> }} Known `found` is where each name leads from it. */

const { apply, ownKeys } = Reflect;

/**
 * Both caches lie beneath the functions that tracers and transpilers wrap, so those see every call as usual.
 * @param {(file: unknown) => Known | undefined} knownOf
 */
exports.cache = function (knownOf) {
  const { _findPath, _pathCache, _resolveFilename: resolve, _resolveLookupPaths, _stat, globalPaths } = Module;
  const extensions = ownKeys(Module._extensions).join();
  const findsAsUsual = () =>
    Module._findPath === _findPath &&
    Module._pathCache === _pathCache &&
    Module._resolveLookupPaths === _resolveLookupPaths &&
    Module._stat === _stat &&
    Module.globalPaths === globalPaths &&
    ownKeys(Module._extensions).join() === extensions;

  /** @param {string} name @param {any} parent @param {boolean} isMain @param {unknown} options */
  Module._resolveFilename = function (name, parent, isMain, options) {
    const known = isMain || options ? undefined : knownOf(parent?.filename);
    const file = known?.found.get(name);
    return file && parent.paths?.join() === known?.folders && findsAsUsual() ? file : apply(resolve, this, arguments);
  };

  // With this flag, `process.binding` would print a warning.
  if (`${process.env.NODE_OPTIONS}`.includes("deprecation") || process.env.NODE_PENDING_DEPRECATION) return;
  // And under the permission model it would throw.
  if (process.permission) return;
  const binding = /** @type {any} */ (process).binding("fs");
  const { readFileUtf8 } = binding;
  binding.readFileUtf8 = (/** @type {unknown} */ file, /** @type {number} */ flags) =>
    (flags === 0 && knownOf(file)?.source) || apply(readFileUtf8, binding, [file, flags]);
};
