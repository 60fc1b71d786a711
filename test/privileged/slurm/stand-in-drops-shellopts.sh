#!/bin/bash
# A script under `kedge run` has `set -e -o pipefail; export SHELLOPTS`, so that the scripts which it starts stop at an error too. Its srun starts a task
# script whose first command fails.
# Wrong: the stand-in for srun runs under `bash -p`, which ignores an inherited SHELLOPTS and BASHOPTS and exports its own in their place. The task loses errexit
#   and pipefail, goes on past the failure, and `kedge run` exits with 0.
# Right, as without Kedge: the task has the script's options, and the job fails. CONTROL=1 runs the script without `kedge run`.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >script <<'M'
set -e -o pipefail; export SHELLOPTS
kedge launch -- srun bash task
M
cat >task <<'M'
echo "SHELLOPTS=$SHELLOPTS" >>task.out
false | cat
echo "went on past the failure" >>task.out
M
run="kedge run --store store --spares 1 --max-failures 1 --"; [ -z "$CONTROL" ] || run=
submit_on_five "$run bash script"
within 120 test -s status || no_setup "$(cat job.out)"
cat job.out task.out
grep -q SHELLOPTS= task.out || no_setup "the task did not run"
! grep -q "went on" task.out || wrong "the task lost errexit, and the job's status is $(cat status)"
right "the task stopped at its failure, and the job's status is $(cat status)"
