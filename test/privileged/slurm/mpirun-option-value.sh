#!/bin/bash
# kedge run takes an option's value for the program, if a command of that name is on PATH, as in
# `mpirun --mca btl_openib_allow_ib true -n 4 ./heat` or `--mca plm_rsh_agent ssh -n 4`. It then misses
# every later option: -n, --host and --map-by. Here it lays out 2 ranks, and mpirun fails at each launch (exit 70).
#
# Right (mpirun is given its hosts): the job runs on 4 ranks, as it does without Kedge.
# CONTROL=1 writes the value as 1, which means the same to Open MPI.
# Needs: slurm-wlm munge iproute2 util-linux openmpi-bin libopenmpi-dev pkg-config.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
build "$ROOT/examples/c/heat.c" job/heat
start_slurm 3
cd "$T/job"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
value=$([ -n "$CONTROL" ] && echo 1 || echo true)
new_store checkpoints
J=$(sbatch --parsable -o job.out --nodes=3 --exclusive --wrap \
  "kedge run --store checkpoints --spares 1 -- mpirun --bind-to none --oversubscribe --mca btl_openib_allow_ib $value -n 4 ./heat 200; echo status \$?") || no_setup
for i in $(seq 400); do grep -qs '^status' job.out && break; sleep 0.25; done
grep -E '^(kedge|A seq|step|status)' job.out
grep -q '^status' job.out || no_setup "the job did not end"
grep -q '^status 0' job.out && grep -q 'launch 1: 4 ranks' job.out && right "4 ranks ran to the end"
wrong "for -n 4, Kedge's $(grep -o 'launch 1: [0-9]* ranks' job.out), and the job ended with $(grep '^status' job.out)"
