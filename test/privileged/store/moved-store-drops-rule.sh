#!/bin/bash
# The store's rule keeps a checkpoint every 10 steps. The store is slow, so several of those wait on the nodes while the newest becomes durable.
# The allocation is killed, the user renames the run's directory, and the job starts on the same nodes.
# Wrong: the agents start, and overlook the waiting checkpoints. `kedge drain --wait` gives 0, and the store never gets them.
# Right (promise 8, and the changelog): the store gets them, or the agents refuse, since "they have checkpoints that it lacks".
# CONTROL=1 leaves the renaming out.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir trial; S=$T/trial/store
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --keep-durable 2,10steps:20; done; }
start first --drain-rate 200kB/s
up 2
play first "n0 n1" 10 20 30 40 50 60 durable || no_setup "$(cat first)"
stop n0 n1
[[ $(steps durable --store-only) != *40* ]] || no_setup "nothing waits for the store"

control || { mv trial run42; S=$T/run42/store; }
start second
has_refused() { [ -z "$(jobs -rp)" ]; }
has_settled() { has_refused || are_up 2; }
await has_settled
! has_refused || right "the agents refuse: $(tail -n 1 n0.log)"
play second "n0 n1" 70 durable && op drain --wait || no_setup "$(cat second)"
await holds list "all(c['state'] == 'durable' for c in j)"
op status; op list
[ "$(steps durable)" = "10 20 30 40 50 60 70" ] || wrong "the rule names steps 10 to 70, all of which were saved, and the store has only $(steps durable)"
right "the store has all that the rule names"
