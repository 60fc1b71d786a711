#!/bin/bash
# A watched program resumes from its newest restart directory, as OpenFOAM does with "startFrom latestTime". The job is stopped
# while it writes its FIRST set (here by --stop-wait after SIGTERM; a deadline, scancel or the first node's death do the same).
# `kedge run` exits with 75, "the same command resumes it". The same command then leaves the half-written set in place,
# the program starts from it, and the job ends with 0 and a wrong result.
# Right (docs/run.md "moves newer and partial sets to kedge-aside-TIME"): the partial set is moved aside, and the job finishes.
# CONTROL=1 stops the job in its third set instead, when a checkpoint exists.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job plain
cat > model.py <<'M'
import glob, os, time
step = max([int(d[4:]) for d in glob.glob("set.*")], default=0)
cells = [int(w) for w in open(f"set.{step}/field")] if step else list(range(1, 1001))
print("starts from step", step, "with", len(cells), "cells", flush=True)
while step < 50:
    step += 1
    cells = [(c * 31 + step) % 1000003 for c in cells]
    time.sleep(0.05)
    if step % 10 == 0:
        os.mkdir(f"set.{step}")
        with open(f"set.{step}/field", "w") as f:
            for i, c in enumerate(cells):
                f.write("%07d\n" % c)
                if i == 499 and os.environ.get("SLOW_AT") == str(step):  # a large set takes a while
                    f.flush(); open("../writing", "w").close(); time.sleep(60)
print(sum(cells), file=open("result", "w"))
M
(cd plain && python3 ../model.py >/dev/null) || exit 2
cd job
cmd=("$K" run --store "$T/store" --agent "--dir $T/disk" --stop-wait 1s --watch 'set.{step}' --start-from none --check 8000 -- python3 ../model.py)
SLOW_AT=$([ -n "$CONTROL" ] && echo 30 || echo 10) "${cmd[@]}" >../log1 2>&1 & first=$!
for _ in $(seq 1200); do [ -e ../writing ] && break; sleep 0.1; done
sleep 1; kill -TERM $first; wait $first; rc=$?
cat ../log1; [ $rc = 75 ] || exit 2
timeout -k 10 110 "${cmd[@]}" >../log2 2>&1; rc=$?
cat ../log2
[ $rc = 124 ] && exit 2
grep -q "^starts from" ../log2 || { echo "WRONG: 75, but the same command does not start the program, and gives $rc"; exit 1; }
[ $rc = 0 ] && cmp -s result ../plain/result && { echo "RIGHT: the result equals an unbroken run's"; exit 0; }
echo "WRONG: exit $rc with the result $(cat result), not $(cat ../plain/result); the program $(grep '^starts from' ../log2)"; exit 1
