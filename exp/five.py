import os, sys, subprocess
sys.path.insert(0,'tools')
from pathlib import Path
from pinned_sets import *
from flip import flip
from plan import PLAN
os.makedirs('/tmp/builds',exist_ok=True); Path('/tmp/builds/knobs').write_bytes(bytes(128))
c=Path('/tmp/builds/n'); n=int(c.read_text()) if c.exists() else 0; c.write_text(str(n+1))
rate,turns,jobs,variants=PLAN[n%len(PLAN)]
if n==0: print(subprocess.getoutput("lscpu | grep -E 'Model name|Thread|L3' | tr -s ' ' | tr '\\n' ';'"))
layout=Layout(Path('/dev/shm'),22000,[list(range(4*i,4*i+4)) for i in range(5)],0)
with running(System('u',Path('build/underway').resolve()),layout,Path('/tmp/builds')) as ms:
    G=['taskset','-c','20-30','build/underway','bench','--uri',layout.uri,'--documents=4000000','--threads=11']
    subprocess.run(G+['--load-only'],check=True,capture_output=True)
    time.sleep(5); os.sched_setaffinity(0,[31]); ms.sort(key=lambda m: not ask(m.address,{'hello':1})['isWritablePrimary'])
    flip(G+['--sessions=4096',f'--rate={rate}'],[m.process.pid for m in ms[:2]],variants,turns,jobs,ms[0].log,65)
