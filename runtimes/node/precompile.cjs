// @ts-check
// Does the pure work of loading in an exact template: finding, parsing and compiling the modules that its clones may need.
//
// No module's body is run. A wrong guess only wastes memory, because a body is used only for the very source that it came from.
"use strict";

const fs = require("node:fs");
/** @type {any} Node's types leave out the loader's own functions. */
const Module = require("node:module");
const { dirname } = require("node:path");
const { pathToFileURL } = require("node:url");
const { compileFunction } = require("node:vm");
const { compileFunctions, MAX_SOURCE_BYTES } = require("./compile-ahead.cjs");
const lookups = require("./lookups.cjs");
const { importModuleDynamically, silenceImportWarning, supply } = require("./module-bodies.cjs");

const MAX_GUESSED_SOURCE_BYTES = 2 * MAX_SOURCE_BYTES;
const PARAMETERS = ["exports", "require", "module", "__filename", "__dirname"];
// An absolute path may lead to a sandbox's own files.
const REQUIRE_CALL = /require\(\s*["']((?:\/opt\/|[^"'/\n])[^"'\n]*)["']\s*\)/g;
const NOT_EVALUATED = "lanternfish: the modules are linked";

/** @type {Map<string, lookups.Known & { body?: Function }> | undefined} By file, until the import is over. */
let compiled = new Map();
const stillCompiled = new WeakRef(compiled);
let sourceBytes = 0;
let isTemplate = true;

/** From now on the loader takes what has been compiled. @param {() => void} beforeBody */
exports.begin = function (beforeBody) {
  silenceImportWarning();
  lookups.cache((file) => stillCompiled.deref()?.get(/** @type {string} */ (file)));
  supply((source, filename) => {
    const known = stillCompiled.deref()?.get(filename);
    const body = (known?.source === source && known.body) || (isTemplate && compile(source, filename)?.body);
    // A module that is loaded twice gets new functions, as in Node.
    if (known) known.body = undefined;
    beforeBody();
    return body || undefined;
  });
};

exports.finishCompiling = function () {
  isTemplate = false;
  compileFunctions();
};

/** What has not been used is kept for the first invokes, and goes at the first full collection. So it costs the function no heap. */
exports.release = () => void (compiled = undefined);

/**
 * Compiles the handler's module and all that it names, and returns whether that left the loader as it should be. It must
 * come before any of the function's code, which could replace the functions that this calls.
 * @param {string} file @param {boolean} isEsModule
 */
exports.compileFrom = async function (file, isEsModule) {
  const loadedBefore = new Set(Object.keys(Module._cache));
  if (isEsModule && !(await link(file))) return false;
  // Linking has registered the CommonJS modules that are imported.
  const roots = isEsModule ? Object.keys(Module._cache).filter((name) => !loadedBefore.has(name)) : [file];
  if (!process.sourceMapsEnabled) compileRequired(roots);
  return true;
};

/**
 * Node's loader keeps what it has linked. A first import that throws ends the evaluation before it reaches the handler's.
 * @param {string} file
 */
async function link(file) {
  const urlOf = (/** @type {string} */ source) => `data:text/javascript,${encodeURIComponent(source)}`;
  const urls = [urlOf(`throw ${JSON.stringify(NOT_EVALUATED)}`), pathToFileURL(file).href];
  const [{ readFileSync }, { readFile }] = [fs, fs.promises];
  /** @type {any} */
  const read = (/** @type {Parameters<typeof readFileSync>} */ ...options) => {
    const source = readFileSync(...options);
    sourceBytes += source.length;
    return source;
  };
  // Node 20 would read on libuv's threads, which are not watched.
  Object.assign(fs, { readFileSync: read });
  Object.assign(fs.promises, { readFile: async (/** @type {URL} */ url) => read(url) });
  const thrown = await import(urlOf(urls.map((url) => `import ${JSON.stringify(url)};`).join(""))).catch((error) => error);
  Object.assign(fs, { readFileSync });
  Object.assign(fs.promises, { readFile });
  // An import of `node:fs` has copied those two.
  Module.syncBuiltinESMExports();
  return thrown === NOT_EVALUATED;
}

/** @param {string[]} roots */
function compileRequired(roots) {
  const { emitWarning } = process;
  // Finding a package may warn of its manifest. That is for when the function does so.
  process.emitWarning = () => {
    throw new Error("a warning");
  };
  const seen = new Set();
  // Depth first, which is about the order in which they will be needed.
  for (let pending = roots.toReversed(), file; sourceBytes < MAX_GUESSED_SOURCE_BYTES && (file = pending.pop()); ) {
    if (seen.has(file) || !/\.c?js$/.test(file)) continue;
    seen.add(file);
    const source = fs.readFileSync(file, "utf8");
    const known = compile(source, file);
    if (!known) continue;
    compiled?.set(file, known);
    known.folders = Module._nodeModulePaths(dirname(file)).join();
    const { resolve } = Module.createRequire(file);
    const names = Array.from(source.matchAll(REQUIRE_CALL), ([, name]) => name);
    for (const name of [...new Set(names)].reverse()) {
      try {
        if (!Module.isBuiltin(name)) known.found.set(name, lookups.findUnseen(resolve, name));
      } catch {
        // It is optional, or only text.
      }
    }
    pending.push(...Array.from(known.found.values(), (found) => found.file));
  }
  process.emitWarning = emitWarning;
}

/** Returns nothing for an ES module or a syntax error, which are left to Node. @param {string} source @param {string} filename */
function compile(source, filename) {
  sourceBytes += source.length;
  try {
    const body = compileFunction(source, PARAMETERS, { filename, importModuleDynamically });
    return { source, body, folders: "", found: new Map() };
  } catch {
    return undefined;
  }
}
