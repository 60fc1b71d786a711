#!/bin/bash
# A job keeps its last 4 saved checkpoints, and its store is slow. It pins step 1. It runs on a, b and c, and then on a, b and d, where
# steps 2 to 5 are deleted while the pin still waits. All is then drained. Its third allocation is the node c alone, which has their records. Nothing fails.
# Wrong: the deleted checkpoints are listed again, as lost, and `kedge verify` exits with 7.
# Right (promise 9): they stay gone, and the job verifies.
# With CONTROL=1 the pin is drained before the second allocation saves.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=512
slow=(--drain-rate 500KB/s)
for n in a b c; do agent $n $n A --nodes 3 --keep 4 "${slow[@]}"; done; up 3
play first "a b c" p1 2 3 4 5 || no_setup "$(cat first)"
await_record "$(saved_id first 5)" c
stop a b c
for n in a b d; do agent $n $n B --nodes 3 --keep 4 "${slow[@]}"; done; up 3
! control || op drain --wait
play second "a b d" 6 7 8 9 10 11 durable || no_setup "$(cat second)"
op drain --wait && op list && holds list "not any(2 <= c['step'] <= 4 for c in j)" || no_setup "the old steps are still kept"
stop a b d
agent c c C --nodes 1 --keep 4; up 1
op verify --timeout 100s; status=$?
op list
[ $status = 0 ] || wrong "verify gave $status, and the deleted steps $(steps lost) are listed as lost"
right "the job verifies"
