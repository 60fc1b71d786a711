#!/bin/bash
# A run saves step 10, and the store's log is copied while that drains. Once it is durable, the same run saves steps 20 to 50 ahead of the slow store.
# The agents stop, the log is replaced by the copy, and the operator runs `kedge recover`. The store has all the data that it ever had.
# Wrong: step 10's record knew of no later log entry than the copy has, so recover notes no run, and the job resumes from step 10.
# Right (promise 4, and old-log-passes-over-saved.sh): it resumes from step 50. With CONTROL=1 the log is an older one.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A; play zeroth "a b" 1 durable || no_setup "the first run: $(cat "$T/zeroth")"
stop a b; [ -z "$CONTROL" ] || cp -a "$S/log" "$T/log"
start B --drain-rate 300KB/s
launch first "a b" 10 durable 20 30 40 50
within 120 said first "saved step 10" || no_setup "no save"
[ -n "$CONTROL" ] || { cp -a "$S/log" "$T/log"; ! said first durable || no_setup "step 10 drained too soon"; }
ended || no_setup "the second run: $(cat "$T/first")"
stop a b
[ -z "$(find "$S" -name "manifest-$(saved_id first 50)")" ] || no_setup "step 50 has drained"
rm -r "$S/log"; mv "$T/log" "$S/log"
op recover || no_setup "recover"
start C
choose 50
play second "a b" || no_setup "the last run: $(cat "$T/second")"
op list
[ "$(restored second)" = 50 ] || wrong "the job resumed from step $(restored second), and not from 50"
