"""Trial: flips $UNDERWAY_KNOBS each second under one load. flip.py local|box RATE SECONDS NAME=K0,K1.. ..."""
import sys,os,time,json,subprocess,statistics as S,random,mmap,struct
from pathlib import Path
from pinned_sets import *
from thread_times import ThreadTimes
box=sys.argv[1]=='box';rate,secs=int(sys.argv[2]),int(sys.argv[3])
V={v.split('=')[0]:[int(x) for x in v.split('=')[1].split(',')] for v in sys.argv[4:]}
D=Path('/dev/shm/requests');D.mkdir(exist_ok=True);B=os.environ.get('UW','build/underway')
(D/'knobs').write_bytes(bytes(4096));f=open(D/'knobs','r+b');K=mmap.mmap(f.fileno(),4096);os.environ['UNDERWAY_KNOBS']=str(D/'knobs')
C=sorted(os.sched_getaffinity(0));G=C[20:] if box else C[10:];docs=2000000 if box else 300000
lay=Layout(D,20000,[C[i*4:i*4+4] for i in range(5)] if box else [C[:4],C[4:8],C[6:10]],4,serve_flags=('--log-retention-mb=256',))
def pin(m,c): subprocess.run(['taskset','-apc',','.join(map(str,c)),str(m.process.pid)],stdout=subprocess.DEVNULL)
def sysu(pid):
  r=[0,0,0]
  for t in Path(f'/proc/{pid}/task').iterdir():
    try:
      s=(t/'stat').read_text().split()
      if s[1]=='(network)': r=[r[0]+int(s[13]),r[1]+int(s[14]),r[2]+int((t/'schedstat').read_text().split()[2])]
    except OSError: pass
  return r
with running(System('u',Path(B)),lay,D) as ms:
  base=[B,'bench','--uri',lay.uri,'--documents',str(docs)]
  subprocess.run(base+['--load-only'],check=True,capture_output=True)
  lead=next(m for m in ms if ask(m.address,{'hello':1})['isWritablePrimary']);fol=next(m for m in ms if m is not lead)
  if not box:
    for m in ms: pin(m,C[:4] if m is lead else C[4:10])
  t0=int(time.time())+(8 if box else 3)
  g=subprocess.Popen(pinned(G,base+f'--json --reuse --balance --no-audit --job none --after 0 --threads {len(G) if box else 7} --warm-up 3 --start-at {t0} --seconds {secs} --sessions {4096 if box else 2048} --rate {rate}'.split()+([] if box else ['--write-share','0.83','--read-from',lead.address])),stdout=subprocess.PIPE,stderr=subprocess.DEVNULL)
  order=[]
  while len(order)<secs: order+=random.sample(list(V),len(V))
  R={v:[] for v in V}
  for i in range(secs):
    time.sleep(max(0,t0+3+i-time.time()));K[:64]=struct.pack('16i',*(V[order[i]]+[0]*16)[:16]);time.sleep(.03)
    if i==0 and 'PERF' in os.environ: pf=subprocess.Popen(pinned(C[4:10],f'perf record -q -g -F 4000 -p {lead.process.pid} -o {os.environ["PERF"]} sleep {secs-1}'.split()))
    a=[ThreadTimes.read(m.process.pid) for m in(lead,fol)];u=sysu(lead.process.pid);time.sleep(.85)
    R[order[i]].append((i,*[ThreadTimes.read(m.process.pid)-x for m,x in zip((lead,fol),a)],[y-x for x,y in zip(u,sysu(lead.process.pid))]))
  rep=json.loads(g.communicate()[0]);se=rep['series'];off=3 if len(se)>=secs+3 else 0
  if 'PERF' in os.environ: pf.wait()
  print('ok',rep['ok'],round(rep['before']['perSecond']),'steal',round(rep['before']['stolenCores'],2),len(se))
  for v,rs in R.items():
    c=lambda k,n:f"{S.median(r[k].running.get(n,0)/r[k].elapsed for r in rs):.2f}"
    l=lambda d,p:f"{S.median(se[min(len(se)-1,r[0]+off)][d][p] for r in rs):.2f}"
    N=('network','consensus','log','apply')
    print(f'{v:8}','L',*(c(1,n) for n in N),'F',*(c(2,n) for n in N),'r',l('read','p50Ms'),l('read','p99Ms'),'w',l('write','p50Ms'),l('write','p99Ms'),'usr/sys/sw',*(round(S.median(r[3][k] for r in rs)) for k in range(3)),'/s',round(S.median(se[min(len(se)-1,r[0]+off)]['perSecond'] for r in rs)))
