#!/bin/bash
# An ordinary user's job of six nodes finishes in a partition with Hidden=YES, while its store is slow.
# Wrong: `scontrol show step` finds no step there, Kedge takes that for Slurm's failure, and all nodes wait for the whole drain.
# Right (docs/reference/shrinking.md): most nodes go back, since none of the listed reasons holds. CONTROL=1 has Hidden=NO.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
MORE_CONF="PartitionName=campaign Nodes=ALL State=UP Hidden=$(control && echo NO || echo YES)" start_slurm 6
as=(setpriv --reuid 65534 --regid 65534 --clear-groups)
chmod 777 "$T"; mkdir -m 777 job; cd job; S=$T/job/checkpoints; new_store
sed 's/= rank \* WORDS + i/= (rank * WORDS + i) * 0x9E3779B97F4A7C15u/' "$PROGRAMS/slurm-stepper.c" >stepper.c; build ./stepper.c job/stepper
export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=512MiB SLURM_MPI_TYPE=none HOME=$T/job
J=$("${as[@]}" sbatch --parsable -o job.out --partition=campaign --nodes=6 --exclusive --ntasks-per-node=1 --no-kill --time=12:00:00 \
  --wrap 'exec kedge run --shrink 2 --agent --drain-rate=20KB/s -- srun ./stepper 9 1') || no_setup sbatch
await job_said 'draining checkpoint'
within 100 job_said 'let .* go after'
show_job
job_said 'let .* go after' || wrong "the job has $(squeue -h -j "$J" -o %D) nodes, and says: $(show_job | tail -n 1 | cut -d' ' -f4-)"
right "the job has shrunk"
