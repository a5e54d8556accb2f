# A runtime that asked again for its next event was refused

**Showed:** Found by reading, and then shown by the test. If a runtime's `GET .../invocation/next` timed out on its side, its second got 403, and the next event went to the dead connection.

**Cause:** Init let only the first request wait.

**Fix:** The latest request gets the event, and none that has hung up does: the event waits for the next. Once a runtime has hung up, init waits 50 ms before each event, for a timeout that fires as the sandbox is thawed.

A client can also hang up just after the event was written, which used to time the invoke out. The kernel resets a connection that is closed with bytes unread, so init
knows when the runtime has not had the whole response. If it then asks again, without having answered, the invoke fails at once with
`Runtime.InvalidResponse`, which says what the runtime did. An event that has been sent is never sent again, as it is on Lambda, since that could charge a buyer twice.

**Test:** `a_runtime_may_ask_again_for_an_event_that_it_gave_up_waiting_for`, and `an_event_waits_for_a_runtime_that_has_hung_up_to_ask_again`, in the sandbox crate. `test_a_runtime_that_hangs_up_just_as_its_event_arrives_is_told_so_and_not_sent_it_again`.

**Cost:** Two more system calls for each invoke through the Runtime API, and 50 ms for a runtime that has hung up before, or that shuts down its sending side.

**Tried:** Sending the event once more after a reset. A review then had a buyer charged twice, by a runtime on Go's stock client that had decoded the whole value and left only a final line break unread. The
kernel does not say how much was unread, and a handler need not read its payload at all, so no reset proves that it has not run. The test that asked for a second sending was replaced for that reason.
`OutcomeUnknown` is no option either, since any runtime could earn extra runs with it.
