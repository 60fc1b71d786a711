#!/bin/bash
# Each rank opens its file of --output for each row, as the manual allows. Rank 1's node freezes after step 2, before any checkpoint, and a spare takes over.
# The node thaws once the new launch has begun, and its rank writes a few rows before the news of its end has come.
# Wrong: they go into the new launch's file, and are saved as its own. The job exits with 0.
# Right (promises 9 and 15): each step once. With CONTROL=1 the ranks keep their files open.
. "$(dirname "$0")/../../lib/lib.sh" hosts
. "$HERE/diarist.sh.inc"
control || export HOW=reopen
hold 1.1.2; hold 2.1.restored
run --output 'rows.{rank}' -- "$T/model" 15 >../log 2>&1 </dev/null & job=$!
await reached 1.1.2
echo FROZEN >"$G/h2/freezer.state"
await reached 2.1.restored
release 1.1.2
# The rank alone thaws first, as it may on a node with many cores.
for pid in $(<"$G/h2/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || echo "$pid" >"$G/h1/cgroup.procs"; done
within 10 reached 1.1.5
echo THAWED >"$G/h2/freezer.state"
release 2.1.restored
wait $job; status=$?; cat ../log
[ $status = 124 ] && no_setup "timed out"
[ $status = 0 ] && is_whole 15 rows.1 && right "each step is there once"
wrong "status $status, and the output has: $(xargs <rows.1)"
