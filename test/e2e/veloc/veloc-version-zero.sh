#!/bin/bash
# The example in VeloC's manual checkpoints at i = 0, and restarts only `if (v > 0)`. After any fault in the first interval, the relaunch
# begins again at 0, as it should. Kedge refuses all of its checkpoints, since it "has not restarted", and the job is given up. So is every later run.
# Right: the job finishes. Version 0 again replaces no later work. With CONTROL=1 the crash comes after version 10.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-version-zero.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
at=5; control && at=15
cluster up --nodes 2 --racks 2
timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ./model $at >log 2>&1 </dev/null
status=$?
grep -E '^(kedge|result)' log
grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ $status = 0 ] && grep -q '^result 34' log && right "the job finished"
grep -q 'has not restarted' log || no_setup "status $status"
wrong "status $status: after one crash the job can never checkpoint again"
