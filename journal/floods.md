# Bounding floods at the front-end

**The problem.** SigV4 covers the body, so a front-end must hold a whole body, up to 67 MiB, before it knows who sent
it. Results are worse: they arrive from workers unasked, and a client can decline to read them. A bound on each
request is not enough, because HTTP/2 gives one connection thousands of streams, and a single bound on the total lets
one client use it all.

## Memory

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| A fixed share for each tenant | With 40,000 tenants it is either useless to the one with a sale, or no bound at all |
| Stop reading until there is room | On HTTP/2 an unread stream fills the connection's window, and stalls the small invokes beside it |
| Charge the tenant that the key ID names | Key IDs are not secret, so anyone could use up a victim's share |
| **Nobody may hold more than is left free** | Chosen. One comparison, no tuning, and a newcomer always finds room |

The rule is Choudhury and Hahne's, from packet switches. A request is charged to its address until its signature is
checked, and then to its tenant. A result can't be refused with 429, since SDKs would run the function again. So
results get the same rule on twice the memory, and beyond that they are replaced by a function error.

A mistake on the way: the charge was first kept in the response body. Reading hyper's HTTP/2 code showed that it
takes a body's last chunk and drops the body as soon as the client grants a single byte of window, which would have
left 8,192 chunks of 64 KiB on each connection uncounted. The charge now travels inside the last chunk.

## Time

The usual way is a timer for headers, one for the body and one for the write, for every request. We have one for each
connection instead: 20 s to show a good signature, 350 s of idleness after one, and then a least pace. It bounds the
same attacks, and a warm invoke sets no timer for them. The cost is that a tenant with a valid key can dawdle for
350 s, on its own share.

## Management calls

Refusing a tenant's fifth call at once would break honest tools that deploy in parallel, so calls queue: first behind
the tenant's own four, and only then for one of the thread's 64. In `tests/test_floods.py` a neighbour's change, sent
after 1,000 of a flooder's on the same connection, is answered before half of those.

A pooled connection to a *paused* control node accepts a change and never answers, and a change can't be sent twice.
So the proxy probes a connection before each use, and races the next node after 100 ms.

## What is still open

CPU is shared by connection, not by tenant. And `frontend_requires_tls` first refused all plain HTTP, which locked out
`up`'s own readiness check; it now exempts the front-end's own address.
