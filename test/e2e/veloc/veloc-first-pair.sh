#!/bin/bash
# A coupled VeloC program crashes in its very first checkpoint, after "ocean" and before "ice". No version is common to its names, so it rightly begins again.
# Kedge refuses its first checkpoint at every launch, because "this run has not restarted from ocean", although the refused version is the one that it has.
# Right: the job runs to its end, as it does on VeloC. With CONTROL=1 it crashes after all names of that step.
. "$(dirname "$0")/../../lib/lib.sh" local
sed 's/step == 50/step == 10/' "$HERE/veloc-three-names.c" >first-pair.c
build "$T/first-pair.c"
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
calls=1; control && calls=3
cluster up --nodes 2 --racks 2
timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ./model $calls >log 2>&1 </dev/null
status=$?
grep -E '^(kedge|started)' log | grep -v -e 'resumed from' -e 'no effect'
grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ $status = 0 ] && right "the job ran to its end"
grep -q 'has not restarted from ocean' log || no_setup "status $status"
wrong "status $status: after one crash, every launch is refused its first checkpoint"
