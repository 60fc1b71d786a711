#!/bin/bash
# The store lags: step 10 is durable, and steps 30 and 40 are saved. The file system takes a snapshot of the store. The operator pins step 30,
# and the allocation ends in order, after a drain. The snapshot is put back, and the operator runs `kedge recover`.
# Wrong: the nodes bring steps 30 and 40, but only step 40 is pinned. The user's pin is deleted at the next save, in silence.
# Right (operate.md: it "pins each whole checkpoint, and the later work that the nodes bring"): step 30 stays.
# With CONTROL=1 the allocation ends before the drain.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --restore-wait 5s; done; up 2; }
start zero; play zero "n0 n1" 10 durable || no_setup "$(cat zero)"
stop n0 n1
start one --drain-rate 150KB/s
play first "n0 n1" 20 30 40 || no_setup "$(cat first)"
snapshot() { rm -rf backup; cp -a "$S" backup; }
await snapshot
[ "$(steps durable)" = 10 ] || no_setup "the store does not lag"
op pin "$(saved_id first 30)" || no_setup "no pin"
control || op drain --wait || no_setup "no drain"
op list
stop n0 n1
rm -r "$S"; mv backup "$S"
op recover || no_setup "recover fails"
start two
await holds list "any(c['step'] == 30 and c['state'] != 'lost' for c in j)"
op list
play second "n0 n1" 60 durable 70 durable && op drain --wait || no_setup "$(cat second)"
op list
[[ " $(steps durable) " == *" 30 "* ]] || wrong "the nodes brought the pinned step 30, and it was deleted; the store has steps $(steps durable)"
right "step 30 is kept"
