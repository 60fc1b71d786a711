#!/bin/bash
# A chain's script has `#SBATCH --export=NONE`, as many sites advise. The user submits it with `sbatch --export=ALL,SCENARIO=warm`, and the model reads that variable.
# Wrong: the successor is submitted with no --export, so the script's line wins. The job goes on from the same state with the default scenario, in silence.
# Right (chains.md): the successor starts "with the variables that the first job was submitted with".
# With CONTROL=1 the script has no such line.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c job/marcher
RACK=1 start_slurm 4
cat >model <<'M'
#!/bin/sh
[ "$SLURM_PROCID" != 0 ] || echo "${SCENARIO:-default}" >>scenarios
PLACE=$SLURM_JOB_ID exec ./marcher 1000000000 1 20 10
M
chmod +x model
cat >chain.sbatch <<END
#!/bin/bash
#SBATCH --nodes=2 $(control || echo --export=NONE)
$(declare -px PATH SLURM_CONF TMPDIR "${!KEDGE_@}" "${!OMPI_@}")
unset SLURM_EXPORT_ENV
exec kedge run --chain --chain-ahead 1d -- srun ./model
END
submit --export=ALL,SCENARIO=warm chain.sbatch
second_runs() { [ "$(cut -d' ' -f3 steps 2>/dev/null | uniq | wc -l)" -ge 2 ]; }
within 200 second_runs || no_setup "no second job: $(show_job)"
touch finish
await job_said 'the job finished. Checkpoint'
show_job
[ "$(sort -u scenarios)" = warm ] || wrong "the chain's jobs ran the scenarios $(uniq scenarios | xargs)"
right "every job had the variable"
