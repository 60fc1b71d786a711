#!/bin/bash
# A script starts its model by `kedge launch -- srun`. The ranks hang, as in a collective, and that srun is killed, as by the OOM killer.
# Wrong: the old step is never cancelled, so its ranks on the other nodes keep their memory beside the next launch.
# Right (docs/reference/scheduler.md): with a script too, Kedge makes "sure that the old step has ended". CONTROL=1 gives the srun to `kedge run` itself.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 35 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
echo 'exec ./stepper $((2 * KEDGE_LAUNCH)) 6' >model.sh
printf 'kedge launch -- srun sh model.sh || exit\necho finished\n' >script.sh
submit --nodes=2 --ntasks-per-node=2 --wrap "exec kedge run -- $(control && echo srun sh model.sh || echo sh script.sh)"
await job_said 'saved step 2'
old=($(pgrep -x stepper)) srun=($(pgrep -f '^[^ ]*srun .*model.sh')) # only this script's processes are in sight
((${#old[@]} == 4 && ${#srun[@]})) || no_setup "$(ps -ef)"
kill -STOP "${old[@]}" "${srun[@]}"; kill -KILL "${srun[@]}"
await job_said ' launch 2:'
left() { ps -o stat= -p "${old[*]}" | grep -vc Z; }
has_gone_on() { job_said 'saved step 4' && [ "$(left)" = 0 ]; }
within 30 has_gone_on
show_job; scontrol --all --oneliner show step "$J" | grep 'Name=sh ' | cut -d' ' -f1,5
has_gone_on || wrong "$(left) of the 4 old ranks are still there, and the job's last word is: $(show_job | tail -n 1)"
right "the old step has ended, and the job went on"
