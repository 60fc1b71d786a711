#!/bin/bash
# A chain is submitted with the argument "warm run", which its script gives the model in a variable.
# Wrong: Slurm shows that as two words, so the successor's model gets "warm", in silence.
# Right: it gets both. After `exec kedge run` no process knows the argument, and the job is refused. CONTROL=1 has no space.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c marcher
RACK=1 start_slurm 4
title="warm run"; control && title=warm
cat >job.sbatch <<END
#!/bin/bash
export TITLE=\$1 PLACE=\$SLURM_JOB_ID
\$EXEC kedge run --chain --chain-ahead 1d -- srun sh -c 'echo \$TITLE >title.\$SLURM_JOB_ID.\$SLURM_PROCID; exec $T/marcher 1000000000 1 20 10'
exit
END
if ! control; then
  EXEC="exec" submit --nodes=2 --exclusive job.sbatch "$title"
  await job_said 'cannot pass on|launch 1'
  job_said 'cannot pass on' || wrong "the job began, though its successor would get other arguments"
fi
submit --nodes=2 --exclusive job.sbatch "$title"
await test -s "title.$((J + 1)).0"
show_job
[ "$(cat "title.$((J + 1)).0")" = "$title" ] || wrong "the successor got '$(cat "title.$((J + 1)).0")'"
right "both models got the same"
