// What an operator sees: the cells and their hosts, the busiest tenants, and the event queue.

import { get, now } from "./api.js";
import { chart, forgetOld } from "./chart.js";
import { badge, clock, count, every, h, panel, show, sum, table } from "./dom.js";
import { ailments, hostMap, hostsOf, legend } from "./host-map.js";

const MAX_ROWS = 8;
/** What replaces a cell's state while the cluster's status can't be read. */
const UNREAD = { isUnread: true, live: null, rate: null, running: null, resident: null };
const unread = ({ host, worker }) => ({ host, worker, state: "unknown" });

export function operatorView(signal) {
  const [title, map, busiest, backlogs, takeovers] = ["div.title", "div", "div", "div", "div"].map((tag) => h(tag));
  const plots = [
    chart("Leases", { "a second": ["blue", "rate"] }),
    chart("Sandboxes", { running: ["amber", "running"], resident: ["grey", "resident"] }),
    chart("Events", { queued: ["violet", "queued"], dead: ["red", "dead"] }),
  ];
  const [points, changes] = [new Map(), []];
  let [before, shards, hosts] = [[], [], []];

  const readStatus = async () => {
    const status = await get("status");
    const workers = new Map(Object.entries(status.workers).flatMap(([name, hosts]) => hosts.map((id) => [id, name])));
    const cells = status.partitions.map((partition, index) => describe(partition, workers, before[index]));
    hosts = cells.flatMap((cell) => cell.hosts);
    const isNew = (cell, index) => before[index] && before[index].epoch !== cell.epoch;
    changes.unshift(
      ...cells.filter(isNew).map(({ id, epoch, owner }) => ({ id, epoch, owner, from: before[id].owner, at: now() })),
    );
    changes.splice(MAX_ROWS);
    before = cells;
    note(points, cells, shards);

    const hasChanged = ({ id }) => changes.some((change) => change.id === id && now() - change.at < 30_000);
    show(title, h("h1", "Cells"), summary(status, cells, hosts), ailments(hosts));
    plots.forEach((plot) => plot.draw(points));
    show(map, h("div.scrolls.cells", cellTable(cells, hosts.length, hasChanged)), legend());
    show(busiest, busiestTable(cells));
    const columns = { Seen: (it) => clock(it.at), "#Cell": (it) => it.id, "#Epoch": (it) => it.epoch };
    show(
      takeovers,
      table(
        changes,
        { ...columns, Owner: (it) => `${it.from ?? "nobody"} → ${it.owner}` },
        "None since this page was opened.",
      ),
    );
  };
  const loseStatus = () => {
    const cells = before.map((cell) => ({ ...cell, ...UNREAD, hosts: cell.hosts.map(unread) }));
    note(points, cells, shards);
    plots.forEach((plot) => plot.draw(points));
    show(title, h("h1", "Cells"), badge("cells and hosts: not known"));
    if (cells.length)
      show(
        map,
        h(
          "div.scrolls.cells",
          cellTable(cells, hosts.length, () => false),
        ),
        legend(),
      );
    show(busiest, h("p.empty", "Not known."));
  };
  every(1000, signal, readStatus, { views: [map, takeovers], onLost: loseStatus });

  const readBacklogs = async () => {
    ({ shards } = await get("backlogs"));
    show(backlogs, backlogTable(shards));
  };
  every(1000, signal, readBacklogs, { views: [backlogs], onLost: () => (shards = []) });

  const health = h("div.bar", { role: "group", "aria-label": "Nodes" });
  const readNodes = async () => show(health, nodeBadges((await get("nodes")).nodes));
  every(2000, signal, readNodes, { onLost: () => show(health, badge("nodes: not known")) });
  const below = [
    panel("Busiest tenants", busiest),
    panel("Event backlogs", backlogs),
    panel("Changes of owner", takeovers),
  ];
  return h("div.stack", title, health, h("div.charts", plots), h("section.panel", map), h("div.charts", below));
}

function describe(partition, workers, before) {
  const [hosts, { live }, last] = [hostsOf(partition, workers), partition, before?.live];
  // Each epoch's owner counts from zero, and has its own clock, in microseconds.
  const isComparable = live && last?.epoch === live.epoch && live.as_of > last.as_of;
  const rate = isComparable ? (1e6 * (live.leases_granted - last.leases_granted)) / (live.as_of - last.as_of) : null;
  // What a silent host last reported is no longer known to be so.
  const heard = hosts.filter((host) => host.state !== "silent");
  const total = (field) => (live ? sum(heard, (host) => host[field]) : null);
  return { ...partition, hosts, rate, running: total("running"), resident: total("resident"), seats: total("seats") };
}

/** A total that lacks one of its parts is left out, rather than drawn as a dip. */
function note(points, cells, shards) {
  const total = (parts, field) =>
    parts.length && parts.every((it) => it[field] != null) ? sum(parts, (it) => it[field]) : null;
  const totals = (parts, ...fields) => fields.map((field) => [field, total(parts, field)]);
  const point = Object.fromEntries([
    ...totals(cells, "rate", "running", "resident"),
    ...totals(shards, "queued", "dead"),
  ]);
  const second = Math.floor(Date.now() / 1000);
  // Answers drift against the clock, and now and then step over a second.
  if (points.has(second - 2) && !points.has(second - 1)) points.set(second - 1, point);
  points.set(second, point);
  forgetOld(points, second);
}

function summary({ tenants, moving_tenants }, cells, hosts) {
  const share = (all, what, isServing) => {
    const serving = all.filter(isServing).length;
    return badge(`${count(serving)} of ${count(all.length)} ${what} serving`, serving === all.length ? "green" : "red");
  };
  return [
    share(cells, "cells", (cell) => cell.live?.serving),
    share(hosts, "hosts", (host) => host.condition === "serving"),
    badge(`${cells.every((cell) => cell.live) ? "" : "at least "}${count(sum(cells, (cell) => cell.seats))} seats`),
    badge(`${count(tenants)} ${tenants === 1 ? "tenant" : "tenants"}`),
    moving_tenants.length > 0 && badge(`${count(moving_tenants.length)} moving`, "amber"),
  ];
}

function nodeBadges(nodes) {
  return [...Map.groupBy(nodes, (node) => node.role)].map(([role, all]) => {
    const unwell = all.filter((node) => node.state !== "ready");
    const ready = all.length - unwell.length;
    const works = ["etcd", "nats"].includes(role) ? ready > unwell.length : ready > 0;
    const tone = !works ? "red" : unwell.length ? "orange" : "green";
    const names = unwell.slice(0, MAX_ROWS).map((node) => badge(`${node.name} is ${node.state}`, tone));
    return [badge(`${role}: ${ready} of ${all.length} ready${works ? "" : ", too few to work"}`, tone), names];
  });
}

function cellTable(cells, hostsInRegion, hasChanged) {
  const state = ({ live, isUnread }) =>
    isUnread
      ? badge("not known")
      : !live
        ? badge("no answer", "red")
        : live.serving
          ? badge("serving", "green")
          : badge("not granting", "orange");
  return table(cells, {
    Cell: (cell) => h("b", cell.id),
    Owner: (cell) => h(hasChanged(cell) ? "span.amber" : "span", cell.owner ?? "nobody"),
    "#Epoch": (cell) => h(hasChanged(cell) ? "span.amber" : "span", cell.epoch),
    State: state,
    "#Tenants": (cell) => count(cell.live?.tenants),
    "#Leases/s": (cell) => count(cell.rate),
    "#Running": (cell) => count(cell.running),
    Hosts: (cell) => hostMap(cell.hosts, hostsInRegion),
  });
}

function busiestTable(cells) {
  const all = cells.flatMap(({ id, busiest }) => busiest.map((tenant) => ({ ...tenant, id })));
  const top = all.sort((a, b) => b.running - a.running).slice(0, MAX_ROWS);
  const columns = {
    Tenant: (it) => h("span.wraps", it.tenant),
    "#Cell": (it) => it.id,
    "#Running": (it) => [count(it.running), h("progress", { value: it.running, max: top[0].running })],
  };
  if (cells.every((cell) => cell.live)) return table(top, columns, "Nothing is running.");
  return [top.length > 0 && table(top, columns), h("p.empty", "Cells that gave no answer are left out.")];
}

const backlogTable = (shards) =>
  table(shards, {
    Shard: (it) => [h("b", it.shard), " ", it.dispatcher ? h("span.grey", it.dispatcher) : h("span.red", "not served")],
    "#Queued": (it) => count(it.queued),
    "#Dead": (it) => count(it.dead),
    Longest: ({ longest }) => longest && h("span.wraps", `${longest.tenant} (${count(longest.queued)})`),
  });
