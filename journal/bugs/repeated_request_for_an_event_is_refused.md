# A runtime that asked again for its next event was refused

**Open** in part: see the end.

**Showed:** Found by reading, and then shown by the test. If a runtime's `GET .../invocation/next` timed out on its side, its second got 403, and the next event went to the dead connection.

**Cause:** Init let only the first request wait.

**Fix:** The latest request gets the event, and none that has hung up does: the event waits for the next. Once a runtime has hung up, init waits 50 ms before each event, for a timeout that fires as the sandbox is thawed. An event that has been sent is still never sent again, since that could charge a buyer twice.

**Test:** `a_runtime_may_ask_again_for_an_event_that_it_gave_up_waiting_for`, and `an_event_waits_for_a_runtime_that_has_hung_up_to_ask_again`, in the sandbox crate.

**Cost:** Two more system calls for each invoke through the Runtime API, and 50 ms for a runtime that has hung up before, or that shuts down its sending side.

**Still open:** If the client hangs up just after the event was written, that invoke times out. A reset connection shows only that some of the event was unread, and a runtime that ignores the payload may have run its handler. `test_a_runtime_that_hangs_up_just_as_its_event_arrives_gets_it_again` is expected to fail.
