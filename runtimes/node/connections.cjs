// Notes which code makes each connection during a template's init. Only an idle one in an HTTP pool may be closed for clones.
"use strict";

const { subscribe, unsubscribe } = require("node:diagnostics_channel");
const { Socket } = require("node:net");
const { framesBelow, lineOf, packageOf } = require("./callers.cjs");

const MAX_FRAMES = 24;
// Node's HTTP clients drop a pooled connection when it is closed, whichever package uses them.
const HTTP_CLIENT = /^node:(_http_agent|internal\/deps\/undici)|\/node_modules\/undici\//;
// These wrap `connect`, and so are among the callers of other packages' connections.
const TRACERS = /^(dd-trace|newrelic|@opentelemetry\/|@sentry\/)/;

/** By socket: `{ name, isHttp, isAccepted }`. */
const owners = new Map();
let isRecording = false;

exports.record = function () {
  isRecording = true;
  const original = Socket.prototype.connect;
  Socket.prototype.connect = function connect() {
    if (isRecording) owners.set(this, findOwner(framesBelow(connect, MAX_FRAMES)));
    return Reflect.apply(original, this, arguments);
  };
  subscribe("net.server.socket", noteAccepted);
};

/** Its client is in this process too. If that may be closed, the server only sees an idle client hang up. */
function noteAccepted({ socket }) {
  owners.set(socket, { isAccepted: true });
}

function findOwner(frames) {
  const callers = frames.filter((frame) => !frame.isBuiltIn);
  const caller = callers.find((frame) => !TRACERS.test(packageOf(frame))) ?? callers[0];
  const isHttp = frames.some(({ file }) => HTTP_CLIENT.test(file));
  return { name: caller && (packageOf(caller) ?? lineOf(caller)), isHttp };
}

/** Node's agents and undici each mark a connection while it waits in a pool, and drop it from there if it is closed. */
function isPooled(socket) {
  const isUndicisMark = (key) => key.description === "no ref" && socket[key] === true;
  if (Object.getOwnPropertySymbols(socket).some(isUndicisMark)) return true;
  return socket.listeners("error").some(({ name }) => name === "freeSocketErrorListener");
}

const tcpHandleOf = (socket) => socket._handle?._parent ?? socket._handle;

/**
 * Sorts the open connections. Clones may find `closable` closed. `culprits` names the owners of the rest, which may still
 * become closable if `isBusy`.
 */
exports.review = function () {
  const review = { closable: [], culprits: new Set(), isBusy: false };
  for (const [socket, owner] of owners) {
    // Both ends of a Unix socket are in this process, so clones get a working pair.
    if (socket.destroyed || tcpHandleOf(socket)?.constructor.name === "Pipe") {
      owners.delete(socket);
      continue;
    }
    if ((owner.isAccepted ? !socket._httpMessage : isPooled(socket)) && !socket.writableLength) {
      review.closable.push(tcpHandleOf(socket)?.fd);
    } else {
      review.isBusy ||= Boolean(owner.isHttp);
      review.culprits.add(owner.isHttp ? `a request of ${owner.name ?? "fetch"} that has not finished` : owner.name);
    }
  }
  return review;
};

exports.stopRecording = function () {
  isRecording = false;
  unsubscribe("net.server.socket", noteAccepted);
};

/**
 * Called in each clone, so that no pool hands out a connection that it does not yet know to be closed. Waiting for the
 * event loop to notice would let the function's timers run before its after-restore hooks.
 */
exports.dropPooled = function () {
  for (const socket of owners.keys()) if (isPooled(socket)) socket.destroy();
  owners.clear();
};
