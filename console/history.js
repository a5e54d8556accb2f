// @ts-check
// A tenant's past: choosing a range of time, and its charts.

import { get, now } from "./api.js";
import { chart } from "./chart.js";
import { dateAndTime, every, h, milliseconds, show } from "./dom.js";

const [HOUR_S, DAY_S] = [3600, 86_400];
const LENGTHS = {
  "Last hour": HOUR_S,
  "Last 6 hours": 6 * HOUR_S,
  "Last 2 days": 2 * DAY_S,
  "Last 14 days": 14 * DAY_S,
  "Last 3 months": 90 * DAY_S,
  "Last 15 months": 456 * DAY_S,
};
const POINTS = 600;
const REFRESH_MS = 10_000;
const IDLE = { invokes: 0, errors: 0, throttles: 0, unserved: 0, cold_starts: 0, concurrency: 0 };

/** @typedef {{ last?: number, from?: number, until?: number }} Choice */

/** It is kept in the page's address, as `?last=SECONDS` or `?from=…&until=…`, so that it can be shared. */
export class TimeRange extends EventTarget {
  /** @returns {Choice} */
  get choice() {
    const query = new URLSearchParams(location.search);
    const [last, from, until] = ["last", "from", "until"].map((name) => Math.floor(Number(query.get(name))));
    return last > 0 ? { last } : from > 0 && until > 0 ? { from, until } : {};
  }

  set choice(choice) {
    const query = new URLSearchParams(Object.entries(choice).map(([name, time]) => [name, String(time)]));
    history.replaceState(null, "", `?${query}${location.hash}`);
    this.dispatchEvent(new Event("change"));
  }

  /** Going back undoes it. @type {(from: number, until: number) => void} */
  zoom = (from, until) => {
    history.pushState(null, "", location.href);
    this.choice = { from, until };
  };

  /** In Unix seconds, or null while the live figures are shown. */
  get bounds() {
    const { last, from, until } = this.choice;
    const second = Math.ceil(now() / 1000);
    return last ? { from: Math.max(1, second - last), until: second } : from && until ? { from, until } : null;
  }
}

/**
 * The range's controls and charts.
 * @param {TimeRange} range
 * @param {string | undefined} name of a function, or none for the account
 * @param {AbortSignal} signal
 * @param {() => void} redraw draws the rest of the page
 */
export function pastCharts(range, name, signal, redraw) {
  const plots = [
    chart("Invokes", { ran: ["blue", "invokes"] }),
    chart("Concurrency", { "most at once": ["amber", "concurrency"] }),
    chart("Duration", { p50: ["green", "p50_ms"], p99: ["grey", "p99_ms"] }, milliseconds),
    chart("Errors", { failed: ["red", "errors"], "not run (503)": ["violet", "unserved"] }),
    chart("Throttles", { refused: ["orange", "throttles"] }),
    chart("Cold starts", { waited: ["ice", "cold_starts"] }),
  ];
  const [grid, note, bar] = [h("div.charts"), h("small.grey"), controls(range)];
  /** @type {Element[]} */
  let livePlots = [];
  /** Null until the range has been read. @type {Map<string, object> | null} */
  let functions = null;
  let reading = new AbortController();
  /** What shows its figures. @type {Element[]} */
  let views = [];

  /** @param {AbortSignal} isStale */
  const read = async (isStale) => {
    const { bounds } = range;
    const [answer, list] = await Promise.all([
      get("history", { ...bounds, function: name, points: POINTS }),
      name ? { functions: [] } : get("history/functions", bounds),
    ]);
    if (isStale.aborted) return;
    const { from, until, period, total } = answer;
    const span = Math.max(1, Math.ceil((until - from) / period) - 1);
    const points = new Map(Array.from({ length: span + 1 }, (_, x) => [from + x * period, IDLE]));
    for (const point of answer.points) points.set(point.time, point);
    plots.forEach((plot) => plot.draw(points, { first: from, period, span, total, zoom: range.zoom }));
    show(note, `Each point is ${length(period)}. Drag over a chart to zoom in.`, warning(answer.gaps ?? []));
    functions = new Map();
    for (const it of list.functions) functions.set(it.name, it);
    redraw();
  };
  const start = () => {
    reading.abort();
    reading = new AbortController();
    const { bounds } = range;
    const isBackwards = bounds && bounds.from >= bounds.until;
    bar.update();
    functions = null;
    plots.forEach((plot) => plot.draw(new Map(), null));
    grid.replaceChildren(...(bounds ? plots : livePlots));
    show(note, isBackwards ? "The range must start before it ends." : bounds && "Reading…");
    const until = AbortSignal.any([signal, reading.signal]);
    // A long range changes slowly, and costs more to read.
    if (!bounds || isBackwards) return;
    const onLost = () => functions || show(note);
    every(Math.max(REFRESH_MS, (bounds.until - bounds.from) / 10), until, () => read(until), { views, onLost });
  };
  range.addEventListener("change", () => (start(), redraw()), { signal });
  return {
    isLive: () => !range.bounds,
    names: () => [...(functions?.keys() ?? [])],
    /** @param {string} name */
    totalsOf: (name) => functions && (functions.get(name) ?? IDLE),
    /**
     * The elements to show, which hold the live charts until a range is chosen.
     * @param {Element[]} live
     * @param {Element[]} others that show the range's figures too
     */
    around(live, ...others) {
      livePlots = live;
      views = [grid, ...others];
      start();
      return [h("div.bar.range", note, bar.elements), grid];
    },
  };
}

/** @param {{ from: number }[]} gaps the times from which some counts are missing */
function warning([first, ...rest]) {
  if (!first) return null;
  const times = dateAndTime(first.from * 1000).slice(0, -3) + (rest.length ? " and later" : "");
  return h("span.amber", ` These figures may be too low: some counts from ${times} are missing.`);
}

/** @param {TimeRange} range */
function controls(range) {
  const choices = [["Live", ""], ...Object.entries(LENGTHS), ["Custom", "custom"]];
  const select = h(
    "select",
    { "aria-label": "Time range" },
    choices.map(([label, value]) => h("option", { value }, label)),
  );
  const inputs = ["From", "Until"].map((label) => h("input", { type: "datetime-local", "aria-label": label }));
  /** @param {HTMLInputElement} input */
  const seconds = (input) => new Date(input.value).getTime() / 1000;
  select.onchange = () => {
    const until = Math.ceil(now() / 60_000) * 60;
    if (select.value === "custom") range.choice = range.bounds ?? { from: until - HOUR_S, until };
    else range.choice = select.value ? { last: Number(select.value) } : {};
  };
  for (const input of inputs) {
    input.onchange = () => {
      const [from, until] = inputs.map(seconds);
      if (from > 0 && until > 0) range.choice = { from, until };
    };
  }
  const update = () => {
    const { last, from, until } = range.choice;
    select.value = from ? "custom" : (last ?? "");
    inputs.forEach((input, index) => {
      input.hidden = !from;
      // Setting the value of an input would reset the part of it that is being typed.
      const time = [from, until][index];
      if (time && seconds(input) !== time) input.value = dateAndTime(time * 1000).slice(0, -3);
    });
  };
  return { elements: [inputs, select], update };
}

/** @param {number} seconds */
function length(seconds) {
  const size = [DAY_S, HOUR_S].find((size) => seconds % size === 0) ?? 60;
  const unit = { [DAY_S]: "day", [HOUR_S]: "hour" }[size] ?? "minute";
  return seconds === size ? `one ${unit}` : `${seconds / size} ${unit}s`;
}
