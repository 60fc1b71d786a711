#!/bin/bash
# The user cancels a chain's job whose `kedge run` stands still, and is then killed. So it can neither record the cancel, nor cancel its two successors.
# Right (docs/reference/queue.md): the first successor asks Slurm, and ends the chain. None runs the model.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
printf '#!/bin/sh\nexec kedge run --chain --successors 2 -- srun ./stepper 2 4\n' >job.sh
submit --nodes=2 --exclusive job.sh
await job_said 'saved step 2'
await awk '/submitted Slurm job/ { successors++ } END { exit successors < 2 }' job.out
launcher=$(pgrep -of '^kedge run ') || no_setup # only this script's processes are in sight
# The cancel's SIGCONT would undo a SIGSTOP.
group=/sys/fs/cgroup/freezer$(sed -n 's/.*:freezer://p' /proc/self/cgroup)/${T##*/}
first_at_exit 'echo THAWED >"$group/freezer.state"; kill -KILL $(cat "$group/cgroup.procs"); within 10 rmdir "$group"'
mkdir "$group" && echo "$launcher" >"$group/cgroup.procs" && echo FROZEN >"$group/freezer.state" || no_setup "no freezer cgroup"
await grep -qx FROZEN "$group/freezer.state"
scancel "$J" || no_setup scancel
kill -KILL "$launcher"; echo THAWED >"$group/freezer.state"
is_over() { [ "$(squeue -h && echo answered)" = answered ] || job_said 'from step 2'; }
within 120 is_over || wrong "the chain is still queued: $(squeue; show_job)"
show_job
[ "$(grep -c ' launch 1:' job.out)" = 1 ] || wrong "a successor has run the model"
job_said 'does not go on here' || no_setup "no successor has started"
right "the cancel has ended the chain"
