#!/bin/bash
# A job's script starts its model with `kedge launch -- mpirun -n 4`. A node dies. The log says that
# the spare takes its place, but mpirun goes by the whole allocation, and tries the dead node at each launch. The job is given up beside an idle spare.
#
# Right: the job goes on on the spare. CONTROL=1 uses srun.
# Needs: slurm-wlm munge iproute2 util-linux openmpi-bin.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
launcher='mpirun --bind-to none -n 4'; [ -z "$CONTROL" ] || launcher=srun
printf '#!/bin/sh\nhostname >>hosts.$KEDGE_LAUNCH; [ $KEDGE_LAUNCH != 1 ] || sleep 300\n' >model
printf '#!/bin/bash -e\nkedge launch -- %s ./model\n' "$launcher" >model.sh; chmod +x model model.sh
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=2 --no-kill --exclusive --wrap \
  'kedge run --store checkpoints --spares 1 --max-failures 2 -- ./model.sh; echo status $?' || no_setup
for _ in $(seq 480); do grep -qs n1 hosts.1 && break; grep -qs '^status' job.out && break; sleep 0.25; done
grep -qs n1 hosts.1 || no_setup "$(cat job.out)"
node_off 1
for _ in $(seq 600); do grep -qs '^status' job.out && break; sleep 0.25; done
grep -E '^(kedge|status|srun)' job.out
grep -q 'takes the place of n1' job.out && grep -q '^status' job.out || no_setup
grep -q '^status 0' job.out && grep -q n2 hosts.* && right "it went on on the spare"
wrong "$(grep '^status' job.out), and the spare never ran a rank"
