#!/bin/bash
# Step 10 is pinned. A second run restores it, spoils the state (a wrong perturbation), and saves step 10 again, and then step 20. The user rolls back
# to the first step 10 with --pin-newer, and the job goes on to step 50.
# Wrong: kedge.open(step=10) returns the ABANDONED step 10, though the job's own is in the store, and `rollback --step 10` would take that one.
# kedge.open(step=20) returns the abandoned line too, and nothing in the result or on stderr says so.
# Right (format.md: "Leave out those marked lost or passed_over"): of several with a step, give the one that the job went on from.
# CONTROL=1: the second run does not save step 10 again.
. "$(dirname "$0")/../../lib/lib.sh" agents
export PYTHONPATH=$P/share/kedge/python PATH=$P/bin:$PATH
for i in 0 1 2; do agent n$i r$i A --nodes 3; done; up 3
play first n0 p10 durable || no_setup "the first run"
good=$(sed -n 's/.*durable step 10 id //p' $T/first)
play second n0 $([ -n "$CONTROL" ] || echo 10 durable) 20 durable || no_setup "the second run"
op rollback --pin-newer $good || no_setup "rollback"
play third n0 30 durable 40 durable 50 durable sleep1 || no_setup "the third run"
op list
for step in 20 10; do got=$(/usr/bin/python3 -c "import kedge; print(kedge.open('$S', step=$step).id)"); echo "step $step: $got"; done
echo "the job went on from $good, and kedge.open(step=10) gave $got"
[ "$got" = "$good" ] || exit 1
