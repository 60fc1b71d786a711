#!/bin/bash
# A checkpoint is exported from a bucket, twice. The gateway sends half of one answer, and falls silent. The second time it hangs up there.
# Wrong: the export waits without end, or fails.
# Right (S7, K16): it goes on, and writes the right bytes.
# CONTROL=1: every request is answered.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
build_rank; export KEDGE_SOCKET=$T/sock KB=8192
timeout 100 "$K" run --store "$S" --agent "--dir $T/disk" -- ./rank 1 >first 2>&1 && op export sound || no_setup "$(cat first)"
op_limit=100
for fault in stall cut; do
  control || rules "$fault 1 ^GET .*bundle.*bytes=[0-9]{1,4}-"
  op export $fault || wrong "after a $fault, the export ends with $?"
  control || grep -q "^$fault" g.log || no_setup "no answer was spoiled"
  diff -r sound $fault || wrong "after a $fault, the export differs"
done
right "both exports are whole"
