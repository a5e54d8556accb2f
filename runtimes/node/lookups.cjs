// @ts-check
// Spares an exact template's clones the finding and reading of the modules that it has found and read. Those files never change.
"use strict";

/** @type {any} Node's types leave out the loader's own functions. */
const Module = require("node:module");

/** @typedef {{ file: string, cacheKey?: string }} Found `cacheKey` is where Node would have noted it. */
/** @typedef {{ source: string, folders: string, found: Map<string, Found> }} Known `found` is where each name leads from it. */

const { apply, ownKeys } = Reflect;
const CONSTANT_FOLDER = /^\/(opt|usr|var\/(lang|runtime|task))(\/|$)/;

/**
 * Leaves nothing in Node's own cache of paths, since the function may yet change how names are resolved.
 * @param {(name: string) => string} resolve @param {string} name @returns {Found}
 */
exports.findUnseen = function (resolve, name) {
  const { _pathCache } = Module;
  Module._pathCache = Object.create(null);
  try {
    return { file: resolve(name), cacheKey: Object.keys(Module._pathCache)[0] };
  } finally {
    Module._pathCache = _pathCache;
  }
};

/**
 * Both caches lie beneath the functions that tracers and transpilers wrap, so those see every call as usual.
 * @param {(file: unknown) => Known | undefined} knownOf
 */
exports.cache = function (knownOf) {
  const { _findPath, _pathCache, _resolveFilename: resolve, _resolveLookupPaths, _stat, globalPaths } = Module;
  const extensions = ownKeys(Module._extensions).join();
  const isPathConstant = (process.env.NODE_PATH ?? "").split(":").every((folder) => !folder || CONSTANT_FOLDER.test(folder));
  const findsAsUsual = () =>
    isPathConstant &&
    Module._findPath === _findPath &&
    Module._pathCache === _pathCache &&
    Module._resolveLookupPaths === _resolveLookupPaths &&
    Module._stat === _stat &&
    Module.globalPaths === globalPaths &&
    ownKeys(Module._extensions).join() === extensions;

  /** @param {string} name @param {any} parent @param {boolean} isMain @param {unknown} options */
  Module._resolveFilename = function (name, parent, isMain, options) {
    const known = isMain || options ? undefined : knownOf(parent?.filename);
    const found = known?.found.get(name);
    if (!found || parent.paths?.join() !== known?.folders || !findsAsUsual()) return apply(resolve, this, arguments);
    return found.cacheKey ? (_pathCache[found.cacheKey] ??= found.file) : found.file;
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
