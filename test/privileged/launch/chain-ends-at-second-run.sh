#!/bin/bash
# A chained job's script runs its model in two legs, each with the very same `kedge run --chain`, and skips a leg that is done.
# The job is handed over during the first leg.
# Wrong: the successor finishes that leg. Its second `kedge run` then still waits to take over from the job before, finds it gone,
# and exits with 75. Nothing is submitted or requeued, so the campaign stands still with 12 hours of its allocation left.
# Right: the second leg runs. With CONTROL=1 there is no hand-over.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c job/marcher
RACK=1 start_slurm 4
printf '#!/bin/sh\nPLACE=$SLURM_JOB_ID exec ./marcher "$(cat last)" 1 20 10\n' >model; chmod +x model
cat >job.sbatch <<'END'
#!/bin/bash -e
# The first job stands for one that is near its end.
export KEDGE_RUN_CHAIN_AHEAD=1s
[ -e steps ] || [ -n "$CONTROL" ] || KEDGE_RUN_CHAIN_AHEAD=1d
for leg in 600 700; do
  [ ! -e done$leg ] || continue
  echo $leg >last
  kedge run --chain -- srun ./model
  touch done$leg
done
END
submit --nodes=2 --exclusive job.sbatch
queue_is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
within 150 queue_is_empty && [ -e done600 ] || no_setup "$(show_job)"
show_job
control || job_said 'handed over' || no_setup "no hand-over"
[ -e done700 ] || wrong "the queue is empty at step $(tail -n 1 steps | cut -d' ' -f1) of 700: $(tail -n 1 job.out)"
right "both legs ran"
