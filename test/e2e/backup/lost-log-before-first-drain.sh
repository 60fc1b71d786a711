#!/bin/bash
# A job saves step 10 ahead of a slow store, and the log is lost before anything is durable.
# Wrong: `kedge recover` says that no agent has used the store, or the job starts over.
# Right (promise 4): after `kedge recover`, it resumes from step 10. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 60s "${@:3}"; done; }
start A "a b" --nodes 2 --drain-rate 1KB/s; up 2
play first "a b" 10 || no_setup "$(cat "$T/first")"
stop a b
control || rm -r "$S/log"
op recover || wrong "the log is not rebuilt"
start B "c e" --nodes 4; up 2
launch second "c e"
within 5 said second restored
start B "a b" --nodes 4
ended || no_setup "$(cat "$T/second")"
[ "$(restored second)" = 10 ] && right "the job resumed from step 10"
wrong "step 10 was saved: $(cat "$T/second")"
