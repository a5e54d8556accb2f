"""A worker of 800 MB is full of another tenant's idle sandboxes. An honest tenant then makes 30 plain cold starts at once."""
from _worker import *
KEEP = "import time\nheld = []\ndef h(e, c):\n    while len(held) < 6: held.append(b'x' * (4 << 20)); time.sleep(0.06)\n    return 1"
ALLOC = "import time\ndef h(e, c):\n    held = b'x' * (e['mb'] << 20); time.sleep(0.4); return 1"
with SmallMachine(800) as m, small_cluster(1) as c:
    m.take(c, "worker-0")
    idle, shop = c.tenant("idle"), c.tenant("shop"); n = 0
    def fill():
        global n
        def one(i): idle.create(f"i{i}", KEEP, Timeout=10); return idle.invoke(f"i{i}")
        while m.held() < 690 and n < 110:
            k = 4 if m.held() < 540 else 1; pmap(one, range(n, n + k), k); n += k
        time.sleep(1.5); say("idle sandboxes hold", m.held(), "MB; functions:", n)
    bad = []
    for r, size in enumerate([30, 30, 30]):
        shop.create(f"f{r}", ALLOC, Timeout=10, MemorySize=256); fill()
        got = pmap(lambda _: shop.invoke(f"f{r}", {"mb": 5}), range(size), size)
        say("burst", size, tally(got), [x.body[:160] for x in got if not ok(x)][:1]); bad += [x for x in got if not ok(x)]
    verdict(bad, f"{len(bad)} honest invokes failed")
