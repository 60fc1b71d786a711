#!/bin/bash
# A drain takes 2 s, and the rule is 2,3steps:30, which names a checkpoint every 1.5 s. As retention.md says, some of those wait on the nodes for the
# slow store. The job obeys kedge_advise, and has a deadline of 30 s.
# Wrong: the stop allows time for the last checkpoint and the pins, but not for what the rule is owed (stopper.drainLead), though the last drain waits for
# all of that. `kedge run` overruns its deadline by several drains. In Slurm it is killed at the time limit before it requeues the job, and what was owed is lost.
# Right (run.md: "Kedge stops the job early enough for the last drain"): it exits with 75 by the deadline. CONTROL=1 has the rule 2.
. "$(dirname "$0")/../../lib/lib.sh" pair
build obeys.c obeys
rule=2,3steps:30; [ -z "$CONTROL" ] || rule=2
timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 2MB/s --keep-durable $rule >/dev/null || no_setup "no cluster"
SECONDS=0
timeout -k 5 240 "$K" run --dir "$T/k" --ranks 1 --deadline 30s -- "$T/obeys"; status=$?
[ $status = 75 ] || no_setup "status $status"
[ $SECONDS -le 31 ] || wrong "kedge run ended after $SECONDS s, with a deadline of 30 s"
right "it ended after $SECONDS s"
