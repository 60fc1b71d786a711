#!/bin/bash
# Rank 1 opens rank 0's file of --output once that has a row. In one job it has a row of its own in its buffer, and in the next it is idle.
# Wrong: the first job saves, or the second is refused. CONTROL=1 tries only the second.
. "$(dirname "$0")/../../lib/lib.sh" run
build second-opener.c
run_limit=200
job() { run --ranks 2 --max-failures 1 --output own -- ../model "$@" >../log 2>&1; }
control || { ! job writes && [ ! "$(steps durable)" ] && grep -q 'rank 1 writes to' ../log; } || wrong "the writer was not refused: $(cat ../log)"
job || wrong "the idle rank was refused: $(cat ../log)"
right "only the writer was refused"
