# Refusing one tenant on thousands of connections can fail others

Open.

**Showed:** The lab's `overload` case `frontend_http1`, with timeouts of 1 s and more connections, on a quarter of a core of a busy machine. Connections are given for a whole core, and there was one run of each.

| Connections | Refusals | Others' invokes that failed | Answers after their timeout | Goodput |
|---|---|---|---|---|
| 4,000 | At once | 0 | 0 | 84% |
| 10,000 | At once | 132 | 612 | 10% |
| 10,000 | In turn | 60 | 10,436 | 49% |
| 19,000 | At once | 2,224 | 17,391 | 3% |
| 19,000 | In turn | 204 | 9,584 | 8% |

**Cause:** An HTTP/1.1 invoke that has had no turn in half its timeout is refused, and its client sends the next at once. So 10,000 connections bring 20,000 refusals a second, none of which waits for a turn.

**Tried:** Making each refusal wait for its tenant's turn, as in the table. Others still failed, and at 10,000 connections far more answers came after their timeout, which breaks promise 5. Leaving a refused
connection unread [was built before](../overload.md#late-answers), and removed for the same reason. A thread can't both answer every request in time and bound what one tenant's requests cost it, if that tenant may have more connections
than it can answer in a timeout. Closing them moves the flood to the queue of new connections, which all tenants share.

**Test:** `test_refusing_a_tenant_on_all_the_connections_that_it_may_have_fails_no_neighbour`, expected to fail. It showed the bug in four runs of six.
