"""code_cache_mb=100 on a disk of 210 MB. A hog sleeps in zips of 4 MB, a neighbour calls 14 such functions, and a shop then deploys 2 MB."""
import os, sys
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
from _worker import *
import glob
H=2
with small_cluster(1,"--set","code_cache_mb=100") as c:
    shop=c.tenant("shop"); hogs=[c.tenant(f"hog{i}") for i in range(H)]; shop.create("w",HELLO); shop.invoke("w")
    root=os.path.dirname(glob.glob(f"{c.dir}/data/worker-0/**/*-*.zip",recursive=True)[0]); lf("node","stop","worker-0","--dir",c.dir)
    subprocess.run(["mount","-t","tmpfs","-o",f"size=210m,nr_inodes=76800","none",root],check=True); c.start("worker-0"); until(lambda:ok(shop.invoke("w")),20)
    pad=lambda mb,tag:deflated({"m.py":tag,"pad":b"\0"*(mb*MB)}); used=lambda:(lambda s:(s.f_blocks-s.f_bfree)*4096>>20)(os.statvfs(root))
    for i in range(20): t=c.tenant(f"i{i}"); t.create("f",HELLO); t.invoke("f")
    counts=[52]+[14]*(H-1)
    for h,n in zip(hogs,counts):
        for i in range(n): h.create(f"s{i}","",Code=pad(4,f"import time\ndef h(e,c): time.sleep({0 if h is not hogs[0] else 20})#{i}"),Timeout=30)
    for i in range(8): shop.create(f"c{i}","",Code=pad(2,HELLO+f"#{i}"),Timeout=10)
    hs=[]
    for k,(h,n) in enumerate(zip(hogs,counts)):
        for i in range(n): hs.append(background(h.invoke,f"s{i}")); time.sleep(.08)
        time.sleep(.5); say("hog",k,"disk used MB",used())
    rs=[shop.invoke(f"c{i}") for i in range(8)]; say("shop",tally(rs),rs[-1].body[:100],"used",used()); say("hogs",tally([h.result() for h in hs]))
    subprocess.run(["umount","-l",root]); verdict(not all(map(ok,rs)),f"the shop: {tally(rs)}")
