#!/bin/bash
# Steps 20 and 30 wait for a slow store. The operator pins 30, and unpins it again. The allocation ends. With no agents, the operator then runs
# `kedge rollback --step 10 --pin-newer`, and the job goes on, on the same nodes.
# Wrong: step 20 is pinned and drained, but step 30 is not, and retention deletes it.
# Right (promise 8; `kedge rollback --help`): --pin-newer pins all that the rollback leaves behind, as it does with running agents.
# CONTROL=1 leaves the earlier pin and unpin out.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1 2; do agent n$n r$n A --nodes 3; done; up 3
play first "n0 n1 n2" 10 durable || no_setup "$(cat first)"
stop n0 n1 n2
for n in 0 1 2; do agent n$n r$n B --nodes 3 --drain-rate 1KB/s; done; up 3
play second "n0 n1 n2" 20 30 || no_setup "$(cat second)"
id=$(id_of 30)
control || { op pin "$id" && op unpin "$id"; } || no_setup "no pin"
[ "$(steps saved)" = "20 30" ] || no_setup "$(op list)"
stop n0 n1 n2
op rollback --step 10 --pin-newer || no_setup "no rollback"
for n in 0 1 2; do agent n$n r$n C --nodes 3; done; up 3
TAG=1 play third "n0 n1 n2" 11 durable 12 durable 13 durable || no_setup "$(cat third)"
op drain --wait --timeout 100s; echo "drain --wait gives $?"
op list
holds list "{20, 30} <= {c['step'] for c in j if c['pinned'] and c['state'] == 'durable'}" ||
  wrong "--pin-newer was to keep steps 20 and 30, and only $(steps durable) are left"
right "both are pinned and durable"
