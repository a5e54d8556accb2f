// @ts-check
// Collects a template's heap, and leaves its clones as much room to allocate as the import had.
//
// Compacting shrinks the young generation to its least size. A framework's first invoke would then collect it several times, and
// copy what survives to new pages, which can't be prefetched. journal/young-generation.md has the figures.
"use strict";

const { cachedDataVersionTag: hashFlags, getHeapSpaceStatistics } = require("node:v8");
const requireAddon = require("node:module").createRequire(__filename);
/** @type {{ setV8Flags(flags: string): void }} */
const { setV8Flags } = requireAddon("./addon.node");
/** @type {{ collectGarbage(): void, collectWithoutShrinking(): void }} */
const native = requireAddon("./cloning.node");
const tiering = require("./tiering.cjs");

// These are taken before the function's code can replace them.
const [List, { round }] = [Array, Math];
const YOUNG_SPACE = getHeapSpaceStatistics().findIndex(({ space_name }) => space_name === "new_space");

const USUAL_GROWTH_FACTOR = 2;
const [BALLAST_WORDS, MAX_BALLAST_LISTS] = [8192, 128];

/** This also ends any collection that is under way. */
exports.collect = function () {
  const grownBytes = youngBytes();
  native.collectGarbage();
  const leastBytes = youngBytes();
  const factor = round(grownBytes / leastBytes);
  if (!(factor > 1) || tiering.hasOwnFlags()) return;

  // V8 grows it once as much has survived as it holds, and shrinks it again in a clone that allocates little.
  setV8Flags(`--semi-space-growth-factor=${factor}`);
  /** @type {unknown} */
  let ballast;
  for (let count = 0; count < MAX_BALLAST_LISTS && youngBytes() < 1.5 * leastBytes; count++) ballast = [ballast, List(BALLAST_WORDS)];
  ballast = undefined;
  setV8Flags(`--semi-space-growth-factor=${USUAL_GROWTH_FACTOR}`);
  // Only a full collection sets the size at which the next begins, and that must allow for the young generation.
  collectWithoutShrinking();
};

function youngBytes() {
  const space = getHeapSpaceStatistics()[YOUNG_SPACE];
  return space.space_used_size + space.space_available_size;
}

function collectWithoutShrinking() {
  const hash = hashFlags();
  setV8Flags("--expose-gc");
  native.collectWithoutShrinking();
  // NODE_OPTIONS may have set it already.
  if (hashFlags() !== hash) setV8Flags("--no-expose-gc");
}
