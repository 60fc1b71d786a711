#!/bin/bash
# A chain's job stops for its successor, on a store that takes 0.3 s for each request. Its `kedge run` and its agents are killed
# once the store's notice says "handed over", which is before the hand-over has been made.
# Wrong: the successor quits, and nothing is queued. Right (promise 16): it goes on, as it does if the job dies a moment earlier.
# CONTROL=1: the job is killed before it has stopped.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 110 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm served
RACK=1 start_slurm 4
export KEDGE_KEY_FILE=$T/key.pem KEDGE_AGENT_MEMORY=128MiB
serve_store --listen 10.9.0.1:0 --latency 300ms
S=$served; new_store; export KEDGE_STORE=$S
mkdir job; build slurm-stepper.c job/stepper; cd job || exit
cat >job.sh <<'M'
#!/bin/sh
exec kedge run --chain --chain-ahead 1d -- srun sh model
M
cat >model <<'M'
[ "$SLURM_JOB_ID" = 1 ] || exec ./stepper 99 6
./stepper 3 6 && until [ -e leave ]; do sleep 0.1; done
M
submit --nodes=2 job.sh
within 120 job_said 'is ready to take over' || no_setup "$(show_job)"
old=() # only this script's processes are in sight
for p in $(pgrep -x kedge); do ! grep -qzx SLURM_JOB_ID=1 "/proc/$p/environ" || old+=("$p"); done
control || { touch leave; within 60 grep -q 'handed over' "$T/store/notice" || no_setup "$(show_job)"; }
kill -KILL "${old[@]}"
is_idle() { [ -z "$(squeue -h)" ]; }
within 100 is_idle; show_job
job_said 'saved step 6' || wrong "nothing is queued, and the job has not finished: $(grep 'kedge run' job.out | tail -n 1)"
right "the chain went on"
