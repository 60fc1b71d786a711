#!/bin/bash
# ecFlow submits three months to a private Slurm, with a real time limit of two minutes. A node dies in the first, and the second runs out of time. Needs root.
# Right: only ecFlow submits jobs, the second month resumes where it stopped, and the output has each day once.
# shellcheck disable=SC1091,SC2034 # like the script tests, it has their library, which reads ECF_HOST
ECF_HOST="head"
. "$(dirname "$0")/../lib/lib.sh" slurm ecflow
start_slurm 6; new_store
export KEDGE_AGENT_MEMORY=64MiB
touch hold.15 hold.45
begin_suite "AGENT_DIR=$T/local/kedge" 'ECF_JOB_CMD=sbatch --nodes=5 --ntasks-per-node=1 --time=2 %ECF_JOB%'

expect 1.1 'held at step 15'
node_off "$(sed -n 's/.*launch 1: .* n\([0-9]\)$/\1/p' try.1.1)"
expect 1.1 'from step 10 '
scontrol update NodeName="$(sed -n 's/.* takes the place of //p' try.1.1)" State=DOWN Reason=off
rm hold.15

expect 2.1 'held at step 45'
expect 2.1 'stopped, to be resumed'
expect 2.2 'from step 45 '
ends_with 1.1 2.1 2.2 3.1
cut -c1-200 try.*
[ "$(squeue -h -t all | wc -l)" = 4 ] || fails "Slurm has had other jobs"
right "three months ran in four jobs"
