#!/bin/bash
# A backup is put back within minutes of the agents' last start, and nobody runs `kedge recover`. The job runs on a node with an empty disk.
# Wrong: it saves under the ID that the lost work had.
# Right (promise 5): "Checkpoint IDs only increase".
# With CONTROL=1 `kedge recover` is run, as the manual says.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KB=4
next_id() { run -- ../rank "$1" | sed -n "s/^rank 0 saved step $1 id //p"; }
next_id 10
cp -a "$S" ../backup
before=$(next_id 20)
rm -r "$S" "$T/disk"; cp -a ../backup "$S"
! control || op recover || no_setup "recover fails"
after=$(next_id 30)
[ -n "$before" ] && [ -n "$after" ] || no_setup "a run has saved nothing"
((after > before)) || wrong "checkpoint $after came after the durable checkpoint $before"
right "$after came after $before"
