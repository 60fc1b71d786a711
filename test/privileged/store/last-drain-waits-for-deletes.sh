#!/bin/bash
# The store takes for ever to delete an old checkpoint's bundle. The job saves on, and then ends, and its last checkpoint is drained.
# Wrong: that drain does not begin until the old checkpoints are gone. A deadline, or a preempted job's grace time, allows for one drain.
# Right: it ends while the deletion still hangs, and the old checkpoints go once that can go on.
# With CONTROL=1 no deletion hangs.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" agents slowfs
slow_store 0 1000
for i in 0 1 2; do agent n$i r$i A --nodes 3 --keep 1 --keep-durable 1; done; up 3
[ -n "$CONTROL" ] || touch holds
play first n0 1 durable 2 durable || no_setup "the first run: $(tail -1 first)"
[ -n "$CONTROL" ] || within 120 test -e held || no_setup "nothing is being deleted"
for step in 3 4 5 6 7; do
  play run$step n0 $step || no_setup "step $step: $(tail -1 run$step)"
  timeout 110 "$K" drain --wait --store "$S" || wrong "the drain of step $step waits for a deletion"
done
rm -f holds
swept() { [ "$(ls back/store/checkpoints | wc -l)" = 1 ]; }
within 120 swept || wrong "the store still has $(ls back/store/checkpoints)"
right "each drain ended, and the old checkpoints went"
