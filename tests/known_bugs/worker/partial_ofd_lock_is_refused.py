"""A handler locks one byte of a file in /tmp with `F_OFD_SETLK`."""
from _worker import *
CODE = """import fcntl, struct
def h(e, c):
    try: fcntl.fcntl(open('/tmp/o', 'w'), fcntl.F_OFD_SETLK, struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 1 << 30, 1, 0))
    except OSError as error: return str(error)"""
with small_cluster(1) as c:
    t = c.tenant("t"); t.create("f", CODE, Timeout=60); r = t.invoke("f"); assert ok(r), r
    verdict(json.loads(r.body), f"the error was {r.body}")
