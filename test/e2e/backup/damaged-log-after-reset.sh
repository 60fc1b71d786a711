#!/bin/bash
# A job is reset, and saves step 20 on nodes a and b, ahead of a slow store. Every log entry since the reset is damaged, and the operator runs `kedge recover`.
# The next allocation has those nodes and two new ones, which come up first and have the ranks.
# Wrong: the log says that the job has not saved, so the restore waits for nobody, and the job starts over.
# Right (promise 4): it resumes from step 20. With CONTROL=1 the log is not damaged.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a b" --nodes 2 --drain-rate 1KB/s; up 2
play first "a b" 10 && op reset --yes || no_setup "$(cat "$T/first")"
ls "$S/log" >before
play second "a b" 20 || no_setup "$(cat "$T/second")"
stop a b
for entry in "$S"/log/*; do control || grep -qx "${entry##*/}" before || flip "$entry" 20; done
op recover || no_setup "recover"
start B "c e" --nodes 4; up 2
launch third "c e"
within 5 said third restored
start B "a b" --nodes 4
ended || no_setup "$(cat "$T/third")"
[ "$(restored third)" = 20 ] && right "the job resumed from step 20"
wrong "step 20 was saved: $(cat "$T/third")"
