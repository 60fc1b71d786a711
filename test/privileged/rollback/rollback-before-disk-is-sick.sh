#!/bin/bash
# Four nodes in two racks have the --memory that memory.md asks for, and --restore-wait 2s. One disk hangs, step 2 is saved, and the job is at once rolled back and launched.
# Wrong: step 2 has that node's only buffer until the disk is called sick, after 5 s. The restore gives up before that, for want of room.
# Right (promise 4, and "a node's disk hangs"): the launch resumes from step 1. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
export KB=$((64 << 10)); disk n0
start() { local n; for n in 0 1 2 3; do agent "n$n" "r$((n % 2))" "$@" --memory 80MiB --restore-wait 2s; done; up 4; }
start A; play zeroth "n0 n1" 1 durable || no_setup "the first save: $(cat "$T/zeroth")"
stop n0 n1 n2 n3; start B --drain-rate 100KB/s
launch first "n0 n1" "await$T/go" 2 "await$T/never"
within 120 said first "restored step 1" || no_setup "the first restore: $(cat "$T/first")"
sleep 2
[ -n "$CONTROL" ] || fsfreeze -f "$T/n0" || no_setup "the disk cannot be frozen"
touch "$T/go"; within 120 said first "saved step 2" || no_setup "the second save: $(cat "$T/first")"
crash; op rollback --step 1 || no_setup "the rollback"
play second "n0 n1"; cat "$T/second"
[ "$(restored second)" = 1 ]
