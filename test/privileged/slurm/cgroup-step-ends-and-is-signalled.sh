#!/bin/bash
# Slurm tracks processes by their cgroup, as most sites have it do. A script runs two steps of a second, and then one that leaves for SIGUSR1 with 0.
# Wrong: the steps are slow to end, or the job is called finished. Right: the steps end at once, and the status is 75.
# With CONTROL=1 Slurm uses proctrack/linuxproc.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc, and the freezer of cgroup v1.
[ -n "$CONTROL" ] || TRACK=proctrack/cgroup
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
cat >script <<'M'
set -e
began=$SECONDS
kedge launch -- srun -n 1 sleep 1
kedge launch -- srun -n 1 sleep 1
echo "took $((SECONDS - began))"
kedge launch -- srun -n 1 sh -c 'trap "exit 0" USR1; cat /proc/self/cgroup; echo $SLURM_JOB_ID.$SLURM_STEP_ID >step; while :; do sleep 0.1; done'
M
sbatch -n 1 -o out --wrap "$run -- bash script; echo status \$?" || no_setup "sbatch"
within 200 test -s step || no_setup "$(cat out slurmd.log)"
scancel --signal=USR1 "$(cat step)" || no_setup "scancel"
await grep ^status out; cat out
control || grep -q ':freezer:.*/step_' out || no_setup "the step had no cgroup"
took=$(sed -n 's/^took //p' out)
((took < 20)) || wrong "two steps of one second took $took s"
grep -q '^status 75' out || wrong "$(grep ^status out) after a signal to the step"
right "two steps took $took s, and the signal was seen"
