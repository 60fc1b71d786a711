#!/bin/bash
# A program that uses the library appends to a protected output. Rank 0's node freezes at step 12. A spare takes over, cuts the output back, and goes on.
# The node thaws at step 27, and the old rank appends its next step before it is ended.
# Wrong: the stray step stays in the output, later checkpoints count it in, and the job exits with 0.
# Right (promise 0): each step once, and exit 0. The limits admit this only for watched programs.
# With CONTROL=1 the node never thaws.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build step-appender.c
run -- "$T/model" >../log 2>&1 & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat ../log)"
echo FROZEN > $G/h1/freezer.state
within 120 grep -qsx 27 history || no_setup "$(cat ../log)"
[ -n "$CONTROL" ] || echo THAWED > $G/h1/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the job was ended with status $rc"
[ "$(xargs < history)" = "$(seq 40 | xargs)" ] && right "exit 0, and each of the 40 steps is there once"
wrong "exit 0, and the output has steps $(xargs < history)"
