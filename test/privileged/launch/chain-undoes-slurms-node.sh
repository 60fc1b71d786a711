#!/bin/bash
# A chained job runs on the node n1, and Slurm gives its successor n11.
# Wrong: the successor's `kedge run` takes "n11" for "n1" extended twice, and sets SLURM_JOB_NODELIST back to n1. It then fails, and takes nothing over.
# Right (promise 16): the successor goes on from the first job, as in release 0.5.0. With CONTROL=1 it gets n10.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c marcher
RACK=1 start_slurm 12
scontrol update "NodeName=n[0,2-9],$(control && echo n11 || echo n10)" State=DRAIN Reason=busy || no_setup "scontrol"
cat >job.sbatch <<END
#!/bin/bash
exec kedge run --chain --chain-ahead 1d -- srun sh -c 'PLACE=\$SLURM_JOB_ID exec $T/marcher 1000000000 1 20 10'
END
submit --nodes=1 --exclusive job.sbatch
await job_said 'submitted Slurm job'
job_said 'agents on n1$' || no_setup "the first job is not on n1: $(show_job)"
went_on() { [ "$(cut -d' ' -f3 steps 2>/dev/null | uniq | wc -l)" -ge 2 ]; }
is_decided() { went_on || [ "$(J=$((J + 1)) job_state)" = FAILED ]; }
within 100 is_decided || no_setup "$(show_job)"
show_job
went_on && right "the successor went on"
wrong "the successor on $(squeue -h -t all -j $((J + 1)) -o %N) failed: $(grep -m 1 '^kedge:' job.out)"
