// @ts-check
// The schedules, queues and bookings of one function, or of all.

import { get } from "./api.js";
import { count, every, h, show, table } from "./dom.js";

/**
 * @typedef {object} Trigger
 * @property {string} kind
 * @property {string} name
 * @property {string[]} functions
 * @property {string} source
 * @property {string} state
 * @property {number | null} last_run_unix_ms
 * @property {number | null} next_run_unix_ms
 * @property {number | null} lag
 * @property {string | null} last_error
 * @property {number | null} last_error_unix_ms
 */

/**
 * @param {string | null} name
 * @param {AbortSignal} signal
 */
export function triggers(name, signal) {
  const view = h("div.scrolls.triggers");
  /** @type {string | undefined} */
  let next;

  const refresh = async () => {
    const askedFor = next;
    const page = await get("triggers", { function: name, next });
    if (askedFor !== next) return;
    /** @type {(label: string, token?: string) => Element} */
    const link = (label, token) => h("button", { "data-for": token, onclick: () => turnTo(token) }, label);
    show(
      view,
      table(page.triggers, columns, "No schedules, queues or bookings."),
      page.triggers.length > 0 &&
        h("small.grey", "If a schedule's function fails, that shows under Errors and Dead letters."),
      page.is_partial && h("p.amber", "No dispatcher answered, so last runs, lags and errors are missing."),
      (next || page.next) && h("div.bar.grey", next && link("First page"), page.next && link("Next page", page.next)),
    );
  };
  /** @param {string} [token] */
  const turnTo = (token) => {
    next = token;
    // The next poll tries again, and tells of a failure.
    refresh().catch(() => {});
  };
  every(3000, signal, refresh, { views: [view] });
  return view;
}

/** It names the browser's zone, since a schedule may have another. @param {number | null} ms */
const time = (ms) => (ms == null ? "–" : new Date(ms).toLocaleString("sv", { timeZoneName: "shortOffset" }));

/** @type {Record<string, (row: Trigger) => unknown>} */
const columns = {
  Trigger: (row) => [h("span.grey", row.kind), " ", h("span.wraps", row.name)],
  Function: (row) => h("span.wraps", row.functions.join(", ")),
  Source: (row) => h("code.wraps", row.source),
  State: (row) => row.state,
  "Last run": (row) => h("span.breaks", time(row.last_run_unix_ms)),
  "Next run": (row) => h("span.breaks", time(row.next_run_unix_ms)),
  "#Lag": (row) => count(row.lag),
  "Trigger's last error": (row) =>
    row.last_error && h("span.red.wraps", `${time(row.last_error_unix_ms)}: ${row.last_error}`),
};
