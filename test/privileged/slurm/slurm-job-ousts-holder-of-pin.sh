#!/bin/bash
# A diskless Slurm job has the only copies of a pin. Its agents stand still for longer than their lease, and a second job starts on the store meanwhile.
# Right (promise 13, chains.md): that does not claim the store while Slurm runs the first, and is refused once the first answers. With CONTROL=1 they do not stand still.
# Takes about 30 s.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build counted-steps.c job/model
RACK=1 start_slurm 4
export SLURM_MPI_TYPE=none
seq 2 >steps
submit --nodelist=n0,n1 --nodes=2 --wrap 'exec kedge run --agent "--diskless --drain-rate 10B/s" -- srun ./model 65536'
await job_said 'saved step 2'
pin=$(id_of 2); op pin "$pin" || no_setup "no pin"
agents=$(pgrep -f '^[^ ]*kedge agent .*--diskless') || no_setup "no agents" # only this script's processes are in sight
control || kill -STOP $agents
submit --nodelist=n2,n3 --nodes=2 --wrap 'exec kedge run -- srun ./model 65536'
has_run() { [ "$(job_state)" != PENDING ] && job_ended; }
is_decided() { has_run || job_said 'waiting for slurm-.*which does not answer|launch 1: .* on n2'; }
await is_decided
kill -CONT $agents
job_said 'launch 1: .* on n2' && wrong "the second job has taken the store: $(show_job)"
within 120 has_run || wrong "the second job was not refused: $(show_job)"
holds list "[c for c in j if c['id'] == $pin and c['state'] == 'saved']" || wrong "the pin is gone: $(op list; show_job)"
right "the first job has kept its store and its pin"
