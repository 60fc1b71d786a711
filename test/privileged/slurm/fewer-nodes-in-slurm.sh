#!/bin/bash
# A job of two ranks on each of four nodes declares its sizes, and has no spare. One node loses power. Later another crashes its ranks at every launch.
# Right: srun starts 6 ranks, and then 4, and the job finishes in the same allocation.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
RACK=1 start_slurm 4; stepper_job; export SLURM_MPI_TYPE=none
build ailing.c job/model
submit --nodes=4 --ntasks-per-node=2 --wrap 'kedge run --sizes 8,6,4 -- srun ./model; echo $? >status'
has_saved_with() { sed -n "/with $1 ranks\$/,\$p" job.out | grep -q 'saved step'; }
story() { show_job | grep -v '^saved step'; }
await has_saved_with 8
node_off 2
within 100 has_saved_with 6 || wrong "it has not gone on with 6 ranks: $(story)"
touch crash.n1
within 100 has_saved_with 4 || wrong "it has not gone on with 4 ranks: $(story)"
touch finish
within 100 test -s status || wrong "it has not ended: $(story)"
story
[ "$(cat status)" = 0 ] || wrong "status $(cat status)"
right "the job went on with fewer nodes"
