// @ts-check
// Compiles every function of a template's modules. V8 would otherwise compile each at its first call, in every clone.
//
// It asks the debugger where they could have breakpoints. With V8's flag for eager compilation, stack traces would lack the
// names that it infers from `a.b = function () {}`.
"use strict";

/** Bytecode takes about twice the memory of its source, so this keeps it to a small part of the function's memory. */
const MAX_SOURCE_BYTES = Math.min(Number(process.env.AWS_LAMBDA_FUNCTION_MEMORY_SIZE) * (32 << 10), 16 << 20);

// These are made before the function's code can replace what they are made from.
/** @type {any} */
const session = new (require("node:inspector").Session)();
const { connect, disconnect, post } = session;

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
      room -= length;
      post.call(session, "Debugger.getPossibleBreakpoints", { start: { scriptId, lineNumber: 0 } });
    }
  } finally {
    disconnect.call(session);
  }
};
