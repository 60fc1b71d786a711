#!/bin/bash
# The store's log is copied while step 20 drains. Once that is durable, the run saves steps 30 to 50 ahead of the slow store, and the agents die.
# The log is replaced by the copy. New agents accept it, so nothing asks for `kedge recover`. The same nodes save steps 60 and 70, which do not drain. The job then moves to other nodes.
# Wrong: step 20 is never listed as durable again, and its files are deleted. The job resumes from step 10.
# Right (promises 4 and 11): it resumes from step 20, which was reported durable. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s "${@:3}"; done; up 2; }
named() { rm -rf "$T/log"; cp -a "$S/log" "$T/log" 2>/dev/null && grep -qrsF --exclude='.kedge-unfinished-*' "$1" "$T/log"; }
manifest() { find "$S" -name "manifest-$(saved_id first 20)"; }
start A "a b"; play zeroth "a b" 10 durable || no_setup "the first run: $(cat "$T/zeroth")"
stop a b
start B "a b" --drain-rate 300KB/s
launch first "a b" 20 durable 30 40 50
within 120 said first "saved step 20" || no_setup "no save"
within 120 named "$(saved_id first 20)-" || no_setup "the log does not name the drain"
[ -z "$(manifest)" ] || no_setup "step 20 drained too soon"
ended || no_setup "the second run: $(cat "$T/first")"
stop a b
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; }
start C "a b" --drain-rate 10KB/s
control || choose 20
play second "a b" 60 70 || no_setup "the third run: $(cat "$T/second")"
op list; stop a b
echo "the manifest of step 20: $(manifest)"
start D "c e"
play third "c e" || no_setup "the last run: $(cat "$T/third")"
[ "$(restored third)" -ge 20 ] || wrong "the job resumed from step $(restored third), though step 20 was durable"
