// Calls to the cluster, each signed as an SDK would sign it. So there is no session and no cookie, the secret
// never leaves the tab, and a key that is revoked stops working here when it does everywhere else.

import { hex, hmac, sha256 } from "./sha256.js";

const DAY_MS = 86_400_000;
/** Longer than the cluster waits for its own stores, so that its reason arrives. */
const TIMEOUT_MS = 30_000;

export const region = await (await send("region")).text();

/** The cluster has stopped believing the key, or never did. */
export class BadKey extends Error {}
/** The key may not see this, or there is no such thing. It is an answer, and no outage. */
export class Refused extends Error {}

/** Keeps the signing keys for today and tomorrow, and not the secret, so what a tab remembers expires. */
export function signIn(id, secret) {
  const scopes = [0, DAY_MS].map((ahead) => scopeAt(now() + ahead));
  const keys = scopes.map((scope) => [scope, [...scope.split("/").reduce(hmac, `AWS4${secret}`)]]);
  sessionStorage.signer = JSON.stringify({ id, keys: Object.fromEntries(keys) });
}

export const signOut = () => delete sessionStorage.signer;
export const isSignedIn = () => "signer" in sessionStorage;

/** The cluster's time, near enough for signatures and logs however wrong this machine's is. */
export const now = () => Date.now() + Number(sessionStorage.skew ?? 0);

export const get = async (path, query) => (await call("GET", path, { query })).json();

/** Every page of one of Lambda's lists. */
export async function getAll(path, field, Marker) {
  const page = await get(path, { Marker });
  return page.NextMarker ? page[field].concat(await getAll(path, field, page.NextMarker)) : page[field];
}

/** Gives the response, or throws the cluster's own words. A path that isn't Lambda's is one of ours. */
export async function call(method, path, { query = {}, body, headers, timeoutMs } = {}) {
  if (!path.startsWith("/")) path = `/lanternfish/v1/${path}`;
  const names = Object.keys(query)
    .filter((name) => query[name])
    .sort();
  const search = names.map((name) => `${name}=${quote(query[name])}`).join("&");
  headers = { ...headers, ...sign(method, path, search, body ?? "", headers) };
  const response = await send(search ? `${path}?${search}` : path, { method, body, headers }, timeoutMs);
  if (response.ok) return response;
  const { message, Message } = await response.json().catch(() => ({}));
  const isKeysFault = /UnrecognizedClient|Signature/.test(response.headers.get("x-amzn-errortype"));
  const Kind = isKeysFault ? BadKey : [403, 404].includes(response.status) ? Refused : Error;
  throw new Kind(message ?? Message ?? `The cluster answered ${response.status}.`);
}

async function send(url, options, timeoutMs = TIMEOUT_MS) {
  const signal = AbortSignal.timeout(timeoutMs);
  const response = await fetch(url, { ...options, signal, cache: "no-store" }).catch(() => {
    const late = `The cluster did not answer within ${timeoutMs / 1000} s.`;
    throw new Error(signal.aborted ? late : "This front-end can't be reached.");
  });
  sessionStorage.skew = Date.parse(response.headers.get("date")) - Date.now() || 0;
  return response;
}

function sign(method, path, search, body, extraHeaders) {
  const { id, keys = {} } = JSON.parse(sessionStorage.signer ?? "{}");
  const at = now();
  const [time, scope] = [stamp(at), scopeAt(at)];
  if (!keys[scope]) throw new BadKey("Your sign-in has expired.");
  const values = { ...extraHeaders, host: location.host, "x-amz-date": time };
  const names = Object.keys(values).sort();
  const [signed, headers] = [names.join(";"), names.map((name) => `${name}:${values[name]}\n`).join("")];
  const request = [method, path.split("/").map(quote).join("/"), search, headers, signed, hex(sha256(body))];
  const text = ["AWS4-HMAC-SHA256", time, scope, hex(sha256(request.join("\n")))].join("\n");
  const signature = hex(hmac(keys[scope], text));
  const authorization = `AWS4-HMAC-SHA256 Credential=${id}/${scope}, SignedHeaders=${signed}, Signature=${signature}`;
  return { authorization, "x-amz-date": time };
}

const stamp = (ms) => new Date(ms).toISOString().replace(/[-:]|\.\d+/g, "");
const scopeAt = (ms) => `${stamp(ms).slice(0, 8)}/${region}/lambda/aws4_request`;
const quote = (text) =>
  encodeURIComponent(text).replace(/[!'()*]/g, (sign) => `%${hex([sign.charCodeAt()]).toUpperCase()}`);
