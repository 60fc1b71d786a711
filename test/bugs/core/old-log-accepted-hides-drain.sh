#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store's log is copied while step 20 drains. Once that is durable, the run saves steps 30 to 50 ahead of the slow store, and the agents die.
# The log is replaced by the copy. New agents accept it, so nothing asks for `kedge recover`. The same nodes save steps 60 and 70, which do not drain. The job then moves to other nodes.
# Wrong: step 20 is never listed as durable again, and its files are deleted. The job resumes from step 10.
# Right (promises 4 and 11): it resumes from step 20, which was reported durable. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s "${@:3}"; done; up 2; }
named() { rm -rf "$d/log"; cp -a "$store/log" "$d/log" 2>/dev/null && grep -qrsF "$1" "$d/log"; }
manifest() { find "$store" -name "manifest-$(id_of first 20)"; }
start A "a b"; run zeroth "a b" 10 durable || nope "the first run: $(cat "$d/zeroth")"
stop a b
start B "a b" --drain-rate 300KB/s
launch first "a b" 20 durable 30 40 50
within 30 said first "saved step 20" || nope "no save"
within 30 named "$(id_of first 20)-" || nope "the log does not name the drain"
[ -z "$(manifest)" ] || nope "step 20 drained too soon"
ended || nope "the second run: $(cat "$d/first")"
stop a b
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
start C "a b" --drain-rate 10KB/s
run second "a b" 60 70 || nope "the third run: $(cat "$d/second")"
op list; stop a b
echo "the manifest of step 20: $(manifest)"
start D "c e"
run third "c e" || nope "the last run: $(cat "$d/third")"
[ "$(restored third)" -ge 20 ] || { echo "the job resumed from step $(restored third), though step 20 was durable"; exit 1; }
