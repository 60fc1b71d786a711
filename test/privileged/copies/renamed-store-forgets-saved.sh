#!/bin/bash
# An allocation ends with step 10 durable and step 30 saved. The user renames the run's directory, which has the store, and starts on the same nodes.
# Wrong: the job resumes from step 10 with no remark, though every node has step 30 whole. Its next save passes step 30 over for good.
# Right (promise 4): it resumes from step 30, or Kedge refuses to go on, since the nodes have later work of this very store.
# CONTROL=1 leaves the directory's name alone.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
mkdir trial; export S=$T/trial/store
for n in 0 1 2; do agent n$n r$n A --nodes 3; done; up 3
play first "n0 n1 n2" 10 durable || no_setup "$(cat first)"
stop n0 n1 n2
for n in 0 1 2; do agent n$n r$n B --nodes 3 --drain-rate 1KB/s; done; up 3
play second "n0 n1 n2" 20 30 || no_setup "$(cat second)"
[ "$(steps saved)" = "20 30" ] || no_setup "$(op list)"
stop n0 n1 n2
control || { mv trial production; S=$T/production/store; }
for n in 0 1 2; do agent n$n r$n C --nodes 3; done
settled() { are_up 3 || [ -z "$(jobs -rp)" ]; }
await settled
are_up 3 || right "the agents refuse to start: $(tail -n 1 n0.log)"
play third "n0 n1 n2" || right "the restore is refused: $(cat third)"
op status
[ "$(restored third)" = 30 ] || wrong "the job resumed from step $(restored third), though step 30 is saved and all its nodes are up"
right "the job resumed from step 30"
