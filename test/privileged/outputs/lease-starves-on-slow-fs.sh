#!/bin/bash
# A rank begins an output in a new directory each month, and withdraws the last. After 16 months, the file system becomes slow: 0.1 s for each look-up or open.
# Wrong: one renewal of the lease looks into all 16 directories and takes over 5 s, so each lease has ended before it begins. The rank, which only computes,
# never runs again while that lasts, though the file system answers every request. Right: it goes on, as with release 0.3.0. CONTROL=1 has one month.
. "$(dirname "$0")/../../lib/lib.sh" hosts
faulty_view
build monthly-outputs.c
months=16; [ -z "$CONTROL" ] || months=1
run -- env OUT="$T/view" MONTHS=$months "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -s steps || no_setup "$(cat ../log)"
touch ../slow; sleep 9
before=$(stat -c %s steps)
moved() { [ "$(stat -c %s steps)" -gt "$before" ]; }
within 20 moved; stood=$?
rm ../slow; touch enough; wait $job; cat ../log
[ $stood = 0 ] && right "the rank goes on"
wrong "the rank did not run for 20 s, on a file system that answers in 0.1 s"
