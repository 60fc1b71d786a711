#!/bin/bash
# A watched program never reads its restart files: it always starts from step 0. With `--checkpoints 2`, or with only two or three sets, the rehearsal
# resumes from the FIRST set. The program then writes no earlier set, which is the only sign that Kedge looks for, and the verdict is EXACT.
# Right (docs/reference/rehearse.md warns of this only for a set that is ignored): 20, or 22. CONTROL=1 gives --checkpoints 4, and Kedge then gives 20.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat > model.sh <<'M'
x=1
for step in $(seq 10 10 120); do sleep 0.6; x=$(((x * 31 + step) % 900000 + 100000)); echo $x > restart.$step; [ $step -lt 40 ] || "$HERE/../watch/await_step.py" $((step - 20)); done
M
timeout -k 10 240 "$K" rehearse --checkpoints $([ -n "$CONTROL" ] && echo 4 || echo 2) --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh model.sh >../log 2>&1; rc=$?
cat ../log
[ $rc = 22 ] && [ -n "$CONTROL" ] && wrong "no verdict on a restart that can be judged"
case $rc in
0) wrong "$(tail -1 ../log)";;
20|22) right "status $rc";;
esac
no_setup
