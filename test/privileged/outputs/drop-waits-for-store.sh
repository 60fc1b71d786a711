#!/bin/bash
# At each step a model names its output, adds a row, drops it, and saves. It has two racks. The store goes down once step 1 is durable.
# Wrong: the next drop stands still for all of KEDGE_REQUIRED_TIMEOUT, which is 10 minutes by default, and then fails. Nothing more is saved.
# Right (faults.md, "When the store is down"): saves go on, and the output has each step once. With CONTROL=1 the store stays up.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'PY'
import os, subprocess, sys, kedge
with kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in 1, 2, 3:
        with open(k.output_path("gauge.txt"), "a") as rows:
            print(step, file=rows)
        k.drop("gauge.txt")
        k.save(step, {}, required=True)
        k.wait(kedge.Level.DURABLE if step == 1 else kedge.Level.SAVED)
        if step == 1 and not os.getenv("CONTROL"):
            subprocess.run(sys.argv[1:], check=True)
PY
cluster up --nodes 2 --racks 2
mkdir job; cd job
KEDGE_REQUIRED_TIMEOUT=15 on python3 ../model.py "$K" local kill --dir "$T/k" store 2>../log; status=$?
cat ../log
[ $status = 0 ] && cmp -s gauge.txt <(seq 3) && right "the job goes on saving"
wrong "status $status, the output has the steps $(xargs <gauge.txt), and the job says: $(grep -m1 'Error:' ../log)"
