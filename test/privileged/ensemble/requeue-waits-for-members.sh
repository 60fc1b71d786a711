#!/bin/bash
# examples/slurm/ensemble.sbatch has three members. One has finished when the job gets SIGUSR1, and one is slow to stop.
#
# Right: the job is requeued once, after the slow one has drained. The next allocation resumes the two on their own nodes, and not the one that had finished.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm members
RACK=4 start_slurm 8
new_members 1 member-{done,quick,slow}
touch member-slow/linger
export SLURM_MPI_TYPE=none
J=$(sbatch --parsable --nodes=8 -o job.out "$ROOT/examples/slurm/ensemble.sbatch" "$T/model" 1 2) || no_setup "sbatch"
restarts() { squeue -h -t all -j "$J" -O RestartCnt | tr -d ' '; }
soon "the members did not save" all_said 'saved step 1' member-*
rm member-done/hold1
has_left() { kedge ensemble ensemble | grep -qE 'member-done/checkpoints +finished +- '; }
soon "the first did not finish" has_left
before=$(nodes_of member-quick; nodes_of member-slow)

scancel --batch --signal=USR1 "$J"
soon "the quick one did not wait" said member-quick 'waiting for the other members|requeueing'
[ "$(restarts)" = 0 ] && ! said member-quick requeueing || said member-slow 'ending the job|lost n' ||
  fails "the job was requeued under the slow member"
rm member-slow/linger
requeued() { [ "$(restarts) $(job_state)" = "1 PENDING" ] || said member-quick 'from step 1'; }
soon "the job was not requeued" requeued
soon "the two did not resume" all_said 'from step 1' member-{quick,slow}
[ "$(nodes_of member-quick; nodes_of member-slow)" = "$before" ] || grep claimed ./*/log || fails "they have left the disks with their copies"
rm ./*/hold1
soon "the job did not end" job_ended
all_said 'the job finished' member-* && [ "$(restarts)" = 1 ] || fails "not all have finished in the second allocation"
said member-done 'already finished' && [ "$(grep -c 'launch 1' member-done/log)" = 1 ] || fails "the finished member ran again"
cat job.out
right "the job was requeued once, for the two that had not finished"
