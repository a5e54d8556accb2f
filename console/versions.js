// A function's versions, and the aliases that lead to them.

import { get, getAll } from "./api.js";
import { badge, count, dateAndTime, every, h, show, sum, table } from "./dom.js";

// Each takes a call of its own.
const MAX_TEMPLATES_SHOWN = 8;

/** Newest first, from `$LATEST` on. */
export async function versionsAndAliases(name) {
  const list = (what) => getAll(`/2015-03-31/functions/${name}/${what.toLowerCase()}`, what);
  const [[latest, ...published], aliases] = await Promise.all([list("Versions"), list("Aliases")]);
  return [[latest, ...published.reverse()], aliases];
}

export function versions(name, signal) {
  const view = h("div.scrolls");
  const refresh = async () => {
    const [versions, aliases] = await versionsAndAliases(name);
    const shares = Map.groupBy(aliases.flatMap(sharesOf), (share) => share.version);
    const templates = new Map();
    const likely = versions.filter((it, index) => index < 2 || shares.has(it.Version)).slice(0, MAX_TEMPLATES_SHOWN);
    const ask = (version) => get(`functions/${encodeURIComponent(`${name}:${version}`)}/template`);
    await Promise.allSettled(likely.map(async ({ Version }) => templates.set(Version, await ask(Version))));
    const label = ({ alias, weight }) => badge(weight < 1 ? `${alias} ${+(100 * weight).toFixed(2)}%` : alias, "amber");
    const columns = {
      Version: (it) => h("b", it.Version),
      Aliases: (it) => shares.get(it.Version)?.map(label),
      Modified: (it) => dateAndTime(it.LastModified.replace("+0000", "Z")),
      Code: (it) => h("code", { title: `SHA-256 ${it.CodeSha256}` }, it.CodeSha256.slice(0, 10)),
      "#Size": (it) => `${count(Math.ceil(it.CodeSize / 1000))} kB`,
      "#Memory": (it) => `${it.MemorySize} MB`,
      "#Timeout": (it) => `${it.Timeout} s`,
      Starts: (it) => h("span.wraps", templates.get(it.Version)?.summary ?? ""),
      Description: (it) => h("span.wraps", it.Description),
    };
    show(view, table(versions, columns));
  };
  every(5000, signal, refresh, { views: [view] });
  return view;
}

function sharesOf({ Name: alias, FunctionVersion, RoutingConfig }) {
  const canaries = Object.entries(RoutingConfig?.AdditionalVersionWeights ?? {});
  const main = [FunctionVersion, 1 - sum(canaries, ([, weight]) => weight)];
  return [main, ...canaries].map(([version, weight]) => ({ alias, version, weight }));
}
