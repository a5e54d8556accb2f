"""A sale has 23 steady runs of 20 MB each on 800 MB. Another tenant, with one run, grows slowly to 300 MB."""
from _worker import *
with SmallMachine(800) as m, small_cluster(1) as c:
    m.take(c, "worker-0")
    hog, shop = c.tenant("hog", 1), c.tenant("shop")
    for t in hog, shop: t.create("f", GROW, MemorySize=512, Timeout=40)
    runs = []
    for _ in range(23): runs.append(background(shop.invoke, "f", {"mb": 20, "s": 20})); time.sleep(0.2)
    time.sleep(2); say(m.held(), "MB held"); r = hog.invoke("f", {"mb": 300, "s": 1, "pause": 0.1}); got = [x.result() for x in runs]
    verdict(not all(map(ok, got)), f"the sale: {tally(got)}; the one that grew: {kind(r)}")
