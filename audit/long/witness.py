"""Hears from every handler, so that a run is known even if its answer is lost."""

import asyncio
import collections
import contextlib
import json

PORT = 7000


def serve(path, cluster, mended):
    """Tells a handler whose act is "fail" to do so until `mended` is set, and "fail once" at its first try."""
    steps, tries = path.open("w", buffering=1), collections.Counter()
    nodes = {address: node for node, address in cluster.ADDRESSES.items()}

    async def hear(reader, writer):
        worker = nodes[writer.get_extra_info("peername")[0]]
        with contextlib.suppress(OSError):
            while (line := await reader.readline()).endswith(b"\n"):
                said = json.loads(line)
                print(json.dumps({**said, "worker": worker}), file=steps)
                if said["step"] == "begin" and said["act"].startswith("fail"):
                    tries[said["token"]] += 1
                    fails = tries[said["token"]] == 1 if said["act"] == "fail once" else not mended.value
                    writer.write(b"fail\n" if fails else b"pass\n")
        writer.close()

    async def main():
        server = await asyncio.start_server(hear, cluster.witness, PORT, backlog=1024, limit=1 << 20)
        await server.serve_forever()

    asyncio.run(main())


def read(path):
    """The runs, each of which was under way from `began` to `until` at least, and the destinations' records."""
    runs, records = {}, []
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    for step in map(json.loads, lines):
        if step["step"] == "record":
            records.append(step)
        elif step["step"] == "begin":
            runs[step["run"]] = dict(step, began=step["at"], until=step["at"])
        else:
            runs[step["run"]].update(step=step["step"], until=step["at"])
    return {"runs": list(runs.values()), "records": records}
