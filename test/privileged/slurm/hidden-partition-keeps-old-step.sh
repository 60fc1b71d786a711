#!/bin/bash
# An ordinary user's job runs in a partition with Hidden=YES. Its ranks hang, as in a collective, and their srun is killed, as by the OOM killer.
# Wrong: Kedge finds no step to cancel, so the old ranks on the other node keep their memory beside the next launch.
# Right (docs/reference/scheduler.md): the old step ends. CONTROL=1 has Hidden=NO.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
MORE_CONF="PartitionName=campaign Nodes=ALL State=UP Hidden=$(control && echo NO || echo YES)" RACK=1 start_slurm 2
as=(setpriv --reuid 65534 --regid 65534 --clear-groups)
chmod 777 "$T"; mkdir -m 777 job; cd job; build slurm-stepper.c job/stepper; S=$T/job/checkpoints; new_store
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=128MiB SLURM_MPI_TYPE=none HOME=$T/job
echo 'exec ./stepper $((2 * KEDGE_LAUNCH)) 6' >model.sh
"${as[@]}" sbatch -Q -o job.out --partition=campaign --nodes=2 --ntasks-per-node=1 --no-kill --wrap 'exec kedge run -- srun sh model.sh' || no_setup sbatch
await job_said 'saved step 2'
old=($(pgrep -x stepper)) srun=($(pgrep -f '^[^ ]*srun .*model.sh')) # only this script's processes are in sight
((${#old[@]} == 2 && ${#srun[@]})) || no_setup "$(ps -ef)"
kill -STOP "${old[@]}" "${srun[@]}"; kill -KILL "${srun[@]}"
left() { ps -o stat= -p "${old[*]}" | grep -vc Z; }
has_gone_on() { job_said 'saved step 4' && [ "$(left)" = 0 ]; }
within 100 has_gone_on || wrong "$(left) of the 2 old ranks are still there: $(show_job)"
right "the old step has ended, and the job went on"
