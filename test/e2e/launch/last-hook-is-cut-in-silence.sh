#!/bin/bash
# The command of --notify is still at work on the event `finished` when `kedge run` leaves, so a scheduler would kill it.
# Wrong: the log has no word of that. Right (notify.md): it says so. With CONTROL=1 the command is quick, and the log says nothing.
# Takes about 15 s.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
! control || touch left
run --notify "until [ -e '$PWD/left' ]; do sleep 0.1; done" -- ./rank 10 >log 2>&1 || no_setup "$(cat log)"
touch left
if grep -q 'notify is still running' log; then ! control; else control; fi || wrong "$(cat log)"
right "the log tells of a command that is left running"
