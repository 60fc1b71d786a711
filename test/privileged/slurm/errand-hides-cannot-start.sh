#!/bin/bash
# A job with --requeue waits in the queue between two allocations. An operator has an errand under way, as in `kedge run -- kedge verify`, when Slurm starts the job again.
# Wrong: the start is refused, the job leaves the queue, and --notify sends nothing, since the errand is taken for the job. The campaign ends unseen.
# Right (notify.md: cannot-start, if "no other allocation goes on with it"): the job goes on once the errand has ended. With CONTROL=1 there is no errand.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 20 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
RACK=1 start_slurm 3
stepper_job
export SLURM_MPI_TYPE=none
submit --nodes=2 --nodelist='n[0-1]' --wrap "exec kedge run --requeue --notify 'echo \$KEDGE_EVENT >>told' -- srun ./stepper 2 5"
await job_said 'saved step 2'
scancel --batch --signal=USR1 "$J"
await eval '[ "$(job_state)" = PENDING ]'
if ! control; then # this errand stands for a long verify or export
  sbatch --nodelist=n2 -o errand.out --wrap 'exec kedge run -- kedge events --follow' >/dev/null
  await grep -q '"kind"' errand.out
fi
touch go; sleep 2 # Started at once, a requeued job often fails before its script begins.
scontrol update JobId="$J" StartTime=now
await eval '[[ $(job_state) =~ FAILED|COMPLETED ]] || [ "$(grep -c "requeueing the" job.out)" = 2 ] || job_said "waiting for"'
show_job
[[ ! $(job_state) =~ FAILED|COMPLETED ]] || test -s told || wrong "the job is $(job_state), and nobody was told: $(tail -n 1 job.out)"
control || scancel --batch --signal=KILL $((J + 1))
within 200 job_said 'saved step 5' || wrong "the job has not gone on after the errand: $(show_job)"
right "the job has gone on"
