#!/bin/bash
# The operator pins step 20, which waits on the nodes for a slow store, and the allocation ends. The store's log is lost. `kedge recover` says that
# any pin must be given again. The operator tries that with no agents, is told that it needs them, starts them, and tries at once again.
# Wrong: the agents delete step 20 as they start, with no run and no event. So the pin cannot be given again, though its copies had survived.
# Right (promise 11): step 20 is still pinned, or can be pinned again.
# With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2 --restore-wait 5s; agent n1 r1 "$@" --nodes 2 --restore-wait 5s; up 2; }
start one
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; start two --drain-rate 10KB/s
play second "n0 n1" 15 20 && id=$(saved_id second 20) && op pin "$id" && play second "n0 n1" 30 40 || no_setup "$(cat second)"
stop n0 n1
control || rm -r "$S/log"
op recover || no_setup "recover fails"
op pin "$id"
start three
op pin "$id"; op drain --wait; status=$?; op list
[[ " $(steps durable) " == *" 20 "* ]] && right "step 20 is durable"
wrong "the pin of step 20 was deleted before it could be given again, and drain --wait gives $status"
