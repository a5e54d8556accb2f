// What a function printed: followed live, or read a page at a time from some while ago.

import { get, now } from "./api.js";
import { clock, dateAndTime, every, h } from "./dom.js";

const PAGE = 300;
const MOST_LINES = 2000;
/** Each store delivers a line separately, so the IDs of two generations of this many lines are remembered. */
const LINES_IN_GENERATION = 250_000;
const FOLLOW_FROM_MS = 600_000;
const RANGES = { Live: 0, "From an hour ago": 3_600_000, "From a day ago": 86_400_000, "From a week ago": 604_800_000 };

export function logs(name, signal) {
  const range = h(
    "select",
    { "aria-label": "Range" },
    Object.keys(RANGES).map((label) => h("option", label)),
  );
  const filter = h("input", { type: "search", placeholder: "Words or a request ID", "aria-label": "Filter" });
  const view = h("div", h("div.bar", range, filter), h("div"));
  let reading = new AbortController();

  const search = (text = filter.value.trim()) => {
    reading.abort();
    reading = new AbortController();
    filter.value = text;
    const query = { [/^[\da-f-]{36}$/.test(text) ? "request_id" : "pattern"]: text, limit: PAGE };
    const read = (rest) => get(`functions/${name}/logs`, { ...query, ...rest });
    const [list, until, ago] = [
      h("div.log", { role: "log", tabindex: 0 }),
      AbortSignal.any([signal, reading.signal]),
      RANGES[range.value],
    ];
    const line = ({ unix_ms, request_id, level, message }) =>
      h(
        "p",
        h("time", (ago ? dateAndTime : clock)(unix_ms)),
        h("button", { title: "Only this request", onclick: () => search(request_id) }, request_id?.slice(0, 8)),
        h("span", level ? `${level} ${message}` : message),
      );
    view.lastChild.replaceWith(list);
    if (ago) leaf(list, read, line, { from: now() - ago });
    else follow(list, read, line, until);
  };
  range.onchange = filter.onchange = () => search();
  search();
  return view;
}

function follow(list, read, line, signal) {
  const query = { from: now() - FOLLOW_FROM_MS, arrived_since: "0" };
  let [seen, seenEarlier] = [new Set(), new Set()];
  every(1000, signal, async () => {
    const { lines, next, arrived } = await read(query);
    const wasAtEnd = list.scrollTop + list.clientHeight >= list.scrollHeight - 20;
    list.append(...lines.filter(({ id }) => !seen.has(id) && !seenEarlier.has(id)).map(line));
    if (next)
      list.append(h("p.amber", "Too many lines to follow, so some are skipped. Filter them, or choose a range."));
    for (const { id } of lines) seen.add(id);
    query.arrived_since = arrived;
    if (seen.size > LINES_IN_GENERATION) [seen, seenEarlier] = [new Set(), seen];
    while (list.children.length > MOST_LINES) list.firstChild.remove();
    if (wasAtEnd) list.scrollTop = list.scrollHeight;
  });
}

async function leaf(list, read, line, query) {
  try {
    const { lines, next } = await read(query);
    const more = h(
      "button",
      { onclick: () => (more.remove(), leaf(list, read, line, { ...query, next })) },
      "Later lines",
    );
    list.append(...lines.map(line), ...(next ? [more] : []));
  } catch (error) {
    list.append(h("p.red", error.message));
  }
}
