#!/bin/bash
# A job shrinks to a few keepers as it stops. Then the node with its script dies, which is one of them.
# Right (shrinking.md): the guards have moved to the other keepers, which drain the checkpoint and requeue the job.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm shrinking
submit --nodes=6 --exclusive --wrap 'exec kedge run --shrink 3 --spares 1 --requeue -- srun ./stepper 1 2'
within 120 job_said 'saved step 1' || no_setup "$(show_job)"
scancel --batch --signal=USR1 "$J"
within 60 has_shrunk || wrong "the job has $(nodes_of_job) nodes: $(show_job)"
guarded() { squeue -h -s -j "$J" -o '%j %N' | grep -q ^kedge-guard; }
within 60 guarded || wrong "no guard is left: $(squeue -s)"
[ -z "$(steps durable)" ] || no_setup "the drain was over by then"
node_off 0; scontrol update NodeName=n0 State=DOWN Reason=dead
store_speeds_up
requeued() { scontrol show job "$J" | grep -q 'Restarts=1'; }
within 110 requeued || wrong "the job is $(job_state), and was not requeued: $(show_job; squeue -s)"
show_job
[ "$(steps durable)" = 1 ] || wrong "step 1 is not durable"
right "the other keepers drained, and requeued the job"
