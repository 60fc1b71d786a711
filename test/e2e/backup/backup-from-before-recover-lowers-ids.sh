#!/bin/bash
# A backup is taken. Then `kedge recover` runs, and the job goes on. The backup is put back, on a node with an empty disk.
# Wrong: the next ID is lower than the last, since only that command took its IDs from the clock.
# Right (promise 5): it is higher. With CONTROL=1 nobody runs `kedge recover`, and the store is not put back.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KB=4
next_id() { run -- ../rank "$1" | sed -n "s/^rank 0 saved step $1 id //p"; }
next_id 10
cp -a "$S" ../backup
control || op recover || no_setup "recover fails"
before=$(next_id 20)
control || { rm -r "$S" "$T/disk"; cp -a ../backup "$S"; }
after=$(next_id 30)
[ -n "$before" ] && [ -n "$after" ] || no_setup "a run has saved nothing"
((after > before)) || wrong "checkpoint $after came after the durable checkpoint $before"
((after < 2 ** 53)) || wrong "JSON cannot hold the ID $after"
right "$after came after $before"
