// A test invoke. It is a real one, and counts against the limit.

import { call } from "./api.js";
import { badge, h, indented, milliseconds, show } from "./dom.js";
import { versionsAndAliases } from "./versions.js";

const LONGEST_RUN_MS = 910_000;

export function testInvoke(name) {
  const qualifier = h("select", { "aria-label": "Version or alias" }, h("option", "$LATEST"));
  const payload = h("textarea", { rows: 9, spellcheck: "false", "aria-label": "Payload" }, "{}");
  const [button, result] = [h("button.primary", "Invoke"), h("output")];
  const fail = ({ message }) => show(result, h("p.red", message));

  versionsAndAliases(name).then(([versions, aliases]) => {
    const names = [...aliases.map((it) => it.Name), ...versions.slice(1).map((it) => it.Version)];
    qualifier.append(...names.map((name) => h("option", name)));
  }, fail);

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
  const options = { query: { Qualifier }, body, headers: { "x-amz-log-type": "Tail" }, patience: LONGEST_RUN_MS };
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
