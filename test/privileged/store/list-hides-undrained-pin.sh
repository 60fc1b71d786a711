#!/bin/bash
# A job takes a pin at step 20, which the store log records, and its allocation is killed before a slow store has the pin.
# Before giving the nodes up, the operator checks the store with `kedge list`, `kedge verify` and `kedge status`, with no agents running.
# Wrong: none of them mentions the pin, and `verify` exits with 0, though the log names it. With any agents, it is listed as lost and `verify` gives 7.
# Right (promise 13; retention.md: "The pin is listed as lost until they return"): one of them names the pin, or `verify` fails.
# With CONTROL=1 agents run on other nodes.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent "$1"0 r0 "${@:2}" --nodes 2 --restore-wait 5s; agent "$1"1 r1 "${@:2}" --nodes 2 --restore-wait 5s; up 2; }
start n one
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; start n two --drain-rate 10KB/s
play second "n0 n1" p20 || no_setup "$(cat second)"
stop n0 n1
control && start m three
op list >listed 2>&1 & lister=$!
op status >told 2>&1 & teller=$!
op verify >verified 2>&1; status=$?
wait $lister $teller; cat listed told verified
[ $status != 0 ] && right "verify exits with $status"
grep -qE "$(saved_id second 20)|\bpin" listed told verified && right "the pin is named"
wrong "the store lacks the pin of step 20, but list, status and verify do not mention it, and verify exits with 0"
