#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A run makes step 10 durable, and saves steps 20 to 50 ahead of a slow store. The agents stop, and the store's log is replaced by one from before that run.
# The operator runs `kedge recover`. The store has all the data that it ever had.
# Wrong: the nodes' records know of later log entries than step 10's does, so they are taken for work from after a backup. The job resumes from step 10.
# Right (promises 1 and 4; format.md: "or from what the nodes saved straight after it"): it resumes from step 50. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A; run first "a b" 1 durable || nope "the first run: $(cat "$d/first")"
stop a b; cp -a "$store/log" "$d/log"
start B --drain-rate 700KB/s
run first "a b" 10 durable 20 30 40 50 || nope "the second run: $(cat "$d/first")"
stop a b
[ -z "$(find "$store" -name "manifest-$(id_of first 50)")" ] || nope "step 50 has drained"
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
op recover || nope "recover"
start C
run second "a b"; op list
[ "$(restored second)" = 50 ] || { echo "the job resumed from step $(restored second), and not from 50"; exit 1; }
