#!/bin/bash
# The file system of a protected output hangs for 15 s, while a rank of a job with spare hosts makes checkpoint calls and does not touch it.
# Wrong: the lease holds the rank inside a call until the file system is back. Right (promise 6): no call takes much more than max_stall. CONTROL=1 has no fault.
. "$(dirname "$0")/../../lib/lib.sh" hosts
faulty_view
build monthly-outputs.c
run --spares 3 -- env OUT="$T/view" MONTHS=1 CALLS=1 "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -s steps || no_setup "$(cat ../log)"
[ -n "$CONTROL" ] || touch ../hangs
sleep 15; rm -f ../hangs; touch enough
within 120 grep -q 'longest call' ../log || no_setup "$(tail ../log)"
wait $job
ms=$(sed -n 's/.*longest call \([0-9]*\) ms.*/\1/p' ../log | head -1)
[ "$ms" -lt 6000 ] && right "the longest call took $ms ms"
wrong "a checkpoint call took $ms ms"
