#!/bin/bash
# An allocation ends with step 10 durable and step 30 saved. The directory that has the store is moved, and a symbolic link is left in its place,
# so that the job script needs no change. The job starts again on the same nodes, with the same --store.
# Wrong: the job resumes from step 10 with no remark, though every node has step 30 whole.
# Right (promise 4): it resumes from step 30, or the agents refuse to start, as they do after the same move with no link.
# With CONTROL=1 the directory stays where it is.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir run; export S=$T/run/store
start() { for n in 0 1 2; do agent n$n r$n "$@" --nodes 3; done; }
start A; up 3
play first "n0 n1 n2" 10 durable || no_setup "$(cat first)"
stop n0 n1 n2
start B --drain-rate 1KB/s; up 3
play second "n0 n1 n2" 20 30 || no_setup "$(cat second)"
[ "$(steps saved)" = "20 30" ] || no_setup "$(op list)"
stop n0 n1 n2
control || { mv run project-run; ln -s project-run run; }
start C
settled() { [ -z "$(jobs -rp)" ] || are_up 3; }
await settled
[ -n "$(jobs -rp)" ] || right "the agents refuse to start: $(tail -n 1 n0.log)"
play third "n0 n1 n2" || right "the restore is refused: $(cat third)"
op status
[ "$(restored third)" = 30 ] || wrong "the job resumed from step $(restored third), though step 30 is saved and all its nodes are up"
right "the job resumed from step 30"
