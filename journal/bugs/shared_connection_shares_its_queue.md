# Tenants on one HTTP/2 connection share its queue

Open. No fix is possible for a flood beyond what a thread can decode, and an attempt for smaller ones made things worse.

**Found by:** It was on record in the manual.

**Showed:** One tenant sent 8,000 invokes at once to a front-end with a tenth of a core. The connection got a GOAWAY before another's invoke, which came next on it, was answered.

**Cause:** Nothing says whose a request is until its headers are decoded, and HPACK's state makes that need every earlier request's headers too. So once a connection brings more than a thread can decode, any request on it is late or refused.

**Tried:** A trusted proxy's connection was read at once, and each invoke then waited for its own tenant's turn, as over HTTP/1.1. A flood and a quiet tenant shared it for 5 s, and a third tenant called on a connection of its own.
The front-end had a tenth of a core, on which it served about 2,600 invokes a second. Timeouts were 1 s, and each row is one run on a busy machine.

| Flood, a second | Design | The quiet tenant's served, of 100 | The flood's served | The third tenant's failed |
|---|---|---|---|---|
| 1,500 | Either | 100 | 7,493 | 0 |
| 3,000 | As it is | 87 | 12,934 | 0 of 47 |
| | By tenant | 86 | 3,689 | 2 of 18 |
| 6,000 | As it is | 47 | 13,900 | 0 of 48 |
| | By tenant | 2 | 406 | 5 of 8 |
| 12,000 | As it is | 19 | 11,417 | 0 of 43 |
| | By tenant | 1 | 157 | 2 of 3 |

No rate that we tried gained. Decoding, checking and refusing a request costs about half of serving it, so the thread soon does nothing else, and the harm spreads to other connections.

A request that a GOAWAY refuses did not run, and may be sent again on another connection.

**Test:** `test_a_flood_costs_a_tenant_on_the_same_http2_connection_no_invoke`, expected to fail.

## An owner that is behind sheds a sale first

It sheds [the tenant that asks most](../link-count.md), and no other order is allowed. An owner that is asked for more than it can grant must refuse somebody. Tenants below an equal share are promised service as usual, and no tenant may make another's invokes fail.
Nor can it favour a sale over a flood, since both are a tenant's invokes within its limit, and send the same messages. Only more owners, or fewer tenants in the partition, make room.
