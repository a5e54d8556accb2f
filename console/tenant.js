// What a tenant sees: its account at `#`, and one function at `#NAME` or `#NAME/TAB`.

import { get } from "./api.js";
import { deadLetters } from "./dead-letters.js";
import { badge, count, every, h, milliseconds, panel, show, table } from "./dom.js";
import { Figures, charts } from "./figures.js";
import { TimeRange, pastCharts } from "./history.js";
import { testInvoke } from "./invoke.js";
import { logs } from "./logs.js";
import { triggers } from "./triggers.js";
import { versions } from "./versions.js";

const MAX_ROWS = 50;
const TABS = {
  versions: ["Versions and aliases", versions],
  logs: ["Logs", logs],
  triggers: ["Triggers", triggers],
  "dead-letters": ["Dead letters", deadLetters],
  test: ["Test invoke", testInvoke],
};

export function tenantView(signedIn, signal) {
  const [view, figures, forms] = [h("div.stack"), new Figures(), new Map()];
  const range = new TimeRange();
  let [account, page, draw] = [signedIn, new AbortController(), null];

  const route = () => {
    page.abort();
    page = new AbortController();
    const [name, tab] = location.hash.slice(1).split("/");
    // A function that has been deleted still has logs and dead letters.
    const found = account.functions.find((it) => it.name === name) ?? (/^[\w-]{1,64}$/.test(name) && { name });
    const until = AbortSignal.any([signal, page.signal]);
    const past = pastCharts(range, found?.name, until, () => draw(account, figures));
    draw = found
      ? functionPage(view, found, Object.hasOwn(TABS, tab) ? tab : "versions", until, forms, past)
      : accountPage(view, until, past);
    draw(account, figures);
  };
  // Going back may change the range too, and there is then no `hashchange`.
  addEventListener("popstate", route, { signal });
  route();
  every(3000, signal, async () => (account = await get("account")));
  every(1000, signal, async () => {
    await figures.refresh();
    draw(account, figures);
  });
  return view;
}

function accountPage(view, signal, past) {
  const [title, list, plots] = [h("div.title"), h("div.scrolls"), charts(false)];
  const filter = h("input", { type: "search", placeholder: "Find a function", "aria-label": "Find a function" });
  const heading = h("h2");
  view.replaceChildren(
    title,
    ...past.around(plots),
    h("section.panel", h("div.bar", heading, filter), list),
    panel("Triggers", triggers(null, signal)),
    panel("Dead letters", deadLetters(null, signal)),
  );
  return function draw(account, figures) {
    filter.oninput = () => draw(account, figures);
    const limits = badge(`${count(account.unreserved)} of ${count(account.concurrency)} runs unreserved`);
    show(title, h("h1", "All functions"), limits, suspension(account), past.isLive() && figures.note());
    const points = figures.points();
    plots.forEach((plot) => plot.draw(points));

    const totals = past.isLive() ? figures.lastMinute() : past.functions();
    show(heading, past.isLive() ? `Functions, ${figures.lastMinuteInWords()}` : "Functions, in this range");
    const names = new Set(account.functions.map((it) => it.name));
    const deleted = past.isLive() ? [] : [...totals.keys()].filter((name) => !names.has(name));
    const rows = [...account.functions, ...deleted.map((name) => ({ name, runtime: "deleted" }))]
      .filter((it) => it.name.toLowerCase().includes(filter.value.trim().toLowerCase()))
      .map((it) => ({ ...it, ...totals.get(it.name) }));
    rows.sort((a, b) => totals.has(b.name) - totals.has(a.name));
    const ifNone = past.isLive() && !points.size ? null : 0;
    const tally = (field, colour) => (row) =>
      h(row[field] ? `span.${colour}` : "span.grey", count(row[field] ?? ifNone));
    const columns = {
      Name: ({ name }) => h("a.wraps", { href: `#${name}` }, name),
      Runtime: (row) => row.runtime,
      "#Invokes": tally("invokes", ""),
      "#Errors": tally("errors", "red"),
      "#Throttles": tally("throttles", "orange"),
      "#Cold starts": tally("cold_starts", ""),
      ...(past.isLive()
        ? { "#Mean wait": (row) => milliseconds(row.wait_ms), "#Running": tally("running", "amber") }
        : { "#p99 duration": (row) => milliseconds(row.p99_ms), "#Most at once": tally("concurrency", "amber") }),
      "#Limit": (row) => (row.reserved == null ? h("span.grey", "shared") : count(row.reserved)),
    };
    const none = filter.value
      ? "No function has such a name."
      : "None yet. Run “lanternfish init”, then “lanternfish deploy”.";
    const more = rows.length > MAX_ROWS && h("p.empty", `And ${count(rows.length - MAX_ROWS)} more.`);
    show(list, table(rows.slice(0, MAX_ROWS), columns, none), more);
  };
}

function functionPage(view, { name, reserved }, tab, signal, forms, past) {
  const [title, plots] = [h("div.title"), charts(reserved == null)];
  const link = ([id, [label]]) => h("a", { href: `#${name}/${id}`, "aria-current": id === tab && "page" }, label);
  const tabs = h("section.panel.tabs", h("nav", Object.entries(TABS).map(link)), TABS[tab][1](name, signal, forms));
  view.replaceChildren(title, ...past.around(plots), tabs);
  return (account, figures) => {
    const it = account.functions.find((it) => it.name === name);
    const facts = it
      ? [it.runtime, `${it.memory_mb} MB`, `${it.timeout_s} s timeout`]
      : ["no function has this name now"];
    const url = (href) => h("a.url", { href, target: "_blank", rel: "noreferrer" }, href);
    const heading = h("h1", h("a", { href: "#" }, "Functions"), " / ", name);
    show(
      title,
      heading,
      facts.map((fact) => badge(fact)),
      suspension(account),
      past.isLive() && figures.note(),
      it?.urls.map(url),
    );
    const points = figures.points(name);
    plots.forEach((plot) => plot.draw(points));
  };
}

const suspension = (account) => account.suspended && badge("the operator has suspended this account", "red");
