// The events that were given up on, of one function or of all.

import { call, get } from "./api.js";
import { count, dateAndTime, every, h, indented, show, table } from "./dom.js";

const CAUSES = {
  RetriesExhausted: "Every attempt failed",
  EventAgeExceeded: "Too old",
  FunctionGone: "Its function is gone",
  RecursiveLoop: "Its destinations loop",
  Interrupted: "Interrupted too often",
  InitTimedOut: "Its function never finished initializing",
  DestinationFull: "It succeeded, but its destination's queue was full",
};

export function deadLetters(name, signal) {
  const [list, detail] = [h("div.scrolls"), h("div")];
  let next;

  const refresh = async () => {
    const page = await get("dead-letters", { function: name, next });
    const turnTo = (label, token) => button(label, token, () => ((next = token), refresh()));
    show(
      list,
      table(page.dead_letters, columns, "No dead letters."),
      h(
        "div.bar.grey",
        `Events waiting or running, in the whole account: ${count(page.queued)}`,
        page.unread_stores.length > 0 && h("span.amber", "A store is out of reach, so some may be missing."),
        next && turnTo("First page"),
        page.next && turnTo("Next page", page.next),
      ),
    );
  };
  const button = (label, key, action) =>
    h(
      "button",
      { "data-for": key, onclick: () => action().catch(({ message }) => show(detail, h("p.red", message))) },
      label,
    );
  const open = async (id) => {
    const { payload, error } = await get(`dead-letters/${id}`);
    const last = error && [h("h3", "Last error"), h("pre.red", indented(error))];
    show(detail, h("h3", `Payload of ${id}`), h("pre", indented(payload ?? "")), last);
    detail.scrollIntoView({ block: "nearest" });
  };
  const change = async (verb, id) => {
    if (verb === "purge" && !confirm(`Delete event ${id} for good?`)) return;
    const post = async (filter) =>
      (await call("POST", `dead-letters/${verb}`, { body: JSON.stringify(filter) })).json();
    let { skipped } = await post({ id });
    if (skipped && confirm("Its function was deleted. Send it to a new function of the same name?")) {
      ({ skipped } = await post({ id, to_new_function: true }));
    }
    show(detail, skipped > 0 && h("p.red", "The event was not sent, because its function was deleted."));
    await refresh();
  };
  const columns = {
    Accepted: (it) => dateAndTime(it.accepted_unix_ms),
    Function: (it) => [it.function, it.qualifier && `:${it.qualifier}`],
    Cause: (it) => CAUSES[it.cause],
    "#Attempts": (it) => it.attempts,
    "Last error": (it) => h("code.wraps", gist(it.error ?? "")),
    "#": ({ id }) => [
      button("Show", id, () => open(id)),
      button("Send again", id, () => change("redrive", id)),
      button("Delete", id, () => change("purge", id)),
    ],
  };
  every(3000, signal, refresh);
  return h("div", list, detail);
}

/** Only the start of an error is kept, so it may not parse. */
const gist = (error) => (error.match(/"errorMessage": ?"((?:[^"\\]|\\.)*)/)?.[1] ?? error).slice(0, 120);
