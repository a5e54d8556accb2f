"""Three ways to give a sandbox outbound TCP, measured. As root, after `make test-cluster`:

    unshare --net target/venv/bin/python scripts/compare-networks.py

It needs nft and slirp4netns. All traffic stays in network namespaces that it makes.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import Cluster, run, zip_of  # noqa: E402

SERVER = """
import socket
server, block = socket.create_server(("203.0.113.80", 80)), bytes(2**20)
while True:
    with server.accept()[0] as client:
        for _ in range(int(client.recv(8) or 0)): client.sendall(block)
        client.sendall(b".")
"""
CLIENT = """
import json, socket, statistics, time
def call(megabytes):
    began, left = time.perf_counter(), megabytes * 2**20 + 1
    with socket.socket() as s:
        s.connect(("203.0.113.80", 80))
        s.send(str(megabytes).encode())
        while left: left -= s.recv_into(buffer) or 1 / 0
    return time.perf_counter() - began
buffer = bytearray(2**20)
def handler(*_):
    return {"call_us": round(statistics.median(call(0) for _ in range(300)) * 1e6), "mb_s": round(500 / call(500))}
if __name__ == "__main__": print(json.dumps(handler()))
"""
started = []


def start(*command, **options):
    started.append(subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, **options))
    return started[-1]


def namespace():
    holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    started.append(holder)
    holder.stdout.readline()
    return holder.pid


def inside(pid):
    return ["nsenter", f"--net=/proc/{pid}/ns/net"]


def link(pid, name, near, far):
    ours = f"link add {name} type veth peer eth0 netns {pid}\naddr add {near} peer {far} dev {name}\nlink set {name} up"
    theirs = f"addr add {far} peer {near} dev eth0\nlink set eth0 up\nroute add default via {near}"
    run("ip", "-batch", "-", input=ours)
    run(*inside(pid), "ip", "-batch", "-", input=theirs)


def veth(pid):
    link(pid, f"v{pid}", "10.1.0.1", f"10.2.{pid >> 8 & 255}.{pid & 255}")


def slirp(pid):
    ready, signal = os.pipe()
    start(
        "slirp4netns",
        "-c",
        "-m65520",
        f"-r{signal}",
        pid,
        "tap0",
        pass_fds=[signal],
        stderr=subprocess.DEVNULL,
    )
    os.close(signal)
    assert os.read(ready, 1)


def measure(name, connect):
    pids = [namespace() for _ in range(180)]
    began = time.perf_counter()
    for pid in pids[:20]:
        connect(pid)
    serial = time.perf_counter()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(connect, pids[20:]))
    setup = {
        "setup_ms": round((serial - began) * 50, 1),
        "per_s": round(160 / (time.perf_counter() - serial)),
    }
    print(name, setup | json.loads(run(*inside(pids[0]), sys.executable, "-c", CLIENT).stdout))


def two_idle_commands(pid):
    """What `veth` pays for using the `ip` program."""
    run("ip", "-batch", "-", input="")
    run(*inside(pid), "ip", "-batch", "-", input="")


try:
    run("ip", "link", "set", "lo", "up")
    internet = namespace()
    link(internet, "uplink", "203.0.113.1", "203.0.113.80")
    start(*inside(internet), sys.executable, "-c", SERVER)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder)).up()
        try:
            tenant = cluster.new_tenant()
            tenant.deploy(code=zip_of({"index.py": CLIENT}))
            print("no sandbox", run(sys.executable, "-c", CLIENT).stdout.strip())
            print("handed-in socket", tenant.invoke().result)
        finally:
            cluster.down()
    measure("slirp4netns", slirp)
    run(
        "nft",
        "table ip nat { chain out { type nat hook postrouting priority 100; oifname uplink masquerade; }; }",
    )
    measure("veth and NAT", veth)
    began = time.perf_counter()
    for _ in range(20):
        two_idle_commands(internet)
    print("of which starting programs", round((time.perf_counter() - began) * 50, 1), "ms")
finally:
    for process in started:
        process.kill()
