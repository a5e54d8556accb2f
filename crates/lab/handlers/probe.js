// The lab's Node handler. crates/model/src/probe.rs describes its request and its answer.

// The code and the environment each carry the stamp, so that a mix of two versions shows as 0.
const written = require("node:fs").readFileSync(`${__dirname}/stamp`, "utf8");
const stamp = written === process.env.PROBE_STAMP ? Number(written) : 0;

let sandbox;
let runs = 0;
let latest = 0;

exports.handler = (event) => exports.run(event);

/** Awaits `work`, sleeps as asked, and returns the evidence together with the fields that `work` returned. */
exports.run = async ({ token, sleep_us, echo, pad }, work) => {
  const start_us = now();
  if (sandbox === undefined && !process.env.LANTERNFISH_PRIMING) {
    // A name drawn at import or during priming would be the same in all clones of a template.
    sandbox = Math.floor(Math.random() * 2 ** 53);
    runs = 0;
  }
  const run = ++runs;
  const previous = latest;
  latest = token;
  const results = work && (await work());
  const wake_us = now() + sleep_us;
  // Node's timers may fire up to a millisecond early.
  for (let left_us = sleep_us; left_us > 0; left_us = wake_us - now()) {
    await new Promise((resolve) => setTimeout(resolve, Math.ceil(left_us / 1000)));
  }
  const digest = adler32(pad);
  const end_us = now();
  return { token, digest, stamp, sandbox, run, previous, start_us, end_us, pad: echo ? pad : "", ...results };
};

function now() {
  return Number(process.hrtime.bigint() / 1000n);
}

function adler32(text) {
  let low = 1;
  let high = 0;
  for (let i = 0; i < text.length; i++) {
    low = (low + text.charCodeAt(i)) % 65521;
    high = (high + low) % 65521;
  }
  return high * 65536 + low;
}
