#!/bin/bash
# shellcheck disable=SC2154 # lib.sh sets variables
# Four nodes in two racks have the --memory that install.md asks for, and --restore-wait 2s. One disk hangs, step 2 is saved, and the job is at once rolled back and launched.
# Wrong: step 2 has that node's only buffer until the disk is called sick, after 5 s. The restore gives up before that, for want of room.
# Right (promise 4, and "a node's disk hangs"): the launch resumes from step 1. Needs cgroup v1 and a loop device.
# CONTROL=1: the disk does not hang.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"; . "$here/confined.sh"
export KB=$((64 << 10)); disk n0
for n in 0 1 2 3; do agent "n$n" "r$((n % 2))" A --drain-rate 100KB/s --memory 80MiB --restore-wait 2s; done; up 4
launch first "n0 n1" 1 "await$d/go" 2 "await$d/never"
within 60 said first "saved step 1" || nope "the first save: $(cat "$d/first")"
sleep 2
[ -n "$CONTROL" ] || fsfreeze -f "$d/n0" || nope "the disk cannot be frozen"
touch "$d/go"; within 60 said first "saved step 2" || nope "the second save: $(cat "$d/first")"
crash; op rollback --step 1 || nope "the rollback"
run second "n0 n1"; cat "$d/second"
[ "$(restored second)" = 1 ]
