#!/bin/bash
# A VeloC program keeps its state in a file, and its steps count from 1000000. It writes its mesh once, just after its first state.
# The next launch reads the mesh but, by mistake, not the state. Kedge takes its state for a history that is written again, and all of the work is deleted with no pin or message.
# Right (promise 12): the run is refused, or the last step is kept. With CONTROL=1 the steps count from 0.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
from=1000000; control && from=0
ranks 2 ./model write:state:$((from + 13)) save:mesh:0 write:state:$((from + 500)) write:state:$((from + 1000)) >log 2>&1 || no_setup "$(cat log)"
for step in 14 28 42; do
  calls+=("write:state:$((from + step))" wait)
done
ranks 2 ./model restart:mesh "${calls[@]}" >log 2>&1
status=$?
grep ^kedge log
"$K" list --store "$T/k/store" | tee list
awk -v last=$((from + 1000)) '$2 == last {found = 1} END {exit !found}' list && right "the last step is kept"
[ $status = 0 ] || no_setup "status $status"
wrong "a run that began again at its first step pushed out the last"
