#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A run saves step 10, and the store's log is copied while that drains. Once it is durable, the same run saves steps 20 to 50 ahead of the slow store.
# The agents stop, the log is replaced by the copy, and the operator runs `kedge recover`. The store has all the data that it ever had.
# Wrong: step 10's record knew of no later log entry than the copy has, so recover notes no run, and the job resumes from step 10.
# Right (promise 4, and old-log-passes-over-saved.sh): it resumes from step 50. With CONTROL=1 the log is an older one.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A; run zeroth "a b" 1 durable || nope "the first run: $(cat "$d/zeroth")"
stop a b; [ -z "$CONTROL" ] || cp -a "$store/log" "$d/log"
start B --drain-rate 300KB/s
launch first "a b" 10 durable 20 30 40 50
within 30 said first "saved step 10" || nope "no save"
[ -n "$CONTROL" ] || { cp -a "$store/log" "$d/log"; ! said first durable || nope "step 10 drained too soon"; }
ended || nope "the second run: $(cat "$d/first")"
stop a b
[ -z "$(find "$store" -name "manifest-$(id_of first 50)")" ] || nope "step 50 has drained"
rm -r "$store/log"; mv "$d/log" "$store/log"
op recover || nope "recover"
start C
run second "a b" || nope "the last run: $(cat "$d/second")"
op list
[ "$(restored second)" = 50 ] || { echo "the job resumed from step $(restored second), and not from 50"; exit 1; }
