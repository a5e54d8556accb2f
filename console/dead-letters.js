// The events that were given up on, of one function or of all.

import { call, get } from "./api.js";
import { count, dateAndTime, every, h, indented, show, table } from "./dom.js";

const CAUSES = {
  RetriesExhausted: "Every attempt failed",
  EventAgeExceeded: "Too old",
  FunctionGone: "Its function is gone",
  RecursiveLoop: "Its destinations loop",
  Interrupted: "Interrupted, as by a restore from a backup",
  InitTimedOut: "Its function never finished initializing",
  DestinationDenied: "It succeeded, but its role may not invoke its destination",
  DestinationFull: "It succeeded, but its destination's queue was full",
};

const MAX_GONE_ROWS = 200;

/** A row keeps its place when its letter has gone, so that no other letter's buttons move under the pointer. */
export function deadLetters(name, signal) {
  const view = h("div.scrolls.letters");
  const rows = new Map();
  let page, next;

  const refresh = async () => {
    const [askedFor, askedAt] = [next, performance.now()];
    const answer = await get("dead-letters", { function: name, next });
    if (askedFor !== next) return;
    page = answer;
    const letters = new Map(page.dead_letters.map((letter) => [letter.id, letter]));
    for (const [id, letter] of letters) rows.set(id, Object.assign(rows.get(id) ?? {}, letter));
    for (const row of rows.values()) {
      if (row.changedAt > askedAt) continue;
      // Its store may only be out of reach.
      if (!letters.has(row.id)) row.gone ||= !page.unread_stores.length && "No longer a dead letter.";
      else if (row.gone) [row.gone, row.problem] = [null, row.changedAt && "It was sent again, and failed again."];
    }
    if ([...rows.values()].filter((row) => row.gone).length > MAX_GONE_ROWS) clearGone();
    draw();
  };
  const clearGone = () => rows.forEach((row, id) => row.gone && rows.delete(id));
  const turnTo = (token) => {
    next = token;
    rows.clear();
    show(view, h("p.empty", "Loading…"));
    // The next poll tries again, and tells of a failure.
    refresh().catch(() => {});
  };
  const draw = () => {
    const all = [...rows.values()];
    const link = (label, token) => h("button", { "data-for": token, onclick: () => turnTo(token) }, label);
    show(
      view,
      all.length > 0 && table(all, columns),
      all.every((row) => row.gone) &&
        h("p.empty", page.unread_stores.length ? "None in the stores that answered." : "No dead letters."),
      h(
        "div.bar.grey",
        `Events waiting or running, in the whole account: ${count(page.queued)}`,
        page.unread_stores.length > 0 && h("span.amber", "A store is out of reach, so some may be missing."),
        next && link("First page"),
        page.next && link("Next page", page.next),
        all.some((row) => row.gone) &&
          h("button", { onclick: () => (clearGone(), draw()) }, "Hide those that are gone"),
      ),
    );
  };
  const button = (label, { id }, action) => {
    const onclick = async ({ detail: clicks }) => {
      const row = rows.get(id);
      if (clicks > 1 || row.isBusy || row.gone) return;
      [row.isBusy, row.problem] = [true, null];
      await action(row).catch(({ message }) => (row.problem = message));
      row.isBusy = false;
      draw();
    };
    return h("button", { "data-for": id, onclick }, label);
  };
  const columns = {
    Event: (row) => [h("code", { title: row.id }, row.id.slice(0, 8)), " ", dateAndTime(row.accepted_unix_ms)],
    Function: (row) => h("span.wraps", row.function, row.qualifier && `:${row.qualifier}`),
    Cause: (row) => h("span.wraps", CAUSES[row.cause]),
    "#Attempts": (row) => row.attempts,
    "Last error": (row) => [
      row.gone ? h("span.green", row.gone) : h("code.wraps", gist(row.error ?? "")),
      row.problem && h("p.red.wraps", row.problem),
      !row.gone && row.opened && details(row.opened),
    ],
    "#": (row) =>
      h(
        row.gone ? "span.gone" : "span",
        button("Show", row, toggle),
        button("Send again", row, redrive),
        button("Delete", row, purge),
      ),
  };
  every(3000, signal, refresh, { views: [view] });
  return view;
}

async function toggle(row) {
  row.opened = !row.opened && (await get(`dead-letters/${row.id}`));
}

async function redrive(row) {
  let answer = await post("redrive", { id: row.id });
  if (answer.skipped && confirm("Its function was deleted. Send it to a new function of the same name?")) {
    answer = await post("redrive", { id: row.id, to_new_function: true });
  }
  if (answer.skipped) throw new Error("The event was not sent, because its function was deleted.");
  markGone(row, answer, "Sent again.");
}

async function purge(row) {
  if (confirm(`Delete event ${row.id} for good?`)) markGone(row, await post("purge", { id: row.id }), "Deleted.");
}

function markGone(row, { dead_letters: changed }, outcome) {
  row.gone = changed.length ? outcome : "Nothing was done: it is no longer a dead letter.";
  row.changedAt = performance.now();
}

const post = async (verb, filter) =>
  (await call("POST", `dead-letters/${verb}`, { body: JSON.stringify(filter) })).json();

const details = ({ id, payload, error }) => [
  h("h3.wraps", `Payload of ${id}`),
  h("pre", indented(payload ?? "")),
  error && [h("h3", "Last error"), h("pre.red", indented(error, unescaped))],
];

/** Only the start of an error is kept, so it may not parse. */
function gist(error) {
  const field = (name) => error.match(new RegExp(String.raw`"${name}": ?"((?:[^"\\]|\\.)*)`))?.[1];
  return unescaped([field("errorType"), field("errorMessage")].filter(Boolean).join(": ") || error).slice(0, 120);
}

const unescaped = (json) => json.replace(/\\(u[\da-fA-F]{4}|["\\/bfnrt])/g, (escape) => JSON.parse(`"${escape}"`));
