#!/bin/bash
# A job with --requeue starts its allocation while its store is down, and that lasts for longer than --node-wait.
# Wrong: it is not requeued, so the campaign ends until a person submits it again.
# Right (docs/run.md: Kedge queues it again; status 75): it is requeued, or waits. With CONTROL=1 it has --chain, which requeues it after the same outage.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
build faultyfs.c faultyfs; mkdir back view
./faultyfs back view 2>/dev/null &
first_at_exit 'rm -f "$T/fails"; umount -l "$T/view"'
within 120 mountpoint -q view || no_setup "no FUSE"
RACK=1 start_slurm 2
stepper_job
S=$T/view/store; new_store
export KEDGE_STORE=$S SLURM_MPI_TYPE=none
submit --nodes=2 --wrap 'kedge run -- srun ./stepper 9 1'
await job_said 'the job finished'; await job_ended
touch "$T/fails"
submit --nodes=2 --wrap "exec kedge run $(control && echo --chain || echo --requeue) --node-wait 5s -- srun ./stepper 9 2"
is_requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" != 0 ]; }
has_ended() { [[ $(job_state) =~ FAILED|COMPLETED ]]; }
within 200 eval 'is_requeued || has_ended'
rm "$T/fails"
show_job
is_requeued || ! has_ended || wrong "the job is $(job_state), and was not requeued"
right "the campaign goes on"
