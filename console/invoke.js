// A test invoke. It is a real one, and counts against the limit.

import { call } from "./api.js";
import { badge, every, h, indented, milliseconds, show } from "./dom.js";
import { versionsAndAliases } from "./versions.js";

const MAX_RUN_MS = 910_000;

/** `forms` has each function's form, so that it is as it was when its tab is opened again. */
export function testInvoke(name, signal, forms) {
  if (!forms.has(name)) forms.set(name, form(name));
  const qualifier = forms.get(name).querySelector("select");
  const refresh = async () => {
    const [versions, aliases] = await versionsAndAliases(name);
    const names = [...aliases.map((it) => it.Name), ...versions.map((it) => it.Version)];
    // `deploy` points an alias, by default `live`, at the code that the CLI and the URL run.
    const chosen = qualifier.value || (names.includes("live") ? "live" : names[0]);
    show(
      qualifier,
      [...new Set([...names, chosen])].map((name) => h("option", name)),
    );
    qualifier.value = chosen;
  };
  every(5000, signal, refresh, { views: [qualifier] });
  return forms.get(name);
}

function form(name) {
  const qualifier = h("select", { "aria-label": "Version or alias", required: "" });
  const payload = h("textarea", { rows: 9, spellcheck: "false", "aria-label": "Payload" }, "{}");
  // A quick function has answered by the second click of a double click, which must not run it again.
  const [button, result] = [
    h("button.primary", { onclick: ({ detail: clicks }) => clicks <= 1 }, "Invoke"),
    h("output"),
  ];
  const fail = ({ message }) => show(result, h("p.red", message));

  const onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    show(result, h("p.empty", "Running…"));
    await run(name, qualifier.value, payload.value).then((answer) => show(result, answer), fail);
    button.disabled = false;
  };
  return h("div.halves", h("form", { onsubmit }, h("div.bar", qualifier, button), payload), result);
}

async function run(name, Qualifier, body) {
  const began = performance.now();
  const options = { query: { Qualifier }, body, headers: { "x-amz-log-type": "Tail" }, timeoutMs: MAX_RUN_MS };
  const response = await call("POST", `/2015-03-31/functions/${name}/invocations`, options);
  const [text, header] = [await response.text(), (name) => response.headers.get(name)];
  const tail = Uint8Array.from(atob(header("x-amz-log-result") ?? ""), (character) => character.charCodeAt());
  return [
    h(
      "div.bar",
      header("x-amz-function-error") ? badge("failed", "red") : badge("succeeded", "green"),
      `version ${header("x-amz-executed-version")}, in ${milliseconds(performance.now() - began)}`,
      h("code.grey", header("x-amzn-requestid")),
    ),
    h("pre", indented(text)),
    tail.length > 0 && [h("h3", "The end of its log"), h("pre", new TextDecoder().decode(tail))],
  ];
}
