// Making elements and keeping them up to date. A string only ever becomes a text node or an attribute's value.

import { Refused, now } from "./api.js";

const MAX_CHARACTERS = 100_000;
const SLOW_MS = 5000;
const RETRY_MS = 2000;

/** `h("a.button", { href }, "text")`. Attributes are optional, and one that is a function is a listener. */
export const h = (selector, ...rest) => build((tag) => document.createElement(tag), selector, rest);
export const svg = (selector, ...rest) =>
  build((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag), selector, rest);

function build(create, selector, rest) {
  const [tag, ...classes] = selector.split(".");
  const element = create(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(rest[0]?.constructor === Object ? rest.shift() : {})) {
    if (typeof value === "function") element[name] = value;
    else if (isShown(value)) element.setAttribute(name, value);
  }
  element.append(...rest.flat(Infinity).filter(isShown));
  return element;
}

const isShown = (value) => value != null && value !== false;

/** Gives `parent` these children, touching only what differs, so that focus, hover and selection survive. */
export const show = (parent, ...children) => adopt(parent, h("div", children));

function adopt(parent, model) {
  const [olds, news] = [[...parent.childNodes], [...model.childNodes]];
  olds.slice(news.length).forEach((old) => old.remove());
  news.forEach((node, index) => {
    const old = olds[index];
    if (!old) return parent.append(node);
    if (old.isEqualNode(node)) return;
    // What has a listener is replaced, or it would go on acting on what it used to show.
    if (old.nodeName !== node.nodeName || !old.attributes || old.onclick || node.onclick) return old.replaceWith(node);
    for (const { name } of [...old.attributes]) if (!node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    adopt(old, node);
  });
}

/**
 * Runs `task` again and again until `signal` says that its view is gone. While it fails or is late, the header says so,
 * `views` are greyed out under a label, and `onLost` withdraws whatever must not be shown even so.
 * @param {number} ms
 * @param {AbortSignal} signal
 * @param {() => Promise<unknown>} task
 * @param {{ views?: Element[], onLost?: () => void }} [shown]
 */
export async function every(ms, signal, task, { views = [], onLost } = {}) {
  const [notice, label] = [h("span"), h("p.unread")];
  let readAt;
  const lose = (error) => {
    if (signal.aborted) return;
    const reason = error.message.replace(/(?<![.!?])$/, ".");
    const age = readAt ? `Last read at ${clock(readAt)}.` : "This could not be read.";
    const isAnswer = error instanceof Refused && views.length > 0;
    notice.textContent = `${reason} What you see may be out of date.`;
    label.textContent = isAnswer ? reason : age;
    views[0]?.before(label);
    views.forEach((view) => markStale(view, label, true));
    onLost?.();
    if (isAnswer) notice.remove();
    else dispatchEvent(new CustomEvent("trouble", { detail: { error, notice } }));
  };
  const clear = () => {
    notice.remove();
    label.remove();
    views.forEach((view) => markStale(view, label, false));
  };
  signal.addEventListener("abort", clear);
  while (!signal.aborted) {
    const began = performance.now();
    const slow = setTimeout(() => notice.isConnected || lose(new Error("The cluster is slow to answer.")), SLOW_MS);
    let period = ms;
    try {
      await task();
      readAt = now();
      clear();
    } catch (error) {
      lose(error);
      period = error instanceof Refused ? Math.max(ms, SLOW_MS) : Math.min(ms, RETRY_MS);
    }
    clearTimeout(slow);
    await new Promise((resolve) => setTimeout(resolve, began + period - performance.now()));
  }
}

/** For each view, the reads that are failing. */
const failing = new WeakMap();

function markStale(view, read, isStale) {
  const reads = failing.get(view) ?? new Set();
  failing.set(view, reads);
  if (isStale) reads.add(read);
  else reads.delete(read);
  view.classList.toggle("stale", reads.size > 0);
}

/** `columns` maps a heading to what an item shows under it. A heading that starts with # is over numbers. */
export function table(items, columns, ifEmpty) {
  if (!items.length) return h("p.empty", ifEmpty);
  const row = (tag, content) =>
    h(
      "tr",
      Object.keys(columns).map((name) => h(name[0] === "#" ? `${tag}.number` : tag, content(name))),
    );
  const head = h(
    "thead",
    row("th", (name) => name.replace("#", "")),
  );
  return h(
    "table",
    head,
    h(
      "tbody",
      items.map((item) => row("td", (name) => columns[name](item))),
    ),
  );
}

export const panel = (title, ...content) => h("section.panel", h("h2", title), content);
export const badge = (text, tone = "") => h(`span.badge.${tone}`, text);
export const sum = (items, of) => items.reduce((total, item) => total + (of(item) ?? 0), 0);

export const count = (number) => (number == null ? "–" : Math.round(number).toLocaleString("en"));
export const milliseconds = (ms) =>
  ms == null ? "–" : ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${Number(ms.toPrecision(ms < 100 ? 2 : 3))} ms`;
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const dateAndTime = (ms) => new Date(ms).toLocaleString("sv");

/** JSON, laid out for reading. Numbers keep their digits, which parsing alone would round. */
export function indented(text, ifNotJson = String) {
  if (text.length > MAX_CHARACTERS) return `${text.slice(0, MAX_CHARACTERS)}…`;
  try {
    const exact = (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value);
    return JSON.stringify(JSON.parse(text, exact), null, 2);
  } catch {
    return ifNotJson(text);
  }
}
