#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store's log is copied while step 30 drains. The operator then rolls back to step 20, and the job saves steps 21 to 23 ahead of the slow store.
# The log is replaced by the copy. New agents accept it, so nothing asks for `kedge recover`. The job resumes from step 23, saves on, and moves to other nodes.
# Wrong: the agents have made the abandoned step 30 the newest durable checkpoint, and the job resumes from it.
# Right (promise 4): it resumes from step 20, whose rollback was durable and has its manifest in the store. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s "${@:3}"; done; up 2; }
named() { rm -rf "$d/log"; cp -a "$store/log" "$d/log" 2>/dev/null && grep -qrsF "$1" "$d/log"; }
start A "a b"; run zeroth "a b" 20 durable || nope "the first run: $(cat "$d/zeroth")"
stop a b
start B "a b" --drain-rate 300KB/s
launch first "a b" 30 durable
within 30 said first "saved step 30" || nope "no save"
within 30 named "$(id_of first 30)-" || nope "the log does not name the drain"
[ -z "$(find "$store" -name "manifest-$(id_of first 30)")" ] || nope "step 30 drained too soon"
ended || nope "the second run: $(cat "$d/first")"
op rollback --step 20 || nope "no rollback"
stop a b
start C "a b" --drain-rate 1KB/s
run second "a b" 21 22 23 || nope "the third run: $(cat "$d/second")"
stop a b
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
start D "a b" --drain-rate 1KB/s
run third "a b" 24 25 && [ "$(restored third)" = 23 ] || nope "the fourth run: $(cat "$d/third")"
op list; stop a b
start E "c e"
run fourth "c e" || nope "the last run: $(cat "$d/fourth")"
[ "$(restored fourth)" = 20 ] || { echo "the job resumed from step $(restored fourth), which the operator had abandoned for step 20"; exit 1; }
