# A runtime that asked again for its next event was refused

**Showed:** Found by reading, and then shown by the test. If a runtime's `GET .../invocation/next` timed out on its side, its second got 403, and the next event went to the dead connection.

**Cause:** Init let only the first request wait.

**Fix:** The latest request gets the event. An event that has been sent is still never sent again, since that could charge a buyer twice.

**Test:** `a_runtime_may_ask_again_for_an_event_that_it_gave_up_waiting_for`, in the sandbox crate.

**Cost:** One more system call for each invoke through the Runtime API.
