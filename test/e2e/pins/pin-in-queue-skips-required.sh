#!/bin/bash
# The disks have the 8 states that the manual asks for, and the store is slow but steady. One pin waits behind the drain in hand, so the nodes are full until that ends.
# Wrong: the job's last call, with KEDGE_REQUIRED, is skipped after --attempt-deadline, long before KEDGE_REQUIRED_TIMEOUT, and the job ends with 70.
# Right (snapshots.md, "Skips"): it waits. A drain takes 20 s and the deadline is 5 s. With CONTROL=1 the rule names that checkpoint, in place of the pin.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET; build_rank; run_limit=460
flags="--disk 36MiB --drain-rate 500kB/s --attempt-deadline 5s" second=p2
control && flags+=" --keep-durable 2,2steps:4" second=2
run_flags=(--store "$S" --hosts 'a[1-2]' --shell "$K local shell --dir $T/hosts" --agent "$flags")
KB=4096 GO_ON=1 run -- "$T/rank" 1 $second 3 4 c5 >log 2>&1 &
within 200 grep -qE '^rank . missed|draining checkpoint .*step 5|gave up' log
cat log
grep -q '^rank 0 saved step 4' log || no_setup "step 4 was not saved"
grep -q '^rank . missed c5' log && wrong "the required call gave up while the drain went on: $(grep -m1 'missed c5' log)"
grep -q 'draining checkpoint .*step 5' log || wrong "step 5 was not saved: $(tail -n 1 log)"
right "the required call waited for its room"
