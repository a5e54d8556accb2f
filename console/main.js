// Signing in and out, and choosing the view.

import { BadKey, Refused, get, isSignedIn, region, signIn, signOut } from "./api.js";
import { badge, every, h } from "./dom.js";
import { operatorView } from "./operator.js";
import { tenantView } from "./tenant.js";

const [main, who, trouble] = ["main", "#who", "#trouble"].map((selector) => document.querySelector(selector));
let session = new AbortController();

addEventListener("trouble", ({ detail: { error, notice } }) =>
  error instanceof BadKey ? leave(error.message) : trouble.append(notice),
);
if (isSignedIn()) enter();
else leave();

/** Only a bad key signs the tab out. After any other failure it tries again. */
function enter() {
  session.abort();
  session = new AbortController();
  const entered = new AbortController();
  const until = AbortSignal.any([session.signal, entered.signal]);
  every(2000, until, async () => {
    const account = await get("account").catch((error) => {
      throw error instanceof Refused ? new BadKey(error.message) : error;
    });
    if (!until.aborted) showAccount(account);
    entered.abort();
  });
  who.replaceChildren(h("button", { onclick: () => leave() }, "Sign out"));
}

function showAccount(account) {
  const name = account.operator ? badge("operator", "amber") : h("b", { title: `Account ${account.id}` }, account.name);
  who.prepend(name, h("span", region));
  main.replaceChildren(account.operator ? operatorView(session.signal) : tenantView(account, session.signal));
}

function leave(reason) {
  session.abort();
  signOut();
  const typed = main.querySelector("[name=username]")?.value;
  const id = h("input", {
    name: "username",
    autocomplete: "username",
    required: "",
    pattern: "\\s*[\\w\\-]+\\s*",
    value: typed,
  });
  const secret = h("input", { type: "password", autocomplete: "current-password", required: "" });
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(id.value.trim(), secret.value.trim());
    enter();
  };
  who.replaceChildren();
  main.replaceChildren(
    h(
      "form.panel.sign-in",
      { onsubmit },
      h("h1", `Sign in to ${region}`),
      h("p", "Use a tenant's key or an operator's. The secret signs requests in this tab, and is never sent."),
      h("label", "Access key ID", id),
      h("label", "Secret access key", secret),
      reason && h("p.red", { role: "alert" }, reason),
      h("button.primary", "Sign in"),
      !isSecureContext && h("p.amber", "This page came over plain HTTP. Use HTTPS unless you trust the network."),
    ),
  );
  (typed ? secret : id).focus();
}
