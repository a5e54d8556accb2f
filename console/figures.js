// A tenant's live figures: gathering them, and their charts.

import { get, now } from "./api.js";
import { HISTORY_S, chart, forgetOld } from "./chart.js";
import { clock, h, milliseconds, sum } from "./dom.js";

/** The last seconds are asked for again, since a busy node may report them late. */
const OVERLAP_S = 4;

export class Figures {
  /** From Unix seconds to the limits as they then were, and the tallies by function. */
  #seconds = new Map();
  #until = 0;
  #isLost = false;

  async refresh() {
    const { counted_from, counted_until, tallies, limits } = await get("figures", {
      since: Math.max(0, this.#until - OVERLAP_S),
    });
    const bySecond = Map.groupBy(tallies, ([second]) => second);
    for (let second = Math.max(counted_from, this.#until - OVERLAP_S); second < counted_until; second++) {
      const fresh = new Map(bySecond.get(second)?.map(([, name, tally]) => [name, tally]));
      // Only an owner knows what was running, so its word is not given up for its successor's.
      const known = this.#seconds.get(second);
      if (fresh.has("") || !known?.tallies.has(""))
        this.#seconds.set(second, { limits: limits.findLast((it) => it.from <= second), tallies: fresh });
    }
    this.#until = counted_until;
    this.#isLost = false;
    forgetOld(this.#seconds, counted_until);
  }

  /** Until the next refresh, nothing is known of the present. */
  lose() {
    this.#isLost = true;
  }

  /** Nothing was counted before the console was opened, which a new chart had better say. */
  note() {
    const first = Math.min(...this.#seconds.keys());
    return (
      !this.#isLost &&
      first > this.#until - HISTORY_S &&
      h(
        "small.grey",
        this.#seconds.size ? `counting since ${clock(first * 1000)}` : "starting to count…",
        " (“Last hour” shows what came before)",
      )
    );
  }

  /** The points for one function's charts, or with no name for the whole account's. */
  points(name) {
    const point = ({ limits, tallies }) => {
      const own = name ? [tallies.get(name) ?? {}] : [...tallies.values()];
      const reserved = (name) => (limits && Object.hasOwn(limits.reserved, name) ? limits.reserved[name] : null);
      const isShared = (other) => other && reserved(other) == null;
      const shared = () => sum([...tallies], ([other, tally]) => (isShared(other) ? tally.running : 0));
      const ifOwned = (running) => (tallies.has("") ? running : null);
      return {
        ...total(own),
        running: ifOwned(tallies.get(name ?? "")?.running ?? 0),
        shared: ifOwned(shared()),
        limit: name ? (reserved(name) ?? limits?.unreserved) : limits?.concurrency,
      };
    };
    const points = new Map([...this.#seconds].map(([second, known]) => [second, point(known)]));
    // A chart calls its last point "now".
    const present = this.#isLost ? Math.max(this.#until, Math.floor(now() / 1000)) : this.#until - 1;
    return points.size && !points.has(present) ? points.set(present, {}) : points;
  }

  /** The time that `lastMinute` covers, which is shorter if counting has only just begun, or was interrupted. */
  lastMinuteInWords() {
    const seconds = this.#recent().map(([second]) => second);
    const first = Math.min(...seconds);
    const time = first > this.#until - 60 && first < Infinity ? `since ${clock(first * 1000)}` : "in the last minute";
    const missing = this.#until - first - seconds.length;
    return missing > 0 ? `${time}, without ${missing} s that were not counted` : time;
  }

  /** Gives what a function did in the last minute, and what it is running now. A figure that is not known is left out. */
  lastMinute() {
    const recent = this.#recent();
    const byName = Map.groupBy(
      recent.flatMap(([, { tallies }]) => [...tallies]),
      ([name]) => name,
    );
    const present = this.#seconds.get(this.#until - 1)?.tallies;
    return (name) =>
      recent.length > 0 && {
        ...total(byName.get(name)?.map(([, tally]) => tally) ?? []),
        running: present?.has("") ? (present.get(name)?.running ?? 0) : null,
      };
  }

  #recent() {
    return this.#isLost ? [] : [...this.#seconds].filter(([second]) => second >= this.#until - 60);
  }
}

function total(tallies) {
  const fields = ["invokes", "errors", "cold_starts", "throttles", "unserved", "wait_us"];
  const sums = Object.fromEntries(fields.map((field) => [field, sum(tallies, (tally) => tally[field])]));
  if (!sums.invokes) return sums;
  const longest_ms = Math.max(...tallies.map((tally) => tally.longest_wait_us ?? 0)) / 1000;
  return { ...sums, wait_ms: sums.wait_us / sums.invokes / 1000, longest_ms };
}

/** A function with no concurrency of its own shares its limit, so its chart shows all that counts against it. */
export function charts(sharesLimit) {
  const others = sharesLimit && { "with others": ["violet", "shared"] };
  return [
    chart("Invokes", { "a second": ["blue", "invokes"] }),
    chart("Concurrency", { running: ["amber", "running"], ...others, limit: ["grey", "limit"] }),
    chart("Wait", { mean: ["green", "wait_ms"], longest: ["grey", "longest_ms"] }, milliseconds),
    chart("Errors", { failed: ["red", "errors"], "not run (503)": ["violet", "unserved"] }),
    chart("Throttles", { "a second": ["orange", "throttles"] }),
    chart("Cold starts", { "a second": ["ice", "cold_starts"] }),
  ];
}
