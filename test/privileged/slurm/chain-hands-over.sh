#!/bin/bash
# The example's chain goes through three Slurm jobs or more, each of which is submitted as soon as the last has saved.
# Right (chains.md): each has the first one's options and arguments, no step is done twice, and the queue is empty at the end.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c job/marcher
RACK=1 start_slurm 6
cat >model <<'M'
#!/bin/sh
[ "$SLURM_PROCID" != 0 ] || squeue -h -j "$SLURM_JOB_ID" -o '%j|%k|%l|%D|%h|%y|%o' | sed 's,|/[^ ]*,|,' >>options
PLACE=$SLURM_JOB_ID exec ./marcher 1000000000 1 20 10
M
chmod +x model
export KEDGE_RUN_CHAIN_AHEAD=1d
submit --time=7:00:00 --comment 'two words' --nice=5 --job-name 'the job' "$ROOT/examples/slurm/chain.sbatch" one two
third_runs() { [ "$(cut -d' ' -f3 steps 2>/dev/null | uniq | wc -l)" -ge 3 ]; }
within 200 third_runs || wrong "no third job: $(show_job)"
touch finish
queue_is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
within 200 queue_is_empty || wrong "jobs are left: $(squeue; show_job)"
show_job
[ "$(sort -u options)" = 'the job|two words|7:00:00|3|NO|5| one two' ] || wrong "the options have changed: $(cat options)"
job_said 'the job finished. Checkpoint' || wrong "the job did not finish"
job_said 'launch 2| lost | ended with ' || awk '$1 != NR { exit 1 }' steps || wrong "a step was left out or done twice"
right "$(wc -l <steps) steps in the jobs $(cut -d' ' -f3 steps | uniq | xargs)"
