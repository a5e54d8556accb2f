// A cell's hosts, a square each. Healthy ones differ only in brightness, so that any other colour stands out.

import { badge, count, h } from "./dom.js";

/** The share of a host's seats that are running, above which it gets each brighter shade. */
const SHADES = [0, 0.05, 0.15, 0.3, 0.5, 0.75];
const AILMENTS = {
  backlogged: "starts are queued",
  shunned: "slow or out of reach",
  silent: "silent",
  draining: "draining",
  outside: "off the roster",
  unknown: "no owner to ask",
};
const MAX_NOTES = 8;

/** A cell's hosts, each with its worker's name and one word for its state. */
export function hostsOf({ live, roster }, workers) {
  if (!live) return roster.map((host) => ({ host, worker: workers.get(host), state: "unknown" }));
  const stateOf = (host) => (host.condition === "serving" && host.backlogged ? "backlogged" : host.condition);
  return live.hosts.map((host) => ({ ...host, state: stateOf(host), worker: workers.get(host.host) ?? host.worker }));
}

export function hostMap(hosts, hostsInRegion) {
  const size = hostsInRegion > 600 ? "small" : hostsInRegion > 60 ? "medium" : "large";
  return h(
    `div.hosts.${size}`,
    hosts.map((host) => square(host, size === "large")),
  );
}

function square({ host, worker, state, seats, resident, running }, hasRoom) {
  const shade = SHADES.filter((share) => running / seats > share).length;
  const load = seats && state !== "silent" ? `\n${running} running and ${resident} resident, of ${seats} seats` : "";
  const title = `Host ${host}${worker ? ` on ${worker}` : ""}: ${AILMENTS[state] ?? state}${load}`;
  return h(
    state === "serving" ? `i.shade-${shade}` : `i.${state}`,
    { title },
    hasRoom && state !== "silent" && h("span", running),
  );
}

export function legend() {
  const shades = [0, ...SHADES].map((_, shade) => h(`i.shade-${shade}`));
  const ailment = ([state, words]) => h("span", h(`i.${state}`), words);
  return h("div.hosts.legend", h("span", "idle", shades, "full"), Object.entries(AILMENTS).map(ailment));
}

/** What is wrong, in words and by worker, since hosts fail a worker at a time. */
export function ailments(hosts) {
  const ill = hosts.filter(({ state }) => state !== "serving" && state !== "unknown");
  const groups = [...Map.groupBy(ill, ({ worker, state }) => `${worker ?? "a new worker"}: ${AILMENTS[state]}`)];
  const note = ([words, { length, 0: first }]) =>
    badge(`${words} (${length > 1 ? `${count(length)} hosts` : `host ${first.host}`})`, first.state);
  const more = groups.length > MAX_NOTES && `and ${groups.length - MAX_NOTES} more`;
  return [groups.slice(0, MAX_NOTES).map(note), more];
}
