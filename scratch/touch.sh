#!/bin/bash
# A virtual machine's first touch of a page is slow, so touch 96 GiB beforehand.
python3 - <<'P'
import multiprocessing as m
b=m.Barrier(24)
def f():
    x=b"\1"*(4<<30); b.wait(150)
ps=[m.Process(target=f) for _ in range(24)]
[p.start() for p in ps]; [p.join() for p in ps]
P
