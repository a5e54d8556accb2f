"""A handler takes and drops an uncontended `flock` in /tmp under a timer of 500 Hz. On Linux no such call fails."""
from _worker import *
CODE = """import ctypes, signal
def h(e, c):
    libc = ctypes.CDLL(None); f = open('/tmp/l', 'w'); signal.signal(signal.SIGALRM, lambda *_: 0); signal.setitimer(0, .002, .002)
    try: return any(libc.flock(f.fileno(), op) != 0 for _ in range(40000) for op in (6, 8))
    finally: signal.setitimer(0, 0)"""
with small_cluster(1) as c:
    t = c.tenant("t"); t.create("f", CODE, Timeout=60); r = t.invoke("f"); assert ok(r), r
    verdict(json.loads(r.body), f"a call failed: {r.body}")
