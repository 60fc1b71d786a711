#!/bin/bash
# The file system of a protected output hangs for 15 s, while a rank of a job with spare hosts makes checkpoint calls and does not touch it.
# Wrong: the lease holds the rank inside a call until the file system is back. Right (P6): no call takes much more than max_stall. CONTROL=1 has no fault.
HERE=$(cd "$(dirname "$0")" && pwd); . "$HERE/../leads/hosts.sh"; . "$HERE/faultyfs.sh.inc"
cc -o ../model "$HERE/monthly-outputs.c" -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || nope "cc"
run --spares 3 -- env OUT="$T/view" MONTHS=1 CALLS=1 "$T/model" >../log 2>&1 </dev/null & job=$!
within 60 test -s steps || nope "$(cat ../log)"
[ -n "$CONTROL" ] || touch ../hangs
sleep 15; rm -f ../hangs; touch enough
within 60 grep -q 'longest call' ../log || nope "$(tail ../log)"
wait $job
ms=$(sed -n 's/.*longest call \([0-9]*\) ms.*/\1/p' ../log | head -1)
[ "$ms" -lt 6000 ] && right "the longest call took $ms ms"
wrong "a checkpoint call took $ms ms"
