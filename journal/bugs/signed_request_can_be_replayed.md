# A signed request can be replayed for five minutes

Open. No fix is possible while stock clients work.

**Found by:** It was on record in the manual.

**Showed:** The same signed invoke, sent twice, runs twice.

**Cause:** SigV4 has a time, in whole seconds, and no nonce.

**Why no fix is possible:** We had boto3 sign 100 invokes in a row with one payload. All had the same signature, over `host` and `x-amz-date`. The header that differs, `amz-sdk-invocation-id`, is not signed, so whoever replays can change it.
A replay can thus be byte for byte an honest second request, and a front-end that refuses the one refuses the other. A shorter window would refuse clients whose clocks AWS accepts.

What can be done is to keep requests from being captured, which is why [a new cluster requires TLS](plain_http_is_served_by_default.md).

**Test:** `test_a_signed_request_is_served_only_once`, expected to fail.
