#!/bin/bash
# A VeloC program writes its mesh once, just after its first state, and runs to step 1000. The next launch reads the mesh but, by mistake, not the state.
# It checkpoints by the clock, so its first version is 14 and not 13. Kedge takes that for a history that is written again, and step 1000 is deleted with no pin or message.
# Right (promise 12): the run is refused, as it was before, or step 1000 is kept. With CONTROL=1 the mesh is written before any state.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
first=(save:state:13 save:mesh:0); control && first=(save:mesh:0 save:state:13)
ranks 2 ./model "${first[@]}" save:state:500 save:state:1000 >log 2>&1 || no_setup "$(cat log)"
for version in 14 28 42; do
  calls+=("save:state:$version" wait)
done
ranks 2 ./model restart:mesh "${calls[@]}" >log 2>&1
status=$?
grep ^kedge log
"$K" list --store "$T/k/store" | tee list
awk '$2 == 1000 {found = 1} END {exit !found}' list && right "step 1000 is kept"
[ $status = 0 ] || no_setup "status $status"
wrong "a run that began again at its first step pushed out step 1000"
