#!/bin/bash
# Rank 0 of three watched ranks on a node appends to two outputs, probe1.txt and probe2.txt, and then writes its restart file. The others have begun theirs a moment earlier.
# Wrong: the 1 and 2 are taken for the writers' ranks, so no set is saved, and the job is ended.
# Right, as in 0.3.0: the job resumes after its crash, and has each step once. CONTROL=1 names the outputs probeA.txt and probeB.txt.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
cat >model.py <<'M'
import os, sys, time
start, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
def save(step, rank):
    with open(f"restart.{step}.{rank}", "w") as f: f.write("state")
# One process plays all ranks, so that their order is sure.
for step in range(start + 1, 7):
    save(step, 1); save(step, 2)
    for probe in sys.argv[1:]:
        with open(f"probe{probe}.txt", "a") as f: print(step, file=f)
    save(step, 0)
    time.sleep(0.7)
    if first and step == 4: os._exit(1)
M
a=1 b=2; [ -z "$CONTROL" ] || a=A b=B
run --watch 'restart.{step}.{rank}' --start-from none --check 15 --output 'probe*.txt={step}' -- python3 model.py $a $b >log 2>&1; rc=$?; cat log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(cat probe$a.txt probe$b.txt | xargs)" = "0 $(echo {1..6} {1..6})" ] && right "each step is there once"
wrong "status $rc, and the outputs have $(xargs <probe$a.txt)"
