#!/bin/bash
# A job's script has the usual `srun -n $SLURM_NTASKS ./model`. With --spares, kedge run leaves SLURM_NTASKS and SLURM_NNODES
# counting the spares, while a plain srun gets only the working nodes' tasks. So srun fails at each launch with
# "Too few NodeNames in Slurm Hostfile", and the job is given up.
#
# Right (run.md "Each srun in it is placed", "count them in --nodes"): the model runs on the working nodes' 4 tasks, or is refused with the way on.
# CONTROL=1 leaves -n out.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
count='-n $SLURM_NTASKS'; [ -z "$CONTROL" ] || count=
printf '#!/bin/bash -e\nkedge launch -- srun %s hostname >hosts\n' "$count" >model.sh; chmod +x model.sh
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=2 --exclusive --wrap 'kedge run --store checkpoints --spares 1 -- ./model.sh; echo status $?' || no_setup
within 120 grep -qs '^status' job.out
cat job.out
grep -q '^status' job.out || no_setup "the job did not end"
grep -q '^status 0' job.out && [ "$(wc -l <hosts)" = 4 ] && right "4 ranks ran"
[ -z "$CONTROL" ] && grep -q 'leave out -n' job.out && grep -q '^status 70' job.out && [ ! -s hosts ] && right "the srun was refused"
wrong "$(grep '^status' job.out)"
