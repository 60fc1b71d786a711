#!/bin/bash
# OLD is release 0.6. A backup is taken, its `kedge recover` runs, and its job is started four times. Each start puts its IDs a minute ahead.
# Then the backup is put back, and today's release goes on, on a node with an empty disk.
# Wrong: the next ID is lower than the last, though every clock is right.
# Right (promise 5): it is higher. With CONTROL=1 nobody runs `kedge recover`.
. "$(dirname "$0")/../../lib/lib.sh" run
export KB=4
next_id() { run -- ../rank "$1" | sed -n "s/^rank 0 saved step $1 id //p"; }
K=$OLD/bin/kedge; P=$OLD build_rank
rm -r "$S"; new_store
next_id 10
cp -a "$S" ../backup
control || op recover || no_setup "recover fails"
for step in 20 30 40 50; do before=$(next_id $step); done

rm -r "$S" "$T/disk"; cp -a ../backup "$S"
K=$P/bin/kedge; build_rank
after=$(next_id 60)
[ -n "$before" ] && [ -n "$after" ] || no_setup "a run has saved nothing"
((after > before)) || wrong "checkpoint $after came after the durable checkpoint $before"
right "$after came after $before"
