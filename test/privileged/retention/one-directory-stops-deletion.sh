#!/bin/bash
# The user write-protects one old checkpoint's directory in the store (or the file system refuses to delete it). The job goes on, with --keep-durable 2.
# Wrong: each sweep stops at that directory, so no later checkpoint is ever deleted and the store grows without bound.
# Right (operate.md, "What is kept"): the others are deleted.
# With CONTROL=1 nothing is write-protected.
. "$(dirname "$0")/../../lib/lib.sh" agents
chown nobody $T; as=(setpriv --reuid nobody --regid nogroup --clear-groups)
for i in 0 1 2; do agent n$i r$i A --nodes 3; done; up 3
play first n0 1 durable || no_setup "the first run"
[ -n "$CONTROL" ] || chmod -R a-w $S/checkpoints/$(saved_id first 1)-*
play second n0 $(for s in $(seq 2 21); do echo $s durable; done) sleep3 || no_setup "the second run: $(tail -1 $T/second)"
few() { [ "$(ls $S/checkpoints | wc -l)" -le 4 ]; }
within 60 few; op status | head -4
left=$(ls $S/checkpoints | wc -l)
echo "kedge list shows $(ask list 'len(j)') checkpoints, and the store holds $left"
[ $left -le 4 ] || exit 1
