#!/bin/bash
# The rule keeps every hundredth step. The directory of step 110 is removed, which is no month: steps 100 and 120, before and after it, are both there.
# Wrong: it is taken for a lost month, so this run and every later one end with 7, though the store has every month.
# Right (promise 13): 0. With CONTROL=1 nothing is removed.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run_flags+=(--ranks 1 --agent '--keep-durable 2,100steps:50')
run -- ./rank 100 durable 110 durable 120 durable >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk"; control || rm -r "$S/checkpoints/$(id_of 110)"-*
run -- ./rank 130 durable 140 durable 150 durable >log 2>&1; first=$?
run -- ./rank 200 durable 210 durable 300 durable 310 >log 2>&1; second=$?
op list
[ $first$second = 00 ] || wrong "the runs gave $first and $second: $(tail -n 1 log)"
right "both runs gave 0"
