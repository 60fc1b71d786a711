#!/bin/bash
# An ensemble has two members. The user halts one, as for results that have gone wrong. Later the other runs out of time, and the job is requeued.
# Wrong: the halted member runs again.
# Right: like a halted job, it stays stopped until the user submits it again. With CONTROL=1 that member finishes instead.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm members
RACK=1 start_slurm 2
new_members 1 halted other
export SLURM_MPI_TYPE=none
script='trap "kill -USR1 \$!" USR1; for m in halted other; do
  env -C $m kedge run --ensemble $T/all --member-nodes 1 --store checkpoints --requeue -- srun $T/model 1 2 >>$m/log 2>&1 & done; wait; wait'
submit --nodes=2 --wrap "$script"
await all_said 'saved step 1' halted other
if control; then rm halted/hold1; else await kedge halt --store halted/checkpoints; fi
await said halted 'stopped, to be resumed|the job finished'
scancel --batch --signal=USR1 "$J"
soon "the other did not resume" said other 'from step 1'
rm ./*/hold1
soon "the job did not end" job_ended
[ "$(grep -c 'launch 1' halted/log)" = 1 ] || fails "the halted member ran again"
submit --nodes=2 --wrap "$script"
soon "a new job did not resume it" said halted 'the job finished'
cat halted/log
right "it waited for a new job"
