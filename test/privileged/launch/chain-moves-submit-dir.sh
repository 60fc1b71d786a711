#!/bin/bash
# A chained job's script enters its run directory with `cd $SLURM_SUBMIT_DIR/run`, as many do.
# Wrong: `kedge run` submits the successor from that directory, so its SLURM_SUBMIT_DIR is another and the cd fails.
# It takes the job over all the same, in the wrong directory. The model reads and writes other files from then on.
# Right (promise 16): the job goes on in its own directory, or --chain is refused at the start. CONTROL=1 names the directory in full.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c marcher
RACK=1 start_slurm 4
mkdir run
home='$SLURM_SUBMIT_DIR'
control && home=$PWD
cat >job.sbatch <<END
#!/bin/bash
cd $home/run
PLACE=\$SLURM_JOB_ID exec kedge run --chain --chain-ahead 1d -- srun $T/marcher 1000000000 1 20 10
END
submit --nodes=2 --exclusive job.sbatch
went_on() { [ "$(cut -d' ' -f3 run/steps 2>/dev/null | uniq | wc -l)" -ge 2 ]; }
within 120 eval 'went_on || [ -s steps ] || { job_ended && [ -z "$(squeue -h)" ]; }'
show_job
[ ! -s steps ] || wrong "the successor runs the model in $(basename "$PWD")/, and not in run/, from step $(head -n 1 steps | cut -d' ' -f1) on"
went_on && right "the successor went on in run/"
job_ended && ! job_said 'launch 1' && right "it was refused"
wrong "the job was not handed over"
