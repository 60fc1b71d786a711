#!/bin/bash
# RHEL 8's kernel has no pidfd_open. el8.c takes that and the later calls away.
# Right: a job saves and restores, a node can be killed, and the cluster stopped. CONTROL=1 has all of this kernel's calls.
. "$(dirname "$0")/../../lib/lib.sh" local
build el8.c el8
build rank.c rank
old=(./el8); ! control || old=()
"${old[@]}" "$K" local up --dir "$T/k" --nodes 2 --racks 2 || no_setup "no cluster"
for step in 1 2; do
  "${old[@]}" "$K" run --dir "$T/k" --ranks 2 -- "$T/rank" $step >log 2>&1 || wrong "the job failed: $(cat log)"
done
grep -q 'restored step 1' log || wrong "the job did not resume: $(cat log)"
"${old[@]}" "$K" local kill --dir "$T/k" node1 || wrong "the node could not be killed"
"${old[@]}" "$K" local down --dir "$T/k" || wrong "the cluster could not be stopped"
! pgrep -f -- "agent .*$T/k/" || wrong "agents run on"
right "the cluster has stopped"
