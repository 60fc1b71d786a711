#!/bin/bash
# The store's rule is 4, and the agents have --keep 4. The store is slow, so the last four saved checkpoints are only on the nodes.
# The user gives `kedge keep 2` without --yes, which should change nothing if it would delete a checkpoint, and name those that would go.
# Wrong: it is carried out without a word, and two durable checkpoints are deleted.
# Right (`kedge keep --help`): it refuses and asks for --yes, or succeeds and deletes nothing.
# With CONTROL=1 the agents have --keep 2, and it refuses.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for i in 0 1 2; do agent n$i r$i "$@" --nodes 3; done; up 3; }
start A --keep-durable 4
play first n0 1 durable 2 durable 3 durable 4 durable || no_setup "the first run"
stop n0 n1 n2
start B --keep $([ -n "$CONTROL" ] && echo 2 || echo 4) --drain-rate 10KB/s
play second n0 5 6 7 8 || no_setup "the second run"
durable() { ask list "[c['step'] for c in j if c['state'] == 'durable']"; }
before=$(durable); [ -n "$before" ] || no_setup "no list"
op keep 2 --timeout 110s >$T/said 2>&1; rc=$?; cat $T/said; sleep 2; after=$(durable)
echo "kedge keep without --yes exited with $rc; the durable steps were $before, and are $after"
[ "$before" = "$after" ] && { [ $rc = 0 ] || grep -q -e --yes $T/said; } || exit 1
