"""The hog takes all it may in 20 small processes, again and again. The neighbour has two sandboxes that keep 50 MB each, and each invoke takes 60 MB more for a moment."""
from _worker import *
HOG = """import mmap, os, time
def h(e, c):
    end = time.time() + e['s']
    while time.time() < end:
        for _ in range(20):
            if os.fork() == 0:
                held = mmap.mmap(-1, 40 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS); held.madvise(mmap.MADV_HUGEPAGE)
                for at in range(0, len(held), 4096): held[at] = 1
                time.sleep(0.2); os._exit(0)
        for _ in range(20): os.wait()
        time.sleep(0.15)"""
V = "import time\nkept = b'x' * (50 << 20)\ndef h(e, c):\n    held = b'x' * (e['mb'] << 20); time.sleep(0.05); return 1"
with SmallMachine(800) as m, small_cluster(1) as c:
    m.take(c, "worker-0")
    hog, shop = c.tenant("hog", 1), c.tenant("shop")
    hog.create("f", HOG, MemorySize=1024, Timeout=60); shop.create("f", V, MemorySize=256, Timeout=20); shop.invoke("f", {"mb": 1})
    end = time.time() + 20
    def hogs():
        while time.time() < end: hog.invoke("f", {"s": end - time.time()})
    def shops(_):
        got = []
        while time.time() < end: got.append(shop.invoke("f", {"mb": 60}))
        return got
    run = background(hogs); got = sum(pmap(shops, range(2), 2), []); run.result()
    verdict(not all(map(ok, got)), f"{tally(got)} {[x.body[:160] for x in got if not ok(x)][:1]}")
