#!/bin/bash
# Slurm has taken a dead node out of a job with --no-kill, whose script then comes to a `kedge run`. A spare is left.
# Wrong: the agents' step asks for every node that the job began with, so it never starts, and the run finds no leader.
# Right: the job runs on the other nodes. CONTROL=1 loses no node.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
submit_on_five "touch began; until [ -e go ]; do sleep 0.1; done; kedge run --store store --spares 1 -- srun true"
within 120 test -e began || no_setup "$(cat job.out)"
if [ -z "$CONTROL" ]; then node_off 2; scontrol update nodename=n2 state=down reason=dead || no_setup "scontrol"; fi
touch go
has_leader() { test -e status || kedge status --store store --json 2>/dev/null | grep -q '"leader": *"n'; }
within 60 has_leader || wrong "no leader after 60 s: $(cat job.out)"
within 150 grep -q 'launch 1' job.out || wrong "no launch: $(cat job.out)"
within 120 test -s status; cat job.out
[ "$(cat status)" = 0 ] && right "the job ran"
wrong "status $(cat status)"
