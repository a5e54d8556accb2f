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

**Improved:** A refusal is now held until 0.7 to 0.9 s after its request, which lowers their rate and breaks up their waves. Refusals then leave by a budget of their own, four for each invoke that begins.
An invoke that was refused as overdue had also left its connection owing a turn, for which the next request waited until it was overdue too. These are single runs.

| Connections | Design | Others' failures | Their p99, ms | Answers over a second late | Goodput |
|---|---|---|---|---|---|
| 10,000, on a quiet machine | As it was | 0 | 525 | 7 | 11% |
| | Held only | 0 | 192 | 0 | 20% |
| 19,000, there | As it was | 1,960 | | 10,129 | 6% |
| | Held only | 1,749 | | 9,921 | 7% |
| 10,000, on a busy machine | As it was | 0 | 617 | 579 | 8% |
| | **Held and budgeted** | 0 | 298 | 50 | 21% |
| 19,000, there | As it was | 773 | | 5,751 | 6% |
| | **Held and budgeted** | 47 | | 3,537 | 12% |

The price is that more answers come just after their timeout: 16,000 were late by any amount in the last row, against 11,200.

**Tried: closing the connection with each refusal,** now that tenants' new connections take turns. The front-end had a tenth of a core, the neighbour called for 6 s, and there were two runs of each on a busy machine.

| Connections, for a whole core | Design | The neighbour's failures | Its median, s |
|---|---|---|---|
| 10,000 | As it is | 1 of 33 | 0.26, 0.34 |
| | Closing | 1 of 30 | 0.38, 0.32 |
| 17,000 | As it is | 5 of 22 | 0.64, 0.72 |
| | Closing | 5 of 25 | 0.30, 0.42 |

As many failed. The flood connects again at once, so the thread still reads and refuses each request, and now accepts a connection for it too.

**The roofline.** A core serves about 27,000 HTTP/1.1 invokes a second, and 19,000 when its connections have left the cache. A refusal makes the same calls on the client's socket. So 17,500 busy connections with a timeout of 1 s
need most of a thread for refusals alone. Only fewer connections for each tenant would leave room, and a sale over HTTP/1.1 needs them.

**Test:** `test_refusing_a_tenant_on_all_the_connections_that_it_may_have_fails_no_neighbour`, expected to fail. With a tenth of a core, which is to scale, it showed the bug in four runs of six. With a fortieth it always does, but that stands for a core four times as slow, so only the first can judge a fix. The test has only the fortieth, since a mark that is not strict can never fail: change `SLOW_CORE` to try one.
