"""A worker has code_cache_mb=150 and a disk of twice that. A hog sleeps in some code and keeps asking for zips of 25 MB, beside a neighbour's cold starts."""
import os, sys
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
from _worker import *
import glob, itertools
with small_cluster(W:=1,"--set","code_cache_mb=150") as c:
    shop,hog=c.tenant("shop"),c.tenant("hog"); shop.create("w",HELLO); shop.invoke("w")
    first=os.path.dirname(glob.glob(f"{c.dir}/data/worker-*/**/*-*.zip",recursive=True)[0]); roots=[re.sub(r"worker-\d",f"worker-{w}",first) for w in range(W)]
    for w,root in enumerate(roots):
        lf("node","stop",f"worker-{w}","--dir",c.dir); subprocess.run(["mount","-t","tmpfs","-o","size=300m,nr_inodes=76800","none",root],check=True); c.start(f"worker-{w}")
    until(lambda:ok(shop.invoke("w")),20); pad=lambda mb,tag:deflated({"m.py":tag,"pad":b"\0"*(mb*MB)}); n=itertools.count()
    for i in range(70): hog.create(f"s{i}","",Code=pad(10,f"import time\ndef h(e,c): time.sleep(22)#{i}"),Timeout=30)
    for i in range(5):
        code={"ZipFile":pack({"m.py":HELLO,"r":os.urandom(25*MB)})}
        while True:
            try: hog.create(f"b{i}","",Code=code); break
            except AssertionError: time.sleep(1)
    hs=[]
    for i in range(70): hs.append(background(hog.invoke,f"s{i}")); time.sleep(.05)
    def cold():
        f=f"c{next(n)}"; shop.create(f,"",Code=deflated({"m.py":HELLO,"r":os.urandom(2*MB),"p":b"\0"*(6*MB)}),Timeout=10); r=shop.invoke(f); shop.call("DELETE","/2015-03-31/functions/"+f); return r
    def loop(f,p,s):
        out=[]; end=time.time()+s
        while time.time()<end: out.append(f()); time.sleep(p)
        return out
    loop(cold,.2,3)
    bs=[background(loop,lambda i=i:hog.invoke(f"b{i%5}"),.05,12) for i in range(10)]
    rs=loop(cold,.2,12); [b.result() for b in bs+hs]; [subprocess.run(["umount","-l",r]) for r in roots]
    verdict(not all(map(ok,rs)),f"the neighbour's cold starts: {tally(rs)}")
