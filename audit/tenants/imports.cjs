// @ts-check
// imports.py in Node.
const crypto = require("node:crypto");
const fs = require("node:fs");
const net = require("node:net");

const MARKS = "/tmp/imports";
exports.work = 0;
for (let number = 0; number < 30_000_000; number++) exports.work += (number * number) % 7;
// The sharing ends where `process` was last used before the first effect, so this follows the computing.
const { FIRST, RECORDER, AWS_LAMBDA_FUNCTION_NAME: NAME } = process.env;

const mark = () => fs.appendFileSync(MARKS, "x");
/** @type {(what: string) => Promise<unknown>} */
const report = (what) =>
  new Promise((resolve, reject) => {
    const link = net.connect(7001, RECORDER).on("close", resolve).on("error", reject);
    link.resume().write(`${NAME} ${what}\n`);
  });

if (FIRST === "file") mark();
const early = FIRST === "connection" ? report("early") : null;
const native = FIRST === "native" ? crypto.randomBytes(12).toString("hex") : null;
const generated = FIRST === "generator" ? Math.random() : null;
const started = Date.now();
const date = new Date();
const steady = process.hrtime.bigint();
const id = crypto.randomUUID();
const settings = { jitter: Math.random(), id };

if (FIRST !== "file") mark();
const { user, system } = process.cpuUsage();
const reported = report(id);
const ended = Date.now();
const ages = [ended - started, ended - date.getTime(), Number(process.hrtime.bigint() - steady) / 1e6];

const { perform } = require("../handler.cjs");

/** @type {(event: any, context: unknown) => Promise<unknown>} */
exports.handle = async (event, context) => {
  await Promise.all([early, reported]);
  const at_import = {
    id,
    values: [id, settings.jitter, native, generated, steady].filter(Boolean).map(String),
    ages: ages.map((ms) => ms / 1000),
    marks: fs.readFileSync(MARKS, "utf8"),
    cpu_s: (user + system) / 1e6,
    agrees: settings.id === id,
  };
  const later = [Math.random(), crypto.randomUUID(), crypto.randomBytes(12).toString("hex")];
  return perform(event, context, () => {}, { at_import, later });
};
