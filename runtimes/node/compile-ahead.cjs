// @ts-check
// Compiles every function of a template's modules. V8 would otherwise compile each at its first call, in every clone.
//
// It asks the debugger where they could have breakpoints. With V8's flag for eager compilation, stack traces would lack the
// names that it infers from `a.b = function () {}`.
"use strict";

const MEMORY_BYTES = Number(process.env.AWS_LAMBDA_FUNCTION_MEMORY_SIZE) * (1 << 20);
/** Bytecode takes about twice the memory of its source, so this keeps it to a small part of the function's memory. */
const MAX_SOURCE_BYTES = Math.min(MEMORY_BYTES / 32, 16 << 20);
// While it is being compiled, the densest code takes this much.
const PEAK_PER_SOURCE_BYTE = 20;
const PEAK_PER_FUNCTION = 700;
/** What the sandbox is charged for before the import, and some slack. */
const BYTES_AT_FIRST = 16 << 20;

// These are made before the function's code can replace what they are made from.
/** @type {any} */
const session = new (require("node:inspector").Session)();
const { connect, disconnect, post } = session;
const { closeSync, constants, openSync, readSync } = require("node:fs");
const { fileURLToPath } = require("node:url");
const chunk = Buffer.allocUnsafeSlow(16 << 10);
const { rss } = process.memoryUsage;
// Most of it is Node's program, which costs the function nothing.
const rssAtFirst = rss();

exports.MAX_SOURCE_BYTES = MAX_SOURCE_BYTES;

exports.compileFunctions = function () {
  /** @type {{ scriptId: string, url: string, length: number }[]} */
  const scripts = [];
  session.emit = (/** @type {string} */ event, /** @type {any} */ message) => {
    if (event === "Debugger.scriptParsed") scripts[scripts.length] = message.params;
  };
  connect.call(session);
  try {
    post.call(session, "Debugger.enable");
    for (let index = 0, room = MAX_SOURCE_BYTES; index < scripts.length; index++) {
      const { scriptId, url, length } = scripts[index];
      if (length > room || !/^(file:\/\/)?\/(?!var\/runtime\/(bootstrap|node\/))/.test(url)) continue;
      const spare = MEMORY_BYTES - BYTES_AT_FIRST - (rss() - rssAtFirst) - length * PEAK_PER_SOURCE_BYTE;
      if (spare < countFunctions(url) * PEAK_PER_FUNCTION) continue;
      room -= length;
      post.call(session, "Debugger.getPossibleBreakpoints", { start: { scriptId, lineNumber: 0 } });
    }
  } finally {
    disconnect.call(session);
  }
};

/** It may count too many. The debugger would need tens of bytes for each character to give the source. @param {string} url */
function countFunctions(url) {
  let [fd, found] = [-1, 0];
  try {
    fd = openSync(url.startsWith("/") ? url : fileURLToPath(url), constants.O_RDONLY | constants.O_NONBLOCK);
    for (let offset = 0, size; offset < 3 * MAX_SOURCE_BYTES && (size = readSync(fd, chunk, 0, chunk.length, offset)); offset += size) {
      for (const mark of ["=>", "){", ") {"]) {
        for (let at = chunk.indexOf(mark); at >= 0 && at < size; at = chunk.indexOf(mark, at + 1)) found++;
      }
    }
  } catch {
    // A script need not come from a file.
  }
  if (fd >= 0) closeSync(fd);
  return found;
}
