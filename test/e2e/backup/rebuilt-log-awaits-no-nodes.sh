#!/bin/bash
# Step 10 is durable, and step 50 is saved on nodes a and b. The store loses its log, and `kedge recover` rebuilds it. The next allocation has those
# nodes and two new ones, which come up first and have the ranks. The agents are told that there are four, and a and b join well within --restore-wait.
# Wrong: the rebuilt log has no roster, and nothing says that nodes are unheard of. The restore waits for nobody and takes step 10. Step 50 is then deleted, with no pin.
# Right (promise 4): the job resumes from step 50.
# With CONTROL=1 the log is not lost.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r$n" "$1" "${@:3}"; done; }
start A "a b" --nodes 2; up 2
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a b; start B "a b" --nodes 2 --drain-rate 10KB/s; up 2
play second "a b" 50 || no_setup "the second run: $(cat "$T/second")"
stop a b
[ -n "$CONTROL" ] || rm -r "$S/log"
op recover || no_setup "recover"
start C "c e" --nodes 4 --restore-wait 60s; up 2
launch third "c e" 51 52 53 durable
within 5 said third "durable"
start C "a b" --nodes 4 --restore-wait 60s; up 4
ended || no_setup "the third run: $(cat "$T/third")"
op list
[ "$(restored third)" = 50 ] || wrong "step 50 was saved, and the job resumed from step $(restored third)"
