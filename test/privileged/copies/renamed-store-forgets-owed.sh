#!/bin/bash
# The rule keeps every tenth step, and the store lags. An allocation ends with its last checkpoint, step 41, durable, while some of the rule's
# still wait on the nodes. The user renames the run's directory, which has the store, and starts on the same nodes.
# Wrong: the agents start with no remark. The rule's saved checkpoints are no longer listed, and `kedge drain --wait` succeeds without them.
# Right (promise 8): they reach the store, or the agents refuse to start, as they do for a pin or for later work.
# With CONTROL=1 the directory keeps its name.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir trial; export S=$T/trial/store
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --keep-durable 2,10steps:9; done; }
start A --drain-rate 200KB/s; up 2
play first "n0 n1" 10 20 30 40 41 durable || no_setup "$(cat first)"
owed=$(steps saved); [[ " $owed " == *" 30 "* ]] || no_setup "$(op list)"
stop n0 n1
control || { mv trial production; S=$T/production/store; }
start B
settled() { [ -z "$(jobs -rp)" ] || are_up 2; }
await settled
[ -n "$(jobs -rp)" ] || right "the agents refuse to start: $(tail -n 1 n0.log)"
play second "n0 n1" 42 || no_setup "$(cat second)"
op drain --wait || right "the drain says what is missing"
op list
[[ " $(steps durable) " == *" 30 "* ]] || wrong "steps $owed were saved and owed to the store; after a drain that succeeded, it has only $(steps durable)"
right "the rule's checkpoints are durable"
