#!/bin/bash
# Step 10 is durable, and step 20 is saved but not yet drained. The nodes come back without their copies of step 20,
# so `kedge list` shows it as lost, and `kedge drain --wait` fails.
# Wrong: `kedge export out` exits with 0, and has written step 10 (archive.OpenDurable drops lost checkpoints before it looks for the newest).
# Right (data.md: "`kedge export out` writes the newest checkpoint. If that one is lost, it fails ... and names an older ID"; CHANGELOG likewise).
# CONTROL=1 keeps the disks.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 10 durable >log && pair_down && pair_up -- --drain-rate 10KB/s || no_setup "$(cat log)"
KEDGE_RUN=second KEDGE_RANK=1 KEDGE_SIZE=2 KEDGE_SOCKET=$T/k/run/sockets/node1 timeout 110 ./rank 20 saved >log1 &
KEDGE_RUN=second KEDGE_RANK=0 KEDGE_SIZE=2 KEDGE_SOCKET=$T/k/run/sockets/node0 timeout 110 ./rank 20 saved >log && wait $! && pair_down || no_setup "$(cat log log1)"
[ -n "$CONTROL" ] || find k/node0 k/node1 -name '*.bundle' -delete
pair_up || no_setup "no agents"
is_lost() { [ "$(steps lost)" = 20 ]; }
[ -n "$CONTROL" ] || within 120 is_lost || no_setup "step 20 is not lost: $(op list)"
op list
op export out || right "the export fails"
grep -q '"step": 20' out/checkpoint.json && right "it exported step 20"
wrong "the newest checkpoint is lost, and the export exits with 0 with an older one"
