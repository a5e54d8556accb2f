# A front-end that woke up starved ran large invokes after their deadlines

**Showed:** After a pause of 6 s, with a twentieth of a core, invokes of 400 KB with a timeout of 4 s began about 9 s after they were sent.

**Cause:** [The first fix](paused_frontend_runs_expired_invoke.md) remembered only a thread's newest stall, and only for heads that were read within 250 ms of its end. A starved thread reads them later than that.
And it asked the kernel for the age of a socket's bytes after reading, which had let the client send newer ones.

**Fix:** In `admission/arrival.rs`. A socket is asked before it is read, beneath TLS, and a connection adds up the time for which it held its client up: with 32 KiB unread, or for 250 ms.
A request is charged that sum, or the sum of the thread's stalls since its head, or the time since it last waited for its client, whichever is longest.
With HTTP/2, bytes are as old as the stalls before them until the socket is found empty. A stall counts as recent for five heartbeats, however long those take.

| Other ways | Why not |
|---|---|
| Count every late read | A busy thread is a little late for each piece of a slow upload, and would refuse it |
| Date every request from its first byte | A slow client would use up its timeout |
| Sum all stalls since a connection's last request | An idle connection would be charged for stalls that held nothing up |

None of those was built.

**A bug of that fix,** which a model found by testing it: TLS empties the socket before it passes anything on. So the socket counted as empty too soon, and a fresh HTTP/2 request hid the age of those before it. Emptiness is now judged above TLS.
For the same reason a handshake ends at our last messages of it, and not at the last read.

**Test:** `tests/test_paused_frontend.py`, over HTTP/1.1 and HTTP/2, with and without TLS, by the API and by a URL. With 0.4.0, `brief_pauses` and `test_pauses_during_one_upload_add_up` fail.
With the load above, none of 1,200 invokes ran, in eight rounds. With 0.4.0 some ran in about two rounds of three.

**Cost:** The one question to the kernel has moved before the read. A read that is over 10 ms late takes two more. A pause of the front-end in the middle of a slow upload counts against that invoke, as it did.
