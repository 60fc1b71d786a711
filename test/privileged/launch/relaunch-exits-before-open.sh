#!/bin/bash
# A job has saved step 3 of 9 when a node dies. On the relaunch the model misses its input before it opens Kedge, and
# leaves with status 0, as Fortran's `stop 'no input'` does.
# Wrong: `kedge run` says "the job finished" and exits with 0, though no rank of any launch has called kedge_close.
# Right (launching.md: 70 if it "exited without kedge_close"): any status but 0, or step 9 is durable. CONTROL=1 leaves the input in place.
. "$(dirname "$0")/../../lib/lib.sh" local
sed 's|  MUST(kedge_open|  if (access("input", R_OK)) return puts("STOP no input"), 0;\n&|' "$PROGRAMS/member.c" >model.c
build ./model.c
cluster up --nodes 2 --spares 1
touch input hold3
timeout -k 10 110 "$K" run --dir "$T/k" --spares 1 --ranks 2 -- ./model 1 9 >log 2>&1 & job=$!
await grep -q 'saved step 3' log
control || rm input
cluster kill --wipe node1
await grep -q 'launch 2' log
rm hold3
wait $job; status=$?
cat log; op status | head -n 5
[[ $status != 0 || $(steps durable) == *9 ]] || wrong "status 0 at step 3 of 9: $(tail -n 1 log)"
right "status $status"
