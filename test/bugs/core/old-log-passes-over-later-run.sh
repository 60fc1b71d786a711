#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A run makes step 10 durable. A later run saves steps 20 and 30 ahead of a slow store. The agents stop, and the store's log is replaced by one from
# before both runs. The operator runs `kedge recover`. The store has all the data that it ever had, and no node has lost anything.
# Wrong: steps 20 and 30 are taken for work from after a backup. The job resumes from step 10, though step 30 is pinned.
# Right (promise 4): it resumes from step 30. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A; run zeroth "a b" 1 durable || nope "the first run: $(cat "$d/zeroth")"
stop a b; cp -a "$store/log" "$d/log"
start B; run first "a b" 10 durable || nope "the second run: $(cat "$d/first")"
stop a b
start C --drain-rate 10KB/s
run second "a b" 20 30 || nope "the third run: $(cat "$d/second")"
stop a b
[ -z "$(find "$store" -name "manifest-$(id_of second 20)" -o -name "manifest-$(id_of second 30)")" ] || nope "a save has drained"
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
op recover || nope "recover"
start D
run third "a b" || nope "the last run: $(cat "$d/third")"
op list
[ "$(restored third)" = 30 ] || { echo "the job resumed from step $(restored third), and not from 30"; exit 1; }
