#!/bin/bash
# A member of an ensemble has a store whose name has a Latin-1 letter. Outside an ensemble, such a store is refused at once.
# Wrong: the member never knows its own entry in the ensemble's log, so it adds one after another, in silence.
# Right: it runs, or is refused. With CONTROL=1 the name is UTF-8.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
S=$T/$'Malm\xf6'; control && S=$T/Malmö
"$K" init "$S" >/dev/null || right "refused"
timeout -s KILL 20 "$K" run --store "$S" --ensemble all --hosts a1,a2,a3,a4 --member-nodes 2 --shell "$K local shell --dir $T/hosts" -- ./rank 1 </dev/null
status=$? entries=$(find all -type f | wc -l)
((status != 137 && entries < 100)) && right "status $status"
wrong "after 20 s it has launched nothing, and has written $entries files in the ensemble's directory"
