#!/bin/bash
# Launch A of an SCR program is held up during its start. Launch B replaces it, restarts from step 3, and saves step 6.
# A then goes on, and calls SCR_Current("step2"). Though A has been replaced, that rolls the job back, and A reopens as a new run
# and saves step 3. The job's newest checkpoint is now the old launch's, and a B that was still running would have been ended.
# Right (promise 9: "A run that a newer run has replaced commits nothing"): A's call fails, and step 6 stays the newest.
# CONTROL=1 kills A before it goes on.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2 --keep 10
job 3 >$T/said || { cat $T/said; exit 2; }
timeout 110 mpirun -n 2 $K local exec --dir $C -- $T/model 1 stale >$T/old 2>&1 & old=$!
for _ in $(seq 12000); do [ -e waiting ] && break; sleep 0.01; done
[ -e waiting ] || { kill $old; cat $T/old; exit 2; }
job 3 >$T/said || { cat $T/said; exit 2; }
if [ -n "$CONTROL" ]; then kill $old; else touch go; fi
wait $old; rc=$?; cat $T/old
newest=$(kept label | awk '{print $NF}')
echo "the newer run saved step6; after the replaced run went on, the newest checkpoint is $newest"
[ -n "$CONTROL" ] || [ $rc = 3 ] || [ $rc = 4 ] || { echo "no call of the replaced run failed: it ended with $rc"; exit 1; }
[ "$newest" = step6 ]
