// Lets a version's later sandboxes reuse the V8 bytecode that its first one compiled during init.
//
// The cache is a 4-byte length, a JSON list of [key, length], and then each module's cached data. It covers CommonJS
// modules only: Node 20 has no way to give V8 cached data for an ES module.
"use strict";

const Module = require("node:module");
const { Script } = require("node:vm");
const { checksum } = require("./addon.node");

// A reply to the worker may not be much larger.
const MAX_CACHE_BYTES = 6_000_000;
const WRAPPER_START = "(function (exports, require, module, __filename, __dirname) {\n";
// In Node 20, `import()` fails in a script that came from cached data, and in code that such a script evaluates.
const MAY_IMPORT_DYNAMICALLY = /\b(?:import|eval|(?:Async)?Function)\s*(?:\(|\/[*/])/;

/**
 * Takes modules from `cache` until the returned function is called. If `cache` is empty, that function returns a new
 * one. It is made that late so that it also holds the functions that V8 compiled when they were first called.
 */
module.exports = function useCompileCache(cache) {
  const isProducer = cache.length === 0;
  const compileAndRun = Module.prototype._compile;
  const defaultWrapper = Module.wrap("");
  let cachedData = isProducer ? new Map() : decode(cache);
  let scripts = new Map();

  /** Returns undefined if Node must compile this module itself. */
  function compile(source, filename) {
    // V8 checks only the source's length, and a transpiler or a generated file may give other code for the same path.
    const key = `${checksum(source)} ${filename}`;
    if (isProducer ? MAY_IMPORT_DYNAMICALLY.test(source) : !cachedData.has(key)) return;
    try {
      const options = { filename, lineOffset: -1, cachedData: cachedData.get(key) };
      const script = new Script(`${WRAPPER_START}${source}\n})`, options);
      if (isProducer) scripts.set(key, script);
      return script.runInThisContext();
    } catch {
      // Node reports the syntax error, or finds that this is an ES module.
    }
  }

  function compileWithCache(source, filename, format) {
    const isCustomized = process.sourceMapsEnabled || Module.wrap("") !== defaultWrapper;
    const body = cachedData && !isCustomized && (format ?? "commonjs") === "commonjs" && compile(source, filename);
    if (!body) return compileAndRun.apply(this, arguments);
    // Node still runs a stub, so that it makes the module's `require` and keeps its other caches as usual.
    this.takeCompiledBody = () => delete this.takeCompiledBody && body;
    return compileAndRun.call(this, "return module.takeCompiledBody().apply(this, arguments)", filename, format);
  }

  Module.prototype._compile = compileWithCache;
  return function finish() {
    if (Module.prototype._compile === compileWithCache) Module.prototype._compile = compileAndRun;
    const produced = scripts.size > 0 ? encode(scripts) : "";
    cache = cachedData = scripts = undefined;
    return produced;
  };
};

/** Leaves out the modules that don't fit. */
function encode(scripts) {
  const [index, parts] = [[], []];
  let room = MAX_CACHE_BYTES;
  for (const [key, script] of scripts) {
    const data = script.createCachedData();
    const size = Buffer.byteLength(JSON.stringify([key, data.length])) + 1 + data.length;
    if (size > room) continue;
    room -= size;
    index.push([key, data.length]);
    parts.push(data);
  }
  const header = Buffer.from("    " + JSON.stringify(index));
  header.writeUInt32LE(header.length - 4);
  return Buffer.concat([header, ...parts]);
}

function decode(cache) {
  let offset = 4 + cache.readUInt32LE(0);
  const index = JSON.parse(cache.toString("utf8", 4, offset));
  return new Map(index.map(([key, length]) => [key, cache.subarray(offset, (offset += length))]));
}
