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
const isAny = (field) => (row) => Number(row[field] > 0);
const most = (field) => (row) => row[field] ?? -1;
/** What ranks a row higher. By default rows keep their places while their figures change, and trouble comes first. */
const ORDERS = {
  "Trouble first": ["errors", "unserved", "throttles", "invokes", "running"].map(isAny),
  "Most invokes": [most("invokes")],
  "Most errors": [most("errors")],
  "Most throttles": [most("throttles")],
  "Most cold starts": [most("cold_starts")],
  "By name": [],
};
const TABS = {
  versions: ["Versions and aliases", versions],
  logs: ["Logs", logs],
  triggers: ["Triggers", triggers],
  "dead-letters": ["Dead letters", deadLetters],
  test: ["Test invoke", testInvoke],
};

export function tenantView(signedIn, signal) {
  const [view, figures, forms] = [h("div.stack"), new Figures(), new Map()];
  const [range, listing] = [new TimeRange(), listControls()];
  // These outlast a page, so that a read that fails stays labelled on the next.
  const [title, liveFigures] = [h("div.title"), h("div", { hidden: "" })];
  const liveLabel = h("div.label", liveFigures);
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
      ? functionPage(view, title, found, Object.hasOwn(TABS, tab) ? tab : "versions", until, forms, past)
      : accountPage(view, title, listing, until, past);
    draw(account, figures);
  };
  // Going back may change the range too, and there is then no `hashchange`.
  addEventListener("popstate", route, { signal });
  route();
  const redraw = () => {
    liveLabel.hidden = Boolean(range.bounds);
    draw(account, figures);
  };
  range.addEventListener("change", redraw, { signal });
  listing.filter.oninput = listing.order.onchange = redraw;
  const readAccount = async () => {
    account = await get("account");
    redraw();
  };
  const readFigures = async () => {
    await figures.refresh();
    redraw();
  };
  every(3000, signal, readAccount, { views: [title] });
  every(1000, signal, readFigures, { views: [liveFigures], onLost: () => (figures.lose(), redraw()) });
  return h("div.stack", title, liveLabel, view);
}

function listControls() {
  const options = Object.keys(ORDERS).map((label) => h("option", label));
  return {
    filter: h("input", { type: "search", placeholder: "Find a function", "aria-label": "Find a function" }),
    order: h("select", { "aria-label": "Order" }, options),
    rows: MAX_ROWS,
  };
}

function accountPage(view, title, listing, signal, past) {
  const [heading, list, plots] = [h("h2"), h("div.scrolls"), charts(false)];
  const { filter, order } = listing;
  view.replaceChildren(
    ...past.around(plots, list),
    h("section.panel", h("div.bar", heading, order, filter), list),
    panel("Triggers", triggers(null, signal)),
    panel("Dead letters", deadLetters(null, signal)),
  );
  let drawAgain;
  const more = h("button", { onclick: () => ((listing.rows += 4 * MAX_ROWS), drawAgain()) }, "Show more");
  const rest = h("span");
  const footer = h("div.bar.grey", rest, more);
  list.after(footer);
  return function draw(account, figures) {
    drawAgain = () => draw(account, figures);
    const limits = badge(`${count(account.unreserved)} of ${count(account.concurrency)} runs unreserved`);
    show(title, h("h1", "All functions"), limits, suspension(account), past.isLive() && figures.note());
    const points = figures.points();
    plots.forEach((plot) => plot.draw(points));

    const totalsOf = past.isLive() ? figures.lastMinute() : past.totalsOf;
    show(heading, past.isLive() ? `Functions, ${figures.lastMinuteInWords()}` : "Functions, in this range");
    const names = new Set(account.functions.map((it) => it.name));
    const deleted = past.names().filter((name) => !names.has(name));
    const rows = [...account.functions, ...deleted.map((name) => ({ name, runtime: "deleted" }))]
      .filter((it) => it.name.toLowerCase().includes(filter.value.trim().toLowerCase()))
      .map((it) => ({ ...it, ...totalsOf(it.name) }));
    const ranks = ORDERS[order.value];
    rows.sort((a, b) => ranks.map((rank) => rank(b) - rank(a)).find(Boolean) ?? a.name.localeCompare(b.name, "en"));
    const tally = (field, colour) => (row) => h(row[field] ? `span.${colour}` : "span.grey", count(row[field]));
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
    show(list, table(rows.slice(0, listing.rows), columns, none));
    footer.hidden = rows.length <= listing.rows;
    show(rest, !footer.hidden && `And ${count(rows.length - listing.rows)} more.`);
  };
}

function functionPage(view, title, { name, reserved }, tab, signal, forms, past) {
  const plots = charts(reserved == null);
  const link = ([id, [label]]) => h("a", { href: `#${name}/${id}`, "aria-current": id === tab && "page" }, label);
  const tabs = h("section.panel.tabs", h("nav", Object.entries(TABS).map(link)), TABS[tab][1](name, signal, forms));
  view.replaceChildren(...past.around(plots), tabs);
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
