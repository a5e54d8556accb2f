# A purge that had been answered deleted later dead letters

**Showed:** A store paused for two seconds. A purge was answered by way of another, five more events failed, and when the store
woke it delivered the first copy of the call, which deleted those five too.

**Cause:** Control sends a call again by the next store after 2 s, and the dispatcher applied each copy's filter to whatever its
ledger then held. A redrive was repeated in the same way, and a second copy that overtook the first one's answer reported that it
had found nothing.

**Fix:** Control first lists, then checks the key and that the client still waits, and then sends each letter's slot and revision.
The dispatcher leaves alone a letter that has been redriven since. If the answer to a repeated copy
finds a letter gone, an earlier copy may have taken it, so the call gets 503.

A first version counted a letter that was already gone as its own work, so a purge and a redrive at once could both claim it
(`test_of_a_purge_and_a_redrive_at_once_only_one_gets_the_letter`).

**Test:** `test_a_purge_that_a_paused_store_delivers_late_spares_later_letters` in `tests/test_dead_letters.py`.

**Cost:** One more round trip for each page of a purge or redrive. The message from control to dispatchers has a new format and
subject, so during an upgrade dead-letter calls get 503 while the two differ in release.
