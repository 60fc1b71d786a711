#!/bin/bash
# A Python model appends its rows to an output through gzip.open(path, "at"). It is killed after the save of step 10, and resumes.
# Wrong: the restore cuts the file inside a gzip member, and the resumed run appends a new member there. Every call succeeds,
# but gzip cannot read the file, and no row after the restart can be had from it.
# Right (promise 15): the output reads as that of an unbroken run, or it is refused before any step is saved, as NetCDF is.
# CONTROL=1 leaves the kill out: the first run closes its file before each save, and ends after step 10.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >model.py <<'PY'
import gzip, os, sys, kedge
last, killed = int(sys.argv[1]), sys.argv[2] == "killed"
with kedge.Client("ocean") as k:
    path = k.output_path("floats.txt.gz")
    with k.load() as saved:
        step = saved.step if saved else 0
    floats = gzip.open(path, "at")
    while step < last:
        step += 1
        if floats.closed:
            floats = gzip.open(path, "at")
        print(step, file=floats)
        if step % 5 == 0 and not killed:
            floats.close()
        if step % 5 == 0:
            k.save(step, {}, required=True)
            k.wait()
    if killed:
        os.kill(os.getpid(), 9)
PY
on python3 model.py 10 "$(control && echo ends || echo killed)" >first.log 2>&1
if [ -z "$(steps saved)$(steps durable)" ]; then
  ! control && grep -q 'kedge.*Error.*floats.txt.gz' first.log && right "the output was refused before any save"
  no_setup "the first run: $(cat first.log)"
fi
on python3 model.py 20 ends >second.log 2>&1 || wrong "the job cannot resume: $(tail -n 1 second.log)"
zcat <floats.txt.gz >rows 2>said && seq 20 | cmp -s - rows && right "the output has each step once"
wrong "the job ended with 0, and zcat gives $(grep -ac '^[0-9]*$' rows) of 20 rows:$(tr '\n' ' ' <said)"
