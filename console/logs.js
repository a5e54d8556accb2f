// What a function printed: its newest lines, followed live, or a page at a time from some while ago.

import { get, now } from "./api.js";
import { clock, dateAndTime, every, h } from "./dom.js";

const PAGE = 300;
const MOST_LINES = 2000;
const NO_LINES = "No lines were found.";
const RANGES = { Live: 0, "From an hour ago": 3_600_000, "From a day ago": 86_400_000, "From a week ago": 604_800_000 };

export function logs(name, signal) {
  const range = h(
    "select",
    { "aria-label": "Range" },
    Object.keys(RANGES).map((label) => h("option", label)),
  );
  const filter = h("input", { type: "search", placeholder: "Text or a request ID", "aria-label": "Filter" });
  const view = h("div", h("div.bar", range, filter), h("div"));
  let [reading, shown] = [new AbortController(), ""];

  const search = (text = filter.value.trim()) => {
    reading.abort();
    reading = new AbortController();
    filter.value = shown = text;
    const read = (rest) => get(`functions/${name}/logs`, { search: text, limit: PAGE, ...rest });
    const line = ({ unix_ms, request_id, level, message }) =>
      h(
        "p",
        h("time", (isToday(unix_ms) ? clock : dateAndTime)(unix_ms)),
        h("button", { title: "Only this request", onclick: () => search(request_id ?? "") }, request_id?.slice(0, 8)),
        h("span", level ? `${level} ${message}` : message),
      );
    const list = h("div.log", { role: "log", tabindex: 0 }, h("p.empty", "Reading…"));
    view.lastChild.replaceWith(list);
    const ago = RANGES[range.value];
    if (ago) showPage(list.firstChild, read, line, { from: now() - ago });
    else follow(list, read, line, AbortSignal.any([signal, reading.signal]));
  };
  range.onchange = () => search();
  filter.onchange = () => filter.value.trim() === shown || search();
  // Clearing the box with its × is an input, and not yet a change.
  filter.oninput = () => filter.value || filter.onchange();
  search();
  return view;
}

const isToday = (ms) => new Date(ms).toDateString() === new Date(now()).toDateString();

/** Adds the newest of the lines that have arrived since the last look. Any others are a click away. */
function follow(list, read, line, signal) {
  let query = { newest: true };
  const placeholder = list.firstChild;
  const isAtEnd = () => list.scrollTop + list.clientHeight >= list.scrollHeight - 20;
  const refresh = async () => {
    // A full list starts again from the newest page, but not while somebody is reading further up.
    const isFull = list.children.length > MOST_LINES;
    if (isFull && !isAtEnd()) return;
    if (isFull) query = { newest: true };
    const page = await read(query).catch((error) => {
      placeholder.textContent = error.message;
      throw error;
    });
    const wasAtEnd = isAtEnd();
    if (page.lines.length || page.next) placeholder.remove();
    else placeholder.textContent = NO_LINES;
    if (isFull) list.replaceChildren();
    list.append(...rows(page, read, line, query));
    query = { newest: true, arrived_since: page.arrived };
    if (wasAtEnd) list.scrollTop = list.scrollHeight;
  };
  every(1000, signal, refresh, { views: [list] });
}

/** A page's lines, with a button on the side on which the read goes on. */
function rows({ lines, next }, read, line, query) {
  if (!next) return lines.map(line);
  const onclick = () => showPage(more, read, line, { ...query, next });
  const more = h("button", { onclick }, query.newest ? "Earlier lines" : "Later lines");
  return query.newest ? [more, ...lines.map(line)] : [...lines.map(line), more];
}

/** Puts a page where `place` is, or else the reason and a way to try again. */
async function showPage(place, read, line, query) {
  place.disabled = true;
  try {
    const found = rows(await read(query), read, line, query);
    const isAlone = !place.previousSibling && !place.nextSibling;
    place.replaceWith(...(found.length || !isAlone ? found : [h("p.empty", NO_LINES)]));
  } catch (error) {
    const onclick = () => showPage(failure, read, line, query);
    const failure = h("p.red", error.message, h("button", { onclick }, "Try again"));
    place.replaceWith(failure);
  }
}
