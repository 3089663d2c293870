import os, sys, subprocess, json, time, struct
from statistics import median
from pathlib import Path
from thread_times import ThreadTimes
def knobs(text):
    k=[0]*32
    for kv in filter(None,text.split(',')): a,b=kv.split('='); k[int(a)]=int(b)
    with open('/tmp/builds/knobs','r+b') as f: f.write(struct.pack('32i',*k))
def flip(cmd,ps,variants,turns,jobs,log,limit):
    """Variants take turns of 3 s under one generator; then each runs the jobs."""
    jobs=[(v,j) for j in filter(None,jobs.split(',')) for v in variants]
    order=variants*turns; knobs(variants[0]); glog=Path('/tmp/builds/gen.log')
    g=subprocess.Popen(['timeout',str(limit)]+cmd+['--json','--reuse','--balance','--no-audit','--warm-up=5',f'--seconds={max(3*len(order),3)}','--job='+(','.join(j for _,j in jobs) or 'none'),'--after=3'],stdout=open('/tmp/builds/last.json','w'),stderr=glog.open('w'))
    try:
        while 'Starting traffic' not in glog.read_text() and g.poll() is None: time.sleep(.02)
        t0=time.time()+5; times={}
        for i,v in enumerate(order):
            time.sleep(max(0,t0+3*i+.3-time.time())); knobs(v); time.sleep(.7); b=[ThreadTimes.read(p) for p in ps]; time.sleep(1.9); times[v]=[ThreadTimes.read(p)-x for p,x in zip(ps,b)]
        done=lambda: Path(log).read_text().count('complete on this')
        n=done(); at=len(Path(log).read_text())
        for i,(v,j) in enumerate(jobs):
            knobs(v)
            while done()<=n+i and g.poll() is None: time.sleep(.1)
            time.sleep(1.5)
        g.wait()
    finally: g.terminate()
    r=json.loads(Path('/tmp/builds/last.json').read_text() or sys.exit('\n'.join(l.split('TRACE')[1][:75] for l in Path(log).read_text().splitlines() if 'TRACE' in l)[-1800:])); s=r['series']
    print(f"{r['before']['perSecond']:.0f}/s stolen {r['before']['stolenCores']:.2f}",r['problems'] or '')
    for v in variants if turns else []:
        own=[s[3*i+k] for i,w in enumerate(order) if w==v for k in (1,2) if 3*i+k<len(s)]
        print(f'[{v}]',*(f"{w[0]} "+'/'.join(f"{median(x[w][p] for x in own):.1f}" for p in('p50Ms','p99Ms','p999Ms'))+f"({max(x[w]['p99Ms'] for x in own):.0f})" for w in('read','write')),*(f'{t.cores():.2f}' for t in times[v]))
        if v==variants[-1] or os.environ.get('TH'):
            for t in times[v]: print('  ',t)
    tr=Path(log).read_text()[at:].split('begins, over')[1:]
    import re
    for (v,_),j,t in zip(jobs,r['jobs'],tr):
        d=j['during']; print(f"[{v}] {_[0]} {j['liveSeconds']:.2f}/{j['everywhereSeconds']:.2f}s r {d['read']['p99Ms']:.1f} w {d['write']['p99Ms']:.1f} p {d['longestWritePauseMs']:.0f} |",*(a+':'+b for a,b in re.findall(r'phase (\\d) took (\\d+)'.replace('\\\\','\\'),t)),'cpu',*map('/'.join,re.findall(r'cpu (\d+) wall (\d+) rq (\d+) sleepcore (\d+) sleepdisk (\d+)',t)),flush=True)
