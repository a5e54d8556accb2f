# Calls from functions

**The decision.** A function calls the API through `127.0.0.1:902`. Its init turns that into a connection to the worker, and
says first which sandbox it is. The worker names the tenant and the function, and relays it to a front-end over mutual TLS. The front-end trusts the
connection, ignores the signature, and serves only invokes. The key in a sandbox's environment is a placeholder.

## The problem

One function invoking another took four workarounds: bundling boto3, passing a tenant's real key under other names, a relay
outside the cluster's addresses, and `reachable_networks`. That put a key which can do everything into the sandbox.

## The plan was short-lived credentials

Lambda puts an hour's credentials in the environment. A template lives longer, and every clone would inherit expired ones, so
we meant to serve them from an endpoint that SDKs refresh from. We changed course before building it, for these reasons.

| | Credentials from an endpoint | The connection as the identity |
|---|---|---|
| What a compromised handler can take away | A key, good until it expires | Nothing |
| A client built at import, in a template | Fetches credentials over a socket that the template must not keep. Later each clone must refresh them | Works as it is |
| A function with its own AWS keys | They come first in every SDK's chain, so its invokes would be signed with a key that we don't know | Works as it is |
| To build | The relay, and also minting, expiry and a second kind of key in the front-end's signature check | The relay |

The relay is needed either way, since a sandbox must not reach the cluster's addresses. And once init makes the connection,
it knows whose it is more surely than any key could show.

What we give up: a function can't sign a request that something else would check, such as a call to a function URL with
`AWS_IAM`. If roles come, the front-end already has the calling function's name to look one up by.

## Smaller choices

- **The worker proves that it may speak for a tenant** with the tenant's log ID, a random number that only comes with that
  tenant's code. A stolen worker's certificate alone can't invoke anybody's functions. A version's ID would be narrower, but
  updating `$LATEST` would then break the calls of runs that were under way.
- **Workers use the front-end's public port,** marked by a first byte that neither HTTP nor TLS starts with. A port of its own
  would have meant new firewall rules for every cluster, and a second copy of the limits on connections and handshakes.
- **The relay copies bytes and parses nothing,** so each sandbox's connection costs a handshake. SDKs keep connections alive,
  and new ones come out of [the tenant's share](work-for-sandboxes.md) of the relay's thread. Sharing one HTTP/2 link would put a tenant's HTTP parser in the worker.
- **Loops are counted in the trace header,** as on Lambda. The platform could instead track which run made each call, which no
  client could evade. That needs state for every run, and the limit is there to catch mistakes, not attacks.
