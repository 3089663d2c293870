"""Runs peak.py with the given arguments, and prints short lines."""
import json,re,subprocess,sys,tempfile,time
from pathlib import Path
root=Path(__file__).resolve().parents[1]
limit=sys.argv[1]; out=Path(tempfile.mkdtemp()); t=time.time()
r=subprocess.run(["timeout",limit,sys.executable,"tools/peak.py","--threads",f"--out={out}",*sys.argv[2:]],cwd=root,capture_output=True,text=True)
tails=re.findall(r"(\d+) elections; (\d+) MiB; ([\d.]+) µs",r.stdout)
busy=re.findall(r"busiest: (.*)\n  median: (.*)",r.stdout)
if busy: print("L",busy[-1][0][:170].replace("0.","."),"\nM",busy[-1][1][:130].replace("0.","."))
def p(x): return f"r{x['read']['p99Ms']:.1f}/{x['read']['p999Ms']:.0f} w{x['write']['p50Ms']:.1f}/{x['write']['p99Ms']:.1f}/{x['write']['p999Ms']:.0f} P{x['longestWritePauseMs']:.0f} st{x['stolenCores']:.1f}"
for i,f in enumerate(sorted(out.glob("*/*.json"))):
    if not f.stat().st_size: print(f.stem,"empty"); continue
    j=json.loads(f.read_text()); b=j["before"]
    s=f"{f.stem} {b['perSecond']/1e3:.0f}k {p(b)}"
    for job in j["jobs"]:
        n=job["normalP99Ms"]
        s+=f" LIVE {job['liveSeconds']:.2f}/{job['everywhereSeconds']:.1f} n{n['read']:.1f},{n['write']:.1f} {job['during']['perSecond']/1e3:.0f}k {p(job['during'])}"
    s+="".join(f" {k}={j[k]}" for k in("wrong","failed","retried","unsent") if j[k])
    s+=f" g{j['generatorCores']:.1f}"+("" if j["ok"] else " NOTOK")
    if i<len(tails): s+=" e%s %sM %sus"%tails[i]
    print(s)
    if len(j["series"])>100:
        import statistics as st
        for w in("read","write"):
            v=[x[w]["p99Ms"] for x in j["series"]]
            print(w,"per minute median/max p99:",*[f"{st.median(v[k:k+60]):.1f}/{max(v[k:k+60]):.0f}" for k in range(0,len(v),60)],"worst10",b["worstTenSecondsP99Ms"][w])
        print("checked",j["checked"],"p999",b["read"]["p999Ms"],b["write"]["p999Ms"])
print("rc",r.returncode,f"{time.time()-t:.0f}s",r.stderr[-200:])
