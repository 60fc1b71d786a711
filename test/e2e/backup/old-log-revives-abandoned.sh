#!/bin/bash
# The store's log is copied while step 30 drains. The operator then rolls back to step 20, and the job saves steps 21 to 23 ahead of the slow store.
# The log is replaced by the copy. The operator runs `kedge recover`, for which new agents would wait. The job resumes from the store's side, saves on, and moves to other nodes.
# Wrong: the agents have made the abandoned step 30 the newest durable checkpoint, and the job resumes from it.
# Right (promise 4): it resumes from step 20, whose rollback was durable and has its manifest in the store. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s "${@:3}"; done; up 2; }
named() { rm -rf "$T/log"; cp -a "$S/log" "$T/log" 2>/dev/null && grep -qrsF "$1" "$T/log"; }
start A "a b"; play zeroth "a b" 20 durable || no_setup "the first run: $(cat "$T/zeroth")"
stop a b
start B "a b" --drain-rate 300KB/s
launch first "a b" 30 durable
within 120 said first "saved step 30" || no_setup "no save"
within 120 named "$(saved_id first 30)-" || no_setup "the log does not name the drain"
[ -z "$(find "$S" -name "manifest-$(saved_id first 30)")" ] || no_setup "step 30 drained too soon"
ended || no_setup "the second run: $(cat "$T/first")"
op rollback --step 20 || no_setup "no rollback"
stop a b
start C "a b" --drain-rate 1KB/s
play second "a b" 21 22 23 || no_setup "the third run: $(cat "$T/second")"
stop a b
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; op recover || no_setup "recover"; }
start D "a b" --drain-rate 1KB/s
from=23; control || { from=20; choose 20; }
play third "a b" 24 25 && [ "$(restored third)" = $from ] || no_setup "the fourth run: $(cat "$T/third")"
op list; stop a b
start E "c e"
play fourth "c e" || no_setup "the last run: $(cat "$T/fourth")"
[ "$(restored fourth)" = 20 ] || wrong "the job resumed from step $(restored fourth), which the operator had abandoned for step 20"
