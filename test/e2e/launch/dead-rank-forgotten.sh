#!/bin/bash
# Two ranks on two nodes take one step of 10 s, and save it. Then rank 0 dies behind a wrapper that does not exit, and rank 1 goes silent, as in MPI. No --hang-after is given.
# Wrong: `kedge run` would end the job after twice its longest step, but by then the agent has forgotten the dead rank. The job has not saved twice, so it is never relaunched.
# Right (run.md: "A rank crashes ... The job is relaunched"): it is relaunched, as with CONTROL=1, where the step takes 1 s. The verdict is that the status stops counting the death while the job still runs.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || exec $T/rank 2 saved
$T/rank sleep$STEP 1 saved touch$T/one$KEDGE_RANK sleep500 &
until [ -e $T/one0 ] && [ -e $T/one1 ]; do sleep 0.1; done
[ $KEDGE_RANK != 0 ] || { sleep 1; kill -9 $!; }
exec sleep 500
M
export T STEP=${STEP:-10}; [ -z "$CONTROL" ] || STEP=1
pair_up || no_setup "no cluster"
"$K" run --dir "$T/k" --ranks 2 --stop-wait 1s -- sh "$T/model.sh" >log 2>&1 & run=$!
deaths() { [ "$(op status --json | python3 -c "import json,sys; print(sum(n.get('died', 0) for n in json.load(sys.stdin)['nodes']))")" = "$1" ]; }
relaunched() { grep -q 'launch 2' log; }
within 120 deaths 1 || no_setup "no death: $(cat log)"
SECONDS=0; within 60 deaths 0; echo "the death was counted for $SECONDS s"
within 60 relaunched; cat log
relaunched && right "the job was relaunched"
deaths 0 || no_setup "the death is still counted"
op status | head -2
wrong "the dead job still runs after $SECONDS s, and no node reports the death any more"
