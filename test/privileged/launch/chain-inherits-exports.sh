#!/bin/bash
# A chained job's script adds an option to a variable: export OPTS="$OPTS -x".
# Wrong: the successor is submitted with the script's environment, so its model gets "-x -x", and one more with each hand-over.
# Right (promise 16): each allocation's model gets the same, as after a requeue. CONTROL=1 sets the variable outright.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c marcher
RACK=1 start_slurm 4
before='$OPTS'
control && before=
cat >job.sbatch <<END
#!/bin/bash
export OPTS="$before -x"
PLACE=\$SLURM_JOB_ID exec kedge run --chain --chain-ahead 1d -- srun sh -c 'echo \$OPTS >options.\$SLURM_JOB_ID; exec $T/marcher 1000000000 1 20 10'
END
submit --nodes=2 --exclusive job.sbatch
went_on() { [ "$(cut -d' ' -f3 steps 2>/dev/null | uniq | wc -l)" -ge 2 ]; }
within 120 went_on || no_setup "the job was not handed over: $(show_job)"
show_job
next=$(cut -d' ' -f3 steps | uniq | sed -n 2p)
cmp -s "options.$J" "options.$next" && right "both models got the same options"
wrong "the first model got '$(cat "options.$J")', and its successor '$(cat "options.$next")'"
