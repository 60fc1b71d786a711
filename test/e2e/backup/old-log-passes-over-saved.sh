#!/bin/bash
# A run makes step 10 durable, and saves steps 20 to 50 ahead of a slow store. The agents stop, and the store's log is replaced by one from before that run.
# The operator runs `kedge recover`. The store has all the data that it ever had.
# Wrong: the nodes' records know of later log entries than step 10's does, so they are taken for work from after a backup. The job resumes from step 10.
# Right (promises 1 and 4; format.md: "or from what the nodes saved straight after it"): it resumes from step 50. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A; play first "a b" 1 durable || no_setup "the first run: $(cat "$T/first")"
stop a b; cp -a "$S/log" "$T/log"
start B --drain-rate 700KB/s
play first "a b" 10 durable 20 30 40 50 || no_setup "the second run: $(cat "$T/first")"
stop a b
[ -z "$(find "$S" -name "manifest-$(saved_id first 50)")" ] || no_setup "step 50 has drained"
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; }
op recover || no_setup "recover"
start C
control || choose 50
play second "a b"; op list
[ "$(restored second)" = 50 ] || wrong "the job resumed from step $(restored second), and not from 50"
