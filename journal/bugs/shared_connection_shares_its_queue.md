# Tenants on one HTTP/2 connection share its queue

Open. No fix is possible for a flood beyond what a thread can decode. None was built for a smaller one.

**Found by:** It was on record in the manual.

**Showed:** One tenant sent 8,000 invokes at once to a front-end with a tenth of a core. The connection got a GOAWAY before another's invoke, which came next on it, was answered.

**Cause:** Nothing says whose a request is until its headers are decoded, and HPACK's state makes that need every earlier request's headers too. So once a connection brings more than a thread can decode, any request on it is late or refused.

**Not built:** Decoding all of a trusted proxy's requests, and refusing by tenant. That helps only between the rates at which a thread serves and decodes. Over HTTP/1.1, which works in that way, [the refusals fail other connections' tenants](refusals_take_no_turns.md).

A request that a GOAWAY refuses did not run, and may be sent again on another connection.

**Test:** `test_a_flood_costs_a_tenant_on_the_same_http2_connection_no_invoke`, expected to fail.
