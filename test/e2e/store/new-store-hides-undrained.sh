#!/bin/bash
# A job's last checkpoint is only on its nodes. Its store is out of sight, and the user runs `kedge init` in the same place.
# Wrong: the same nodes start the job from the beginning.
# Right (promise 4): they refuse, and name their copies. With the store back, the job resumes.
# CONTROL=1: the job had drained and ended, so its nodes take the new store.
. "$(dirname "$0")/../../lib/lib.sh" agents
both() { for n in a b; do rm -f $n.log; agent $n $n "$@" --nodes 2; done; }
both A --drain-rate "$(control && echo 1GB/s || echo 1KB/s)"; up 2
play first a 10 || no_setup "$(cat first)"
! control || op clean || no_setup "no drain"
stop a b; mv "$S" away; new_store
both B
within 120 grep -qs 'agent started\|^kedge: ' a.log || no_setup "$(cat a.log)"
control && { up 2; right "the new store was taken"; }
grep "^kedge: .*$T/a/store-" a.log || wrong "the node took a new store in place of one that lacks its checkpoint"
wait; rm -r "$S"; mv away "$S"
both C; up 2
play second a; [ "$(restored second)" = 10 ] || wrong "the job did not resume: $(cat second)"
