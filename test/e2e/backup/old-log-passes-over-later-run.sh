#!/bin/bash
# A run makes step 10 durable. A later run saves steps 20 and 30 ahead of a slow store. The agents stop, and the store's log is replaced by one from
# before both runs. The operator runs `kedge recover`. The store has all the data that it ever had, and no node has lost anything.
# Wrong: steps 20 and 30 are taken for work from after a backup. The job resumes from step 10, though step 30 is pinned.
# Right (promise 4): it resumes from step 30. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A; play zeroth "a b" 1 durable || no_setup "the first run: $(cat "$T/zeroth")"
stop a b; cp -a "$S/log" "$T/log"
start B; play first "a b" 10 durable || no_setup "the second run: $(cat "$T/first")"
stop a b
start C --drain-rate 10KB/s
play second "a b" 20 30 || no_setup "the third run: $(cat "$T/second")"
stop a b
[ -z "$(find "$S" -name "manifest-$(saved_id second 20)" -o -name "manifest-$(saved_id second 30)")" ] || no_setup "a save has drained"
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; }
op recover || no_setup "recover"
start D
control || choose 30
play third "a b" || no_setup "the last run: $(cat "$T/third")"
op list
[ "$(restored third)" = 30 ] || wrong "the job resumed from step $(restored third), and not from 30"
