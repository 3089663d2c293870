import json,sys
from pathlib import Path
for f in sorted(Path(sys.argv[1]).glob("*-build.json")):
    if not f.stat().st_size: print(f.stem,"empty"); continue
    j=json.loads(f.read_text()); b=j["before"]
    for k in j["jobs"]:
        d=k["during"]
        print(f.stem[:-6],f"{k['liveSeconds']:.2f}/{k['everywhereSeconds']:.2f}",*(f"{w[0]} {b[w]['p99Ms']:.1f}>{d[w]['p99Ms']:.1f}" for w in("read","write")),f"P{d['longestWritePauseMs']:.0f} {d['perSecond']:.0f}/s",j["ok"],j["wrong"],j["failed"])
