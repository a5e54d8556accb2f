// Notes which code makes each connection during a template's init. Clones find it closed, which that code must survive.
"use strict";

const { subscribe, unsubscribe } = require("node:diagnostics_channel");
const { Socket } = require("node:net");
const { framesBelow, lineOf, matcher, packageOf, sourceOf } = require("./callers.cjs");

const MAX_FRAMES = 24;
// Node's HTTP clients drop a pooled connection when it is closed, whichever package uses them.
const HTTP_CLIENT = /^node:(_http_agent|internal\/deps\/undici)|\/node_modules\/undici\//;
// ioredis connects again by itself. This is the source around its call, which a bundle keeps.
const isIoredis = matcher({ after: /^[^]{0,400}\.firstError\s*=/ });
// These wrap `connect`, and so are among the callers of other packages' connections.
const TRACERS = /^(dd-trace|newrelic|@opentelemetry\/|@sentry\/)/;
// A larger file may be a bundle, in which packages can't be told from the function's own code.
const MAX_OWN_SOURCE_LENGTH = 16 << 10;

/** By socket: `{ name, isHttp, reconnects, isOwn }`. */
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

/** A server expects its clients to hang up. */
function noteAccepted({ socket }) {
  owners.set(socket, { reconnects: true });
}

function findOwner(frames) {
  const callers = frames.filter((frame) => !frame.isBuiltIn);
  const caller = callers.find((frame) => !TRACERS.test(packageOf(frame))) ?? callers[0];
  const isHttp = frames.some(({ file }) => HTTP_CLIENT.test(file));
  if (!caller) return { isHttp };
  const isOwn = !isHttp && !packageOf(caller) && sourceOf(caller.file).length <= MAX_OWN_SOURCE_LENGTH;
  return { name: packageOf(caller) ?? lineOf(caller), isHttp, isOwn, reconnects: !isHttp && isIoredis(caller) };
}

/** An HTTP client calls `unref` on a connection that is idle, so one that has a reference is serving a request. */
function isBusy(socket, { isHttp }) {
  if (socket.connecting || socket.secureConnecting || socket.writableLength) return true;
  return isHttp && Boolean(socket._httpMessage || tcpHandleOf(socket)?.hasRef());
}

const tcpHandleOf = (socket) => socket._handle?._parent ?? socket._handle;

/**
 * Sorts the open connections. Clones may find `closable` closed, and `warnings` names those of them that the function's
 * own code must make again. `culprits` names the owners of the rest, which may still become closable if `isBusy`.
 */
exports.review = function () {
  const review = { closable: [], warnings: new Set(), culprits: new Set(), isBusy: false };
  for (const [socket, owner] of owners) {
    // Both ends of a Unix socket are in this process, so clones get a working pair.
    if (socket.destroyed || tcpHandleOf(socket)?.constructor.name === "Pipe") {
      owners.delete(socket);
      continue;
    }
    const survives = owner.isHttp || owner.reconnects || owner.isOwn;
    if (survives && !isBusy(socket, owner)) {
      review.closable.push(tcpHandleOf(socket)?.fd);
      if (owner.isOwn) review.warnings.add(owner.name);
    } else {
      review.isBusy ||= survives;
      review.culprits.add(survives ? `a request of ${owner.name ?? "fetch"} that has not finished` : owner.name);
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
  for (const [socket, { isHttp, reconnects }] of owners) if (isHttp || reconnects) socket.destroy();
  owners.clear();
};
