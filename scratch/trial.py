"""One fresh set. Each argument is a build: u or b, and the trial's bits. First comes p, and the percentage of the peak to run at. There is no final audit."""
import contextlib,io,json,os,re,sys,tempfile,time
from pathlib import Path
sys.path.insert(0,"tools")
import peak,peak_steps
plan=sys.argv[1].split(); out=Path(tempfile.mkdtemp()); os.environ["UW_TRIAL"]=str(out/"bits"); t0=time.time()
S=peak_steps.Steps; run,cmd=S.run_step,S.command
def run_step(self,n,step,members):
    if time.time()-t0>int(sys.argv[2]): sys.exit("time")
    (out/"bits").write_text(plan[n-1][1:]); result=run(self,n,step,members)
    if step=="peak": self.rate=max(360000,int(json.loads((self.out/f"{n}-peak.json").read_text())["before"]["perSecond"]*int(plan[n-1][1:])/100)); print("rate",self.rate,file=sys.stderr)
    return result
S.run_step=run_step; S.command=lambda self,step,audit:[w.replace("--after=0","--after=3") for w in cmd(self,step,False)]
argv=sys.argv; sys.argv=["peak",*({"p":"peak","u":"unique","b":"build"}[p[0]] for p in plan),f"--out={out}",*argv[3:]]
o=peak.parse_arguments(); sys.argv=argv; text=io.StringIO()
try:
    with contextlib.redirect_stdout(text): peak.measure(o)
except BaseException as e: print(repr(e)[:120])
per=[]
for log in sorted(out.glob("*/*member*.log")):
    ev=[(w,[float(x) for x in u.split()]) for w,u in re.findall(r'"TR (\w+) ([\d. ]+)"',log.read_text())]
    builds=[]
    for i,(w,u) in enumerate(ev):
        end=next((e[1] for e in ev[i:] if e[0]=="E"),None)
        if w!="B" or not end: continue
        ins=[(x,y) for x,y in ev if u[0]<=y[0]<=end[0]]
        if not any(x=="Z" for x,_ in ins): continue
        top=max([int(x[1:]) for x,y in ev if x[0]=="t" and u[0]-10<y[0]<end[0]+3],default=0)
        seq="".join(f"{x}{y[0]-u[0]:.1f}" for x,y in [e for e in ins if e[0][0] not in "tB"][-9:])
        builds.append((end[0]-u[0],f"t{top} {seq} "+"/".join(f"{b-a:.1f}" for a,b in zip(u[1:5],end[1:5]))+f" s{min(y[5] for _,y in ins[1:]):.1f}"))
    per.append(builds)
rows=list(zip(*per))
for i,p in enumerate(plan):
    for f in out.glob(f"*/{i+1}-*.json"):
        if not f.stat().st_size or p[0]=="p": continue
        j=json.loads(f.read_text()); k=j["jobs"][0]; d=k["during"]
        print(p,f"{k['liveSeconds']:.1f} n{j['before']['write']['p99Ms']:.0f} r{d['read']['p99Ms']:.0f} w{d['write']['p99Ms']:.0f} P{d['longestWritePauseMs']:.0f} a{max(x['write']['p99Ms'] for x in j['series'][-3:]):.0f} st{d['stolenCores']:.1f}"+("" if j["ok"] else " BAD"),max(rows[i])[1] if i<len(rows) else "")
print("el",sum(map(int,re.findall(r"(\d+) elections",text.getvalue()))),f"{time.time()-t0:.0f}s")
