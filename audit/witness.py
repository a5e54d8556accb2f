"""Hears from every handler, so that runs on all machines are timed by one clock.

A handler waits for each reply before it goes on. So when it speaks again, that proves that it was running
at the time that its previous line was stamped, however slow the network or the witness.
"""

import asyncio
import collections
import contextlib
import json
import socket
import time

PORT = 7000
WHAT_TIME = b"what time is it?\n"


def serve(journal, address):
    attempts = collections.Counter()

    async def listen(reader, writer):
        with contextlib.suppress(ConnectionError):
            while (line := await reader.readline()).endswith(b"\n"):
                if line == WHAT_TIME:
                    writer.write(b"%f\n" % time.time())
                    continue
                said = json.loads(line)
                if said["step"] == "begin":
                    attempts[said["token"]] += 1
                journal.write("steps", at=time.time(), **said)
                writer.write(b"%d\n" % attempts[said.get("token")])
        writer.close()

    async def main():
        server = await asyncio.start_server(listen, address, PORT, backlog=4096)
        await server.serve_forever()

    asyncio.run(main())


def offset(address):
    """The least and the most that the witness's clock can be ahead of this machine's."""
    with socket.create_connection((address, PORT), 60) as link, link.makefile("rb") as replies:
        bounds = []
        for _ in range(10):
            asked = time.time()
            link.sendall(WHAT_TIME)
            told = float(replies.readline())
            bounds.append((told - time.time(), told - asked))
    return max(least for least, _ in bounds), min(most for _, most in bounds)
