#!/bin/bash
# An SCR program with the default settings makes no restart calls, and opens its files by itself after SCR_Init, as the manual allows.
# One byte of a file is damaged at its own path, with its size and time as they were.
# Wrong: SCR_Init compares only sizes and times for such a program. It reads the damage with no word, and saves on from it.
# Right ("once Kedge has put back any that are missing or damaged"): both ranks read what they wrote, or SCR_Init fails.
# With CONTROL=1 the program makes the restart calls.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
verb=open
control && verb=restart
must $verb state checkpoint 123456 state
touch -r state.1 ../time; printf 9 1<>state.1; touch -r ../time state.1
scr $verb state checkpoint next state; status=$?
[ "$(got)" = "123456 123456" ] && right "both ranks read what they wrote"
[ $status != 0 ] && [ -z "$(got)" ] && right "the job was stopped before it read"
wrong "status $status; the ranks wrote 123456, and read: $(got)"
