#!/bin/bash
# A trial is killed before its checkpoint has drained. Its store is deleted and made again, and the real job saves step 9000 on other nodes.
# A later allocation has one of the trial's nodes, where the user could not clear up.
# Wrong: that node refuses the store, and advises moving it away. Any later allocation can fail so.
# Right: a job that has saved is not starting over, so it goes on. The trial's copies stay.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do rm -f "$n.log"; agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s "${@:3}"; done; }
start A "a b" --drain-rate 1KB/s; up 2
play trial "a b" 10 || no_setup "$(cat trial)"
stop a b; rm -r "$S"; new_store
copies=$(find a -name '*.bundle'); [ -n "$copies" ] || no_setup "the trial left no copy"
start B "c d"; up 2
play first "c d" 9000 durable || no_setup "$(cat first)"
stop c d
start C "a c"
await grep -qs 'agent started\|^kedge: ' a.log
! grep '^kedge: ' a.log || wrong "the trial's node refuses the job"
up 2; play second "a c" 9010 durable
[ "$(restored second)" = 9000 ] && said second "durable step 9010" || wrong "the job did not go on: $(cat second)"
for copy in $copies; do [ -e "$copy" ] || wrong "the trial's copy was deleted"; done
